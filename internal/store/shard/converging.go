package shard

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// passingBreak is how long routers may refuse, drop or loop a path on their way to a detour. OSPF can hold an update back for 5 s, twice.
const passingBreak = 10 * time.Second

// converges reports whether c[j] soon took a path on from a break, and still keeps off the round's sites.
// Triage compares a change with the route just before it, so it may well have given this one to another event.
func (l *EventLedger) converges(c course, old, j int) bool {
	return c[j-1].route.Stop.Broken() && c[j].how == changed && c[j].began.Sub(c[c.lastChange(j-1)].began) <= passingBreak &&
		l.sites.leftBy(c[old].route, c[j].route) && l.shard.Follows(roster.SecondVersion)
}
