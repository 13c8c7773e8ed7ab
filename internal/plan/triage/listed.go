package triage

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// aloneAfter leaves a wider event the time to form, and to take a listed path's change.
// One that cuts it off does not wait so long: each look at a dark path takes a second, and its event needs ten to be shown.
const aloneAfter = 2 * offerAfter

// noteHeard keeps the TTLs at which a listed path's own traces have had replies on its route. It returns those at which they had none
// before this one. A trace that lacks some still makes an imported route pass for measured, stale hops and all.
func (p *Triage) noteHeard(v *scene.Vantage, f *shard.Finding) (unheard probe.TTLSet) {
	tray, t := p.at(v), f.Result.Trace
	if p.Watchlist.Interval(f.Result.Dest) == 0 {
		delete(tray.heard, f.Dest)
		return 0
	}
	heard, traced := tray.heard[f.Dest]
	if traced { // a new leader must take the route on trust
		unheard = ^heard
	}
	if f.Change != nil {
		heard = 0
	}
	for i, hop := range t.Route.Hops {
		if hop.Answers() && (len(t.Details) == 0 || !t.Details[i].Carried) {
			heard.Add(i + 1)
		}
	}
	tray.heard[f.Dest] = heard
	return unheard
}

// leftUnheard reports whether a change has left only hops that the path is not known to have had.
func (c *looseChange) leftUnheard() bool {
	left := false
	for _, z := range c.Zones {
		for i, hop := range z.Old {
			if left = left || hop.Answers(); hop.Answers() && !c.unheard.Has(z.OldAt+i+1) {
				return false
			}
		}
	}
	return left
}

// sightListed has the change of a path on the watchlist made an event by itself, once nothing else has explained it.
// No roll call will bear it out, so the path itself is asked again. The pool is told until it has had room.
func (p *Triage) sightListed(now route.Time, c *looseChange) {
	// An import may have been stale.
	if now.Sub(c.Key.At) < aloneAfter && !c.New.Stop.Broken() || c.Taken || c.claimed || c.Imported || c.leftUnheard() || c.faint || c.Old.Stop.Broken() || c.undoes != nil ||
		p.Watchlist.Interval(p.Table.Addr(c.Dest)) == 0 || !c.Stands() {
		return
	}
	// A path that an event has moved goes on changing while routers converge. Only a break that outlasts that is its own.
	var wait time.Duration
	if c.moved = c.moved || c.V.Claimed(c.Dest) > 0 || len(c.V.Formers(c.Dest)) > 0; c.moved {
		wait = term.Converging
	}
	if c.moved && !c.New.Stop.Broken() || !c.moved && c.Decided || now.Sub(c.Key.At) < wait {
		return
	}
	sight := func() {
		if c.lasts = true; len(c.Zones) > 0 {
			s := p.sighting(c, c.Zones[0])
			s.Listed, s.Hinted, s.Waited = true, true, wait
			p.Outbox.Sightings = append(p.Outbox.Sightings, s)
		}
	}
	switch ttl := term.Answering(c.Old, c.Zones[0].OldAt+1); {
	case c.lasts, ttl == 0:
		sight()
	case c.Spell().Dark():
		p.confirmSilence(c, ttl, sight)
	default:
		p.confirmSteady(now, c, ttl, sight)
	}
}
