package triage

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// aloneAfter leaves a wider event the time to form, and to take a listed path's change.
// One that cuts it off does not wait so long: each look at a dark path takes a second, and its event needs ten to be shown.
const aloneAfter = 2 * offerAfter

const (
	// aloneUntil is for how long the pool is told of it, which is less than the pool would listen.
	aloneUntil = 30 * time.Second
	// askAgainAfter is the least time between two tests of whether it lasts.
	askAgainAfter = 2 * offerAfter
)

func (p *Triage) listed(d routeset.Dest) bool { return p.Watchlist.Interval(p.Table.Addr(d)) != 0 }

// mayStandAlone reports whether a change may yet be made an event by itself. That goes by its age, which a gap in probing renews, and not by its fate.
func (p *Triage) mayStandAlone(now route.Time, c *looseChange) bool {
	return p.listed(c.Dest) && (c.moved || now.Sub(c.Key.At) < aloneUntil)
}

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
		!p.mayStandAlone(now, c) || !c.Stands() {
		return
	}
	// A path that an event has moved goes on changing while routers converge. Only a break that outlasts that is its own.
	var wait time.Duration
	if c.moved = c.moved || !c.outlasted && (c.V.Claimed(c.Dest) > 0 || len(c.V.Formers(c.Dest)) > 0); c.moved {
		wait = term.Converging
	}
	if c.moved && !c.New.Stop.Broken() || now.Sub(c.Key.At) < wait {
		return
	}
	sight := func() {
		if c.lasts = true; len(c.Zones) > 0 {
			s := p.sighting(now, c, c.Zones[0])
			s.Listed, s.Hinted, s.Waited = true, true, wait
			p.Outbox.Sightings = append(p.Outbox.Sightings, s)
		}
	}
	switch ttl := term.Answering(c.Old, c.Zones[0].OldAt+1); {
	case c.lasts, ttl == 0:
		sight()
	case now.Sub(c.asked) < askAgainAfter:
	case c.Spell().Dark():
		c.asked = now
		p.confirmSilence(c, ttl, sight)
	default:
		c.asked = now
		p.confirmSteady(now, c, ttl, sight)
	}
}

// reviewListed takes up the break of a listed path that has outlasted convergence, and has no event for it. Its change may have been
// lost with a leader, or overtaken by the path's return from a detour, so this goes by the stored spell.
func (p *Triage) reviewListed(now route.Time, v *scene.Vantage, d routeset.Dest, at route.Time) {
	if !p.listed(d) {
		return
	}
	spell, ok := v.Spell(d)
	age := at.Sub(spell.From)
	if !ok || spell.Faint || spell.Way.Stop.Broken() || age < term.Converging || age > event.SettleAfter/2 || at.Sub(max(spell.From, p.Start)) > term.Pursuit ||
		p.hadOutage(v, d, spell.From) || slices.Contains(p.Passing, p.Table.Addr(d)) {
		return
	}
	followed := func(o *looseChange) bool {
		return o.Dest == d && !o.Taken && !o.Stale && !o.Old.Stop.Broken() && o.undoes == nil && p.mayStandAlone(now, o) && o.Stands()
	}
	if slices.ContainsFunc(p.at(v).loose, followed) {
		return
	}
	old := spell.Way
	if way, ok := v.WayPast(d, spell.Short.Last()); ok && spell.Short.Stop != route.Loop { // it may have come to its break by another way since
		old = way
		old.Hops = slices.Concat(spell.Short.Hops, way.Hops[slices.Index(way.Hops, spell.Short.Last())+1:])
	}
	c := newChange(now, v, &shard.Change{Key: shard.ChangeKey{VP: v.Name, Dest: d, At: spell.From}, Old: old, New: spell.Short})
	c.Key.At, c.Decided, c.Confirmed, c.outlasted = at, true, true, true
	if c.Zones = v.Zones(now, c.Old, c.New); len(c.Zones) > 0 {
		c.Marks = c.MarksIn(c.Zones)
		p.news, p.at(v).loose = append(p.news, c), append(p.at(v).loose, c)
	}
}

// hadOutage reports whether an event that cuts paths off has reported one since a time.
func (p *Triage) hadOutage(v *scene.Vantage, d routeset.Dest, since route.Time) bool {
	return slices.ContainsFunc(v.Reports(d), func(r shard.Report) bool {
		if e := p.scene.Find(r.Event); e != nil {
			return e.Cuts()
		}
		return r.Began >= since.Add(-term.EarlySign)
	})
}
