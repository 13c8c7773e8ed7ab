package triage

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// key returns the one of the event's keys that a change has, if it came while the event could still be moving paths.
func (p *Triage) key(e *scene.Footprint, c *looseChange) (cause.Key, bool) {
	if age := c.Key.At.Sub(e.Began); age < -term.EarlySign || e.Ebbing(c.Key.At) {
		return cause.Key{}, false
	}
	k, ok := cause.Opens(e.Keys(), c.Marks, p.Table.Addr(c.Dest), p.Atlas.Class(c.Dest).Origin)
	// What lies beyond a black hole is lost too, but has not been left.
	return k, ok && (k.Sure || c.Key.At.Sub(e.Began) < term.Pursuit && (c.New.Stop != route.Dark || !e.Wide()))
}

// keyed reports whether a change has a key that no balancer could have given it.
func (p *Triage) keyed(c *looseChange) bool {
	return slices.ContainsFunc(p.scene.Live(), func(e *scene.Footprint) bool {
		k, ok := p.key(e, c)
		return ok && (k.Sure && !k.Mark.Joined || k.Mark.IsBorder())
	})
}

// drawnBy returns the latest event, if any, whose new link a change has joined.
func (p *Triage) drawnBy(c *looseChange) *scene.Footprint {
	for _, e := range slices.Backward(p.scene.Live()) {
		if k, ok := p.key(e, c); ok && k.Sure && k.Mark.Joined {
			return e
		}
	}
	return nil
}

// anothers reports whether something else has taken a path off a site. It has got past a hole that other paths still come to,
// or avoids the event's new border. Or the site is only on the way to its event's border, and the change has another event's key in place of that one's.
func (p *Triage) anothers(q *scene.Site, c *looseChange) bool {
	has := func(e *scene.Footprint) bool {
		k, ok := p.key(e, c)
		return ok && (k.Sure || k.Mark.IsBorder())
	}
	return q.Dark && !q.Empty() && !c.New.Stop.Broken() || q.Footprint().AvoidedBy(c.Change) ||
		q.OnTheWay && !has(q.Footprint()) && slices.ContainsFunc(p.scene.Live(), has)
}

// offer gives a change that has found no site of its own to the event that has the best claim to it, if any.
func (p *Triage) offer(now route.Time, c *looseChange) {
	var best *scene.Footprint
	most := 0
	for _, e := range p.scene.Live() {
		if n := p.claim(e, c); n > most || n > 0 && n == most && e.Likeness(c.Change) >= best.Likeness(c.Change) {
			best, most = e, n
		}
	}
	if best == nil {
		return
	}
	if p.sites.SetOf(best).Adopt(now, c.Change) {
		return
	}
	// An event that is found later may have a better claim.
	c.Taken, c.claimed = most > weakClaim, true
}

// claim ranks the event's claim to a change. Zero is none.
func (p *Triage) claim(e *scene.Footprint, c *looseChange) int {
	age := c.Key.At.Sub(e.Began)
	young := age > -term.EarlySign && age < term.Converging && !e.Ebbing(c.Key.At)
	k, keyed := p.key(e, c)
	if p.cutsAlike(e, c) {
		return 2
	}
	if !keyed && !young && !mayResemble(e, c) { // as for nearly all of the hundreds that are live
		return 0
	}
	switch stack := c.V.Formers(c.Dest); {
	case p.books.ReportOf(e).CutBefore(c.Change), e.BypassedBy(c.Change), e.MendedBy(c.Change), e.AvoidedBy(c.Change), p.books.ReportOf(e).IsAnothers(c.Path):
	case keyed && k.Sure && !k.Mark.Joined:
		return 4
	case (e.Dark || e.OnlyCuts()) && !c.New.Stop.Broken() && !c.Old.Stop.Broken():
	case !c.Confirmed && c.MayBeFork(c.Zones[0]) && !k.Mark.IsBorder():
	case keyed && k.Sure:
		return 4
	case keyed && (k.Mark.IsBorder() || k.Origin != 0 || young):
		return 3
	case young && len(stack) > 0 && stack[len(stack)-1].By == e && (c.Old.Stop.Broken() || !e.SettledAtOnce()):
		return 2 // a path that is traced while routers converge can move once more
	case c.Uncorroborated(c.Zones[0]) && (e.BetweenASes() || !p.evidence.Diamond(c.Zones[0])):
		// Only a rehash moves one path of an origin and leaves the rest. Otherwise it was a stale import.
	case young && e.HasMoved(c.Dest) && (!e.Wide() || e.SharesDetour(c.Change)), p.resembles(e, c):
		return weakClaim
	}
	return 0
}

func mayResemble(e *scene.Footprint, c *looseChange) bool {
	age := c.Key.At.Sub(e.Began)
	return !e.Background && age > -term.EarlySign && age < term.Pursuit && !e.Ebbing(c.Key.At)
}

func (p *Triage) resembles(e *scene.Footprint, c *looseChange) bool {
	return mayResemble(e, c) && p.books.ReportOf(e).Resembles(c.Change)
}

// cutsAlike reports whether a change has cut a path off, for good, where a narrow event cuts off others of its origin.
// Which prefixes are withdrawn follows no pattern, so no site need have it. A router that rations its refusals ends some routes a hop sooner.
func (p *Triage) cutsAlike(e *scene.Footprint, c *looseChange) bool {
	if e.Wide() || !e.Cuts() || !c.Confirmed || !c.New.Stop.Broken() || c.New.Stop == route.Dark && c.Old.Stop != route.Reached ||
		c.Key.At < e.Began.Add(-term.EarlySign) || e.Ebbing(c.Key.At) || !e.MovedOrigin(c.Dest) || !c.Stands() {
		return false
	}
	end := len(c.New.Hops)
	lost := func(ttl int) bool { return 2*e.TimesLeft(c.Old.At(ttl)) > e.Lessons() }
	return !lost(end-1) && (lost(end+1) || lost(end+2))
}

// weakClaim is that of an event which has only moved the same destinations.
const weakClaim = 1
