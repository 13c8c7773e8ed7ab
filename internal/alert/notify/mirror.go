package notify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
)

// soon is how often an alert is posted that was refused, or has just ended. Alertmanager keeps the later of two ends
// unless the new one has passed by its own clock, which may be behind.
const soon = 5 * time.Second

// Mirror keeps an Alertmanager's alerts like those of a state. The zero Mirror has posted nothing.
type Mirror struct {
	// posted is what it last accepted together, and refused has when it last refused each of the others, by their labels.
	posted   []Posted
	postedAt time.Time
	refused  map[string]time.Time
}

// Update posts the alerts when one changes or is owed, and each minute. It returns the part of the state that the Alertmanager
// now holds, with an error if that is not all. The part is nil if the Alertmanager fails as a whole.
func (m *Mirror) Update(ctx context.Context, to *Receiver, cfg alert.Config, s *alert.State, now route.Time, wall time.Time) (*alert.State, error) {
	all := to.Alerts(cfg, s, now)
	maps.DeleteFunc(m.refused, func(key string, _ time.Time) bool {
		return !slices.ContainsFunc(all, func(p Posted) bool { return p.key() == key })
	})
	together := slices.DeleteFunc(slices.Clone(all), m.isRefused)
	alone := slices.DeleteFunc(slices.Clone(all), func(p Posted) bool { return !m.isRefused(p) || wall.Sub(m.refused[p.key()]) < soon })
	if len(together) > 0 && (m.due(together, now, wall) || m.without(s, all).Owes(to.Name)) {
		if err := to.Post(ctx, now, wall, together); ofContents(err) {
			alone = append(together, alone...)
		} else if err != nil {
			return nil, err
		}
		m.posted, m.postedAt = together, wall
	}
	if m.refused == nil {
		m.refused = map[string]time.Time{}
	}
	var refusal error
	for _, p := range alone {
		switch err := to.Post(ctx, now, wall, []Posted{p}); {
		case err == nil:
			delete(m.refused, p.key())
		case ofContents(err):
			m.refused[p.key()], refusal = wall, cmp.Or(refusal, fmt.Errorf("alert %s: %w", p.key(), err))
		default:
			m.posted = nil
			return nil, err
		}
	}
	return m.without(s, all), refusal
}

func (p Posted) key() string { return fmt.Sprintf("%q", p.Labels) }

func (m *Mirror) isRefused(p Posted) bool { return !m.refused[p.key()].IsZero() }

func (m *Mirror) due(alerts []Posted, now route.Time, wall time.Time) bool {
	every := RepeatEvery
	if slices.ContainsFunc(alerts, func(p Posted) bool { return now.Std().Sub(p.EndsAt).Abs() < RepeatEvery }) {
		every = soon
	}
	same := func(a, b Posted) bool {
		a.of, b.of = nil, nil
		return reflect.DeepEqual(a, b)
	}
	return wall.Sub(m.postedAt) >= every || !slices.EqualFunc(alerts, m.posted, same)
}

// without returns a state that lacks what the refused alerts tell of.
func (m *Mirror) without(s *alert.State, all []Posted) *alert.State {
	refused := map[any]bool{}
	for _, p := range all {
		refused[p.of] = refused[p.of] || m.isRefused(p)
	}
	part := *s
	part.Alerts, part.Degraded, part.Windows = except(s.Alerts, refused), except(s.Degraded, refused), except(s.Windows, refused)
	part.Outbox = slices.DeleteFunc(slices.Clone(s.Outbox), func(l *alert.Letter) bool { return refused[l.Notice.Is] })
	return &part
}

func except[T any](all []T, these map[any]bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return these[x] })
}
