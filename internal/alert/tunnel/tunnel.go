// Package tunnel is the catalog leader's work on the routers that traces do not show.
package tunnel

import (
	"context"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// A guess is final 70 s after its round was shown. Until then it is looked at when it changes, and as its paths grow.
const finalAfter, lookEvery = 80 * time.Second, 5 * time.Second

// Placer corrects the causes of events whose faults are hidden.
type Placer struct {
	*impact.Assessor
	looks map[event.ID]look
}

// look is when a round was last looked at, and with what guess.
type look struct {
	round int
	at    route.Time
	guess event.Cause
}

func (l look) due(e *event.Event, now route.Time) bool {
	return l.round != e.Round || !l.guess.Equal(e.Cause) || now.Sub(l.at) >= lookEvery && l.at.Sub(e.Opened) < finalAfter
}

// Step looks at the open incidents that are due.
func (p *Placer) Step(ctx context.Context) error {
	if p.Host.Mixed() || len(p.PeekPorts().Ports) == 0 {
		return nil
	}
	var open []*event.Event
	now, err := p.Host.ReadCatalog(ctx, func(c *catalog.State) {
		open = c.Events().Pick(func(e *event.Event) bool { return e.Status == event.Open && !e.Background })
	})
	looks := map[event.ID]look{}
	for _, e := range open {
		if looks[e.ID] = p.looks[e.ID]; err == nil && looks[e.ID].due(e, now) {
			if err = p.place(ctx, e); err == nil {
				looks[e.ID] = look{e.Round, now, e.Cause}
			}
		}
	}
	p.looks = looks
	return err
}

func (p *Placer) place(ctx context.Context, e *event.Event) error {
	next, err := p.placeHole(ctx, e)
	if was := e.PlacingOf(e.Round); err != nil || next.Cause.Equal(was.Cause) && slices.Equal(next.Suspects, was.Suspects) {
		return err
	}
	next.Event, next.Round = e.ID, e.Round
	_, err = p.Host.Commit(ctx, &catalog.Entry{Place: &next})
	return err
}
