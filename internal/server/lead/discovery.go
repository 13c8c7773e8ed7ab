package lead

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// paceSpan is the time over which the pace of a discovery is taken.
const paceSpan = time.Minute

// Discovery is how fast a vantage point's paths get their first routes. The cap, rations or an event can hold that far below its budget.
type Discovery struct {
	// PerSecond is of the last whole span, and zero before that.
	PerSecond float64

	since, last     route.Time
	unrouted, found uint64
}

// note takes the number of paths that have no route. A span begins afresh unless it has had some all along, and calls too.
func (p *Discovery) note(now route.Time, unrouted uint64, paused bool) {
	p.found += p.unrouted - min(unrouted, p.unrouted)
	switch took := now.Sub(p.since); {
	case p.unrouted == 0:
		*p = Discovery{since: now}
	case paused, now.Sub(p.last) > paceSpan/4:
		p.since, p.found = now, 0
	case took >= paceSpan:
		p.PerSecond, p.since, p.found = float64(p.found)/took.Seconds(), now, 0
	}
	p.unrouted, p.last = unrouted, now
}

// Left returns how long some paths will take at this pace, unless the budget allows for less.
func (p Discovery) Left(unrouted int, byBudget time.Duration) time.Duration {
	if p.PerSecond == 0 {
		return byBudget
	}
	return max(byBudget, time.Duration(float64(unrouted)/p.PerSecond*float64(time.Second)))
}
