package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// marks returns what a change did in some zones.
func (p *Planner) marks(c *change, zones []route.Zone) (marks []cause.Mark) {
	for _, z := range zones {
		marks = append(marks, p.spellZone(c, z).Marks(p.atlas.AS)...)
	}
	return marks
}

// key returns the one of the event's keys that a change has, if it came while the event could still be moving paths.
func (e *dossier) key(c *change) (cause.Key, bool) {
	if age := c.key.At.Sub(e.Began); age < -earlySign || e.ebbing(c.key.At) {
		return cause.Key{}, false
	}
	k, ok := cause.Opens(e.keys, c.marks, e.p.table.Addr(c.dest), e.p.atlas.Class(c.dest).Origin)
	// What lies beyond a black hole is lost too, but has not been left.
	return k, ok && (k.Sure || c.key.At.Sub(e.Began) < pursuit && (c.new.Stop != route.Dark || !e.wide))
}

// keyed reports whether a change has a key that no balancer could have given it.
func (p *Planner) keyed(c *change) bool {
	return slices.ContainsFunc(p.dossiers, func(e *dossier) bool {
		k, ok := e.key(c)
		return ok && (k.Sure && !k.Mark.Joined || k.Mark.IsBorder())
	})
}

// cuts reports whether a fair part of the event's paths lead nowhere. They have then left every hop beyond it.
func (e *dossier) cuts() bool { return e.Dark || 4*e.refused > e.lessons }

func (e *dossier) mayHaveLeft(hop route.Addr) bool { return e.left[hop] > 0 || e.cuts() }

// cutBefore reports whether a change only shows that an earlier event has cut its path short,
// or that the router which refuses this one's paths has run out of replies.
func (e *dossier) cutBefore(c *change) bool {
	if c.new.Stop == route.Dark && e.cuts() && !e.Dark && !e.bars(c) && !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Dark && q.Cell.Left(c.old, c.new) }) {
		return true
	}
	return c.new.Stop.Broken() && slices.ContainsFunc(c.v.accounts, func(o *account) bool {
		return o.e.Began < e.Began.Add(-claimLag) && !o.e.over && o.e.cuts() && (o.e.Dark || c.new.Stop != route.Dark) && o.reported.Contains(uint32(c.dest)) && !c.hadGoneRound(o.e)
	})
}

// hadGoneRound reports whether a change starts from a detour by which its path got past an outage.
func (c *change) hadGoneRound(e *dossier) bool {
	return !c.old.Stop.Broken() && slices.ContainsFunc(c.v.detours[c.dest], func(was former) bool {
		return was.by == e && was.left < c.key.At && len(route.Diff(was.from, c.old)) > 0
	})
}

// drawnBy returns the latest event, if any, whose new link a change has joined.
func (p *Planner) drawnBy(c *change) *dossier {
	for _, e := range slices.Backward(p.dossiers) {
		if k, ok := e.key(c); ok && k.Sure && k.Mark.Joined {
			return e
		}
	}
	return nil
}

// offer gives a change that has found no site of its own to the event that has the best claim to it, if any.
func (p *Planner) offer(now route.Time, c *change) {
	var best *dossier
	most := 0
	for _, e := range p.dossiers {
		if n := e.claim(c); n > 0 && n >= most {
			best, most = e, n
		}
	}
	if best == nil {
		return
	}
	for _, q := range best.inquiries {
		if q.concerns(c) {
			q.take(now, c)
			return
		}
	}
	best.take(c)
	best.account(c.v).followUp(c)
	// An event that is found later may have a better claim.
	c.taken, c.claimed = most > weakClaim, true
}

// claim ranks the event's claim to a change. Zero is none.
func (e *dossier) claim(c *change) int {
	age := c.key.At.Sub(e.Began)
	young := age > -earlySign && age < converging && !e.ebbing(c.key.At)
	stack := c.v.detours[c.dest]
	k, keyed := e.key(c)
	switch {
	case e.cutsAlike(c):
		return 2
	case e.cutBefore(c), e.bypassedBy(c), e.mendedBy(c):
	case keyed && k.Sure && !k.Mark.Joined:
		return 4
	case !c.confirmed && e.p.mayBeFork(c, c.zones[0]) && !k.Mark.IsBorder():
	case keyed && k.Sure:
		return 4
	case keyed && (k.Mark.IsBorder() || k.Origin != 0 || young):
		return 3
	case young && len(stack) > 0 && stack[len(stack)-1].by == e && (c.old.Stop.Broken() || !e.settledAtOnce()):
		return 2 // a path that is traced while routers converge can move once more
	case young && e.survey.has[c.dest] && (!e.wide || e.sharesDetour(c)), age > 0 && age < pursuit*2/3 && e.knocksOn(c):
		return weakClaim
	}
	return 0
}

// cutsAlike reports whether a change has cut a path off, for good, where a narrow event cuts off others of its origin.
// Which prefixes are withdrawn follows no pattern, so no site need have it. A router that rations its refusals ends some routes a hop sooner.
func (e *dossier) cutsAlike(c *change) bool {
	if e.wide || !e.cuts() || !c.confirmed || !c.new.Stop.Broken() || c.new.Stop == route.Dark && c.old.Stop != route.Reached ||
		c.key.At < e.Began.Add(-earlySign) || e.ebbing(c.key.At) || !e.origins[e.p.atlas.Class(c.dest).Origin] || !c.stands() {
		return false
	}
	end := len(c.new.Hops)
	lost := func(ttl int) bool { return 2*e.left[c.old.At(ttl)] > e.lessons }
	return !lost(end-1) && (lost(end+1) || lost(end+2))
}

// weakClaim is that of an event which has only moved the same destinations.
const weakClaim = 1

// knocksOn reports whether a change may be another AS's answer to the event: where one's route to an origin has grown
// longer, its neighbours choose again.
func (e *dossier) knocksOn(c *change) bool {
	return e.wide && e.betweenASes() && e.size() >= manyPaths*10 && e.origins[e.p.atlas.Class(c.dest).Origin] &&
		!e.ebbing(c.key.At) && !c.new.Stop.Broken() && slices.ContainsFunc(c.marks, cause.Mark.IsBorder)
}

// sharesDetour reports whether a change has joined a hop that a fair share of the event's have.
func (e *dossier) sharesDetour(c *change) bool {
	return slices.ContainsFunc(c.marks, func(m cause.Mark) bool { return m.Joined && 3*e.joined[m.Hop] > e.lessons })
}

// settledAtOnce reports whether no site has had to start again.
func (e *dossier) settledAtOnce() bool {
	return !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Restarted != 0 })
}
