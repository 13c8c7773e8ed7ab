package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// RepeatEvery is how often Alertmanager must hear of an alert that goes on firing.
	RepeatEvery = time.Minute
	// ValidFor is how long it keeps one firing unheard. An outage of the cluster must not read as an all-clear.
	ValidFor = alert.KeepLetters
	// toldFor is how long an alert with no end of its own fires, and how long one that has ended is repeated.
	toldFor = 15 * time.Minute
)

// Posted is an alert as Alertmanager's API takes it. Its labels never change, since they are its identity.
type Posted struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
	// UpdatedAt is when an Alertmanager was last given the alert. It sets that itself.
	UpdatedAt time.Time `json:"updatedAt,omitzero"`
	// of is the part of the state that it tells of.
	of any
}

// Alerts returns what an Alertmanager should hold: an alert for each rule that has matched an event or a degraded link,
// one for each window that has lately left paths behind, and one for all that it has missed. Those that go on firing have no end.
func (r *Receiver) Alerts(cfg alert.Config, s *alert.State, now route.Time) (out []Posted) {
	for _, a := range s.Alerts {
		m := s.Message(a)
		for _, rule := range a.Rules {
			if !slices.Contains(a.Postings[rule].To, r.Name) {
				continue
			}
			p := Posted{
				Labels:      maps.Clone(a.Postings[rule].Labels),
				Annotations: map[string]string{"summary": m.GetSummary(), "description": m.GetDetails(), "occurrences": fmt.Sprint(m.GetOccurrences())},
				StartsAt:    a.Opened.Std(), GeneratorURL: a.Link(cfg), of: a,
			}
			// These are no labels, since an event's place may change as more is found.
			if l := m.GetDescription().GetEvent().GetLocality(); l != nil {
				if p.Annotations["where"] = api.Name(l.GetSide()); l.GetNeighbour() != nil {
					p.Annotations["neighbour"] = show.Network(l.GetNeighbour())
				}
			}
			// To Alertmanager an empty label is none, so it must be no part of how we know an alert there.
			maps.DeleteFunc(p.Labels, func(_, value string) bool { return value == "" })
			if ended := a.End(rule, r.Name, now); ended != 0 {
				p.EndsAt = ended.Std()
			}
			// A slow flap's alerts are one to Alertmanager, and the end of the first must not resolve the second.
			out = append(slices.DeleteFunc(out, func(earlier Posted) bool { return maps.Equal(earlier.Labels, p.Labels) }), p)
		}
	}
	for _, a := range s.Degraded {
		for _, rule := range a.Message.Is.GetRules() {
			if slices.Contains(a.Postings[rule].To, r.Name) {
				out = append(out, r.degraded(cfg, a, rule, now))
			}
		}
	}
	for _, w := range s.Windows {
		starts, ends := w.Alarm()
		if ends = w.Hearing.End(r.Name, ends, now); starts != 0 && now.Sub(ends) < toldFor {
			out = append(out, Posted{
				Labels:      map[string]string{"alertname": "PathsNotBack", "window": w.Plan.Is.GetName(), "severity": "warning"},
				Annotations: map[string]string{"summary": show.Aftermath(w.Plan.Is)},
				StartsAt:    starts.Std(), EndsAt: ends.Std(), GeneratorURL: w.Link(cfg), of: w,
			})
		}
	}
	if n := s.Missed(r.Name); n != nil {
		out = append(out, Posted{
			Labels:      map[string]string{"alertname": "AlertsMissed", "notice": n.GetId(), "severity": "warning"},
			Annotations: map[string]string{"summary": n.GetSummary(), "description": alert.MissedText(n.GetMissed())},
			StartsAt:    n.GetAt().AsTime(), EndsAt: now.Add(toldFor).Std(), GeneratorURL: n.GetUrl(), of: n,
		})
	}
	return out
}

func (r *Receiver) degraded(cfg alert.Config, a *alert.Degraded, rule string, now route.Time) Posted {
	d := a.Message.Is
	p := Posted{
		Labels:      maps.Clone(a.Postings[rule].Labels),
		Annotations: map[string]string{"summary": d.GetSummary(), "description": "It carries " + show.Count(d.GetPaths(), "path") + "."},
		StartsAt:    a.Opened().Std(), GeneratorURL: a.Link(cfg), of: a,
	}
	maps.DeleteFunc(p.Labels, func(_, value string) bool { return value == "" })
	if a.Closed != 0 {
		p.EndsAt = a.Hearing.End(r.Name, a.Closed, now).Std()
	}
	return p
}

// Post hands alerts to an Alertmanager. It moves their times from the cluster's clock, which reads now, to the wall clock.
func (r *Receiver) Post(ctx context.Context, now route.Time, wall time.Time, alerts []Posted) error {
	alerts, skew := slices.Clone(alerts), wall.Sub(now.Std()).Round(time.Minute)
	for i := range alerts {
		a := &alerts[i]
		a.StartsAt, a.EndsAt = a.StartsAt.Add(skew), cmp.Or(a.EndsAt, now.Add(ValidFor).Std()).Add(skew)
		if a.EndsAt.Before(a.StartsAt) { // which it refuses. A rule may have ended before its alert opened anew.
			a.StartsAt = a.EndsAt
		}
	}
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	return r.post(ctx, r.alertsAddress(), http.Header{}, body)
}

func (r *Receiver) alertsAddress() string {
	return strings.TrimRight(r.Alertmanager, "/") + "/api/v2/alerts"
}
