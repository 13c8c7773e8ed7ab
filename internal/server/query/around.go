package query

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// surround gives an event's causes the hops on either side of them, which tell whose routers they are at.
func surround(e *api.Event, first event.Sighting) {
	causes := []*api.Cause{e.GetCause()}
	for _, r := range e.GetRounds() {
		causes = append(causes, r.GetCause())
	}
	old := first.Old.Hops
	for _, c := range causes {
		lo, hi, found := stretchOf(c, first)
		if !found {
			continue
		}
		if before := route.Trim(old[:lo]); len(before) > 0 {
			c.HopBefore = before[len(before)-1].String()
		}
		rest := append(slices.Clip(old[hi:]), first.Dest)
		if i := slices.IndexFunc(rest, route.Addr.Answers); i >= 0 {
			c.HopAfter = rest[i].String()
		}
	}
}

// stretchOf returns the part of a change's old route that holds a cause's ends. With none, it is the point at which the route was left.
func stretchOf(c *api.Cause, change event.Sighting) (lo, hi int, found bool) {
	ends := c.GetEnds()
	if len(ends) == 0 {
		zones := route.Diff(change.Old, change.New)
		if c == nil || len(zones) == 0 {
			return 0, 0, false
		}
		return zones[0].OldAt, zones[0].OldAt, true
	}
	at := func(end *api.Suspect) int {
		addr, _ := route.ParseAddr(end.GetAddress()) // it has just been spelt
		return slices.Index(change.Old.Hops, addr)
	}
	lo, hi = at(ends[0]), at(ends[len(ends)-1])+1
	return lo, hi, 0 <= lo && lo < hi
}
