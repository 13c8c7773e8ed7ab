package query

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// surround gives an event's causes the hops on either side of them, which tell whose routers they are at.
func surround(e *api.Event, first event.Sighting) {
	old := first.Old.Hops
	for _, c := range causesOf(e) {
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

// directed says of a cause, which may be nil, whether paths left it or took it.
func directed(c *api.Cause, leads []event.Lead, first event.Sighting) *api.Cause {
	if c == nil {
		return nil
	}
	var hop route.Addr
	if ends := c.GetEnds(); len(ends) > 0 {
		hop, _ = route.ParseAddr(ends[len(ends)-1].GetAddress()) // it has just been spelt
	}
	c.Movement = api.Movement_MOVEMENT_EITHER.Enum()
	switch was, is := first.Old.Crosses(hop), first.New.Crosses(hop); {
	case !hop.Answers():
	case c.GetHidden():
		c.Movement = api.Movement_MOVEMENT_LEFT.Enum()
	case is && !was:
		c.Movement = api.Movement_MOVEMENT_TOOK.Enum()
	case was && !is, slices.ContainsFunc(leads, func(l event.Lead) bool { return l.Hop == hop && !l.Hole }):
		c.Movement = api.Movement_MOVEMENT_LEFT.Enum()
	}
	return c
}

// silence says of each cause where replies stopped, if that is all that an event's paths showed.
func silence(e *api.Event, first event.Sighting) {
	heard := first.New.Last()
	at := slices.Index(first.Old.Hops, heard)
	if first.New.Stop != route.Dark || !heard.Answers() || at < 0 {
		return
	}
	rest := slices.Concat(first.Old.Hops[at+1:], []route.Addr{first.Dest})
	rest = slices.Compact(slices.DeleteFunc(rest, func(hop route.Addr) bool { return !hop.Answers() }))
	for _, c := range causesOf(e) {
		c.LastHeard, c.Unheard = new(heard.String()), wire.Addrs(rest[:min(len(rest), 2)])
	}
}

func causesOf(e *api.Event) []*api.Cause {
	causes := []*api.Cause{e.GetCause()}
	for _, r := range e.GetRounds() {
		causes = append(causes, r.GetCause())
	}
	return slices.DeleteFunc(causes, func(c *api.Cause) bool { return c == nil })
}

// stretchOf returns the part of a change's old route that holds a cause's ends. With none, it is the point at which the route was left.
func stretchOf(c *api.Cause, change event.Sighting) (lo, hi int, found bool) {
	ends := c.GetEnds()
	if len(ends) == 0 {
		zones := route.Diff(change.Old, change.New)
		if len(zones) == 0 {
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
