package query

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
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
	if ends := c.GetEnds(); len(ends) > 0 {
		hop, _ := route.ParseAddr(ends[len(ends)-1].GetAddress()) // it has just been spelt
		if was := first.Old.Crosses(hop); was != first.New.Crosses(hop) {
			c.Left = &was
		} else if slices.ContainsFunc(leads, func(l event.Lead) bool { return l.Hop == hop && !l.Hole }) {
			c.Left = new(true)
		}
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
	rest := append(slices.Clip(first.Old.Hops[at+1:]), first.Dest)
	unheard := rest[slices.IndexFunc(rest, route.Addr.Answers)]
	for _, c := range causesOf(e) {
		c.LastHeard, c.FirstUnheard = new(heard.String()), new(unheard.String())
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
