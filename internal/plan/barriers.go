package plan

import "changewatch.dev/changewatch/internal/plan/cause"

// Whether a trace draws a rationed refusal or silence is chance, so an outage that has shown one takes the other too.

func (e *dossier) countBarrier(c *cause.Change) {
	const most = 64
	if b, ok := c.Barrier(); ok && (len(e.barriers) < most || e.barriers[b] > 0) {
		e.barriers[b]++
	}
}

// bars reports whether a change was stopped by a router whose refusals can explain a fair share of the event's traces too.
// Those on its other links count only if the event reports the path.
func (e *dossier) bars(c *change) bool {
	if len(c.zones) == 0 || !c.new.Stop.Broken() || e.over || !e.cuts() {
		return false
	}
	own, ok := e.p.spell(c).Barrier()
	alike, reported := 0, e.account(c.v).reported.Contains(uint32(c.dest))
	for b, n := range e.barriers {
		if router, link := b.Matches(own); link || router && reported || b == own && e.refused > 0 {
			alike += n
		}
	}
	return ok && 4*alike > e.lessons
}

// giveToBarrier has an outage take the trace of a path that it reports and bars, though its sites are on the router's other side.
func (c *change) giveToBarrier() bool {
	for _, a := range c.v.accounts {
		if a.reported.Contains(uint32(c.dest)) && a.e.bars(c) && !a.e.cutBefore(c) {
			a.e.take(c)
			return true
		}
	}
	return false
}
