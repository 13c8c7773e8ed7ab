// Package tunnel is a server's work on the routers that traces do not show: it stores the IGP's topology, holds that against
// the routes, makes events of the links that leave it, and corrects the causes of others.
package tunnel

import (
	"context"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/igp"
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
	// losses is how many the topology had as news.
	losses int
}

func (l look) due(e *event.Event, now route.Time, losses int) bool {
	return l.round != e.Round || l.losses != losses || !l.guess.Equal(e.Cause) || now.Sub(l.at) >= lookEvery && l.at.Sub(e.Opened) < finalAfter
}

// Step looks at the open incidents that are due.
func (p *Placer) Step(ctx context.Context) error {
	if len(p.PeekPorts().Ports) == 0 && p.PeekIGP().Map == nil {
		return nil
	}
	g, err := p.ReadIGP(ctx)
	if err != nil {
		return err
	}
	var open []*event.Event
	p.Peek(func(c *catalog.State) {
		open = c.Events().Pick(func(e *event.Event) bool {
			// An outage ends as the IGP drops its link, which is before that loss is judged.
			justOver := e.Status == event.Undone && g.Map != nil && g.Now.Sub(e.Closed) < time.Minute
			return (e.Status == event.Open || justOver) && !e.Background && e.Loss == nil
		})
	})
	var losses []*igp.Loss
	if g.InForce() != nil && len(open) > 0 {
		losses = g.Map.Losses(g.Now)
	}
	looks := map[event.ID]look{}
	for _, e := range open {
		if looks[e.ID] = p.looks[e.ID]; err == nil && looks[e.ID].due(e, g.Now, len(losses)) {
			if err = p.place(ctx, e, g.InForce(), losses); err == nil {
				looks[e.ID] = look{e.Round, g.Now, e.Cause, len(losses)}
			}
		}
	}
	p.looks = looks
	return err
}

// place puts an event at the loss that explains it, for good, or else where its black hole may be. The map may be nil.
func (p *Placer) place(ctx context.Context, e *event.Event, m *igp.Map, losses []*igp.Loss) (err error) {
	was, next := e.PlacingOf(e.Round), event.Placing{}
	if i := slices.IndexFunc(losses, func(l *igp.Loss) bool { return l.Explains(e) }); i >= 0 {
		next.Cause, next.Suspects = losses[i].Cause, losses[i].Suspects()
	} else if e.Status != event.Open {
		return nil
	} else if !was.Cause.Sure {
		next, err = p.placeHole(ctx, e, m)
	}
	if err != nil || was.Cause.Sure || next.Cause.Equal(was.Cause) && slices.Equal(next.Suspects, was.Suspects) {
		return err
	}
	next.Event, next.Round = e.ID, e.Round
	_, err = p.Host.Commit(ctx, &catalog.Entry{Place: &next})
	return err
}
