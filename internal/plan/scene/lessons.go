package scene

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// CountLesson takes in one of its traced changes, from any shard.
func (e *Footprint) CountLesson(c *cause.Change) {
	if e.lessons++; c.New.Stop == route.Unreachable {
		e.refused++
	}
	e.countBarrier(c)
	e.passages.learn(c)
	e.AuditScope().AddZone(c.Left(), c.Joined())
	for _, hop := range c.Left() {
		e.left[hop]++
	}
	for _, hop := range c.Joined() {
		e.joined[hop]++
	}
	for _, hop := range c.Old.Hops {
		if c.New.Crosses(hop) {
			e.kept[hop]++
		}
	}
}

func (e *Footprint) countBarrier(c *cause.Change) {
	const most = 64
	if b, ok := c.Barrier(); ok && (len(e.barriers) < most || e.barriers[b] > 0) {
		e.barriers[b]++
	}
}

// RecallLessons reads from the ledger which hops an earlier leader saw the event's paths leave and join.
// Most are never traced, so nothing else would show that a later failure lies on their detour.
func (e *Footprint) RecallLessons() {
	const enough = 32
	l := e.Ledger()
	if l == nil || l.Detours.Len() == 0 {
		return
	}
	for way := range l.Detours.Earliest(enough) {
		var c cause.Change
		c.Old, c.New = way.Routes()
		if zones := route.Diff(c.Old, c.New); len(zones) > 0 {
			c.Zone = zones[0]
			e.CountLesson(&c)
		}
	}
}

// HasJoined reports whether any lesson has joined a hop.
func (e *Footprint) HasJoined(hop route.Addr) bool { return e.joined[hop] > 0 }

// MayHaveLeft reports whether its paths may have left one.
func (e *Footprint) MayHaveLeft(hop route.Addr) bool { return e.left[hop] > 0 || e.Cuts() }

// Cuts reports whether a fair part of the event's paths lead nowhere. They have then left every hop beyond it.
func (e *Footprint) Cuts() bool { return e.Dark || 4*e.refused > e.lessons }

// OnlyCuts reports whether the event cuts paths short, and has no detour of its own.
func (e *Footprint) OnlyCuts() bool {
	if !e.Dark {
		return 2*e.refused > e.lessons
	}
	for _, n := range e.joined {
		if 8*n > e.lessons {
			return false
		}
	}
	return true
}

// DetourHops returns those that most of its traced paths have joined. A background change says nothing of a busy hop's other paths.
func (e *Footprint) DetourHops() (hops []route.Addr) {
	const most = 32
	for hop, n := range e.joined {
		if n > e.left[hop] && (!e.Background || e.p.Atlas.Paths(e.p.Atlas.ID(hop)) < term.ManyPaths/10) {
			hops = append(hops, hop)
		}
	}
	slices.SortFunc(hops, func(a, b route.Addr) int { return cmp.Or(e.joined[b]-e.joined[a], a.Compare(b)) })
	return hops[:min(len(hops), most)]
}

// ExcuseSilence lifts the rations of the routers that an outage had cut off, now that it is over. All its paths are about to ask them.
func (e *Footprint) ExcuseSilence() {
	if e.Cuts() {
		for hop := range e.left {
			e.p.spend.Pacer.Excuse(e.p.Router(hop))
		}
	}
}

// TimesLeft returns how many of its lessons have left a hop.
func (e *Footprint) TimesLeft(hop route.Addr) int { return e.left[hop] }

// TakesOff reports whether most of its lessons that had a hop have left it.
func (e *Footprint) TakesOff(hop route.Addr) bool { return e.left[hop] > e.kept[hop] }

// TimesJoined returns how many have joined one.
func (e *Footprint) TimesJoined(hop route.Addr) int { return e.joined[hop] }

// StopsAlike reports whether the refusals of a change's router can explain a fair share of the event's traces too.
// Those on its other links count only for a path that the event reports.
// Whether a trace draws a rationed refusal or silence is chance, so an outage that has shown one takes the other too.
func (e *Footprint) StopsAlike(c *Change, reported bool) bool {
	own, ok := c.Spell().Barrier()
	alike := 0
	for b, n := range e.barriers {
		if router, link := b.Matches(own); link || router && reported || b == own && e.refused > 0 {
			alike += n
		}
	}
	return ok && 4*alike > e.lessons
}
