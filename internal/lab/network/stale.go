package network

import (
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// edgeLinks is how many of a path's last links count as near the edge.
const edgeLinks = 4

// importTrip returns the trip that a path's import was measured on, and whether that is out of date.
func (g *internet) importTrip(vp, dest int) (trip, bool) {
	now := g.trip(g.calm, nil, vp, dest)
	if !g.drawnStale(vp, dest) {
		return now, false
	}
	// The import is the route as it would be if one link had been less attractive: one near the edge if any has
	// an alternative that shows, and otherwise the nearest to it that has.
	today := newTrail()
	defer today.release()
	now.walk(route.MaxHops, today)
	then, links := now, today.count-1
	near, turn := min(links, edgeLinks), int(mix(now.flow)>>33)
	for i := range links {
		if i < near {
			i = (i + turn) % near
		}
		if then.avoid = today.all[links-i].arrive.link(); g.differ(&now, &then) {
			return then, true
		}
	}
	return now, false
}

func (g *internet) drawnStale(vp, dest int) bool {
	return g.start.Routes == scenario.RoutesKnown && unit(mix(g.staleSalt^(uint64(vp)<<32|uint64(dest)))) < g.start.Stale
}

func (g *internet) imported(vp, dest int, buf []route.Addr) (route.Route, bool) {
	t, _ := g.importTrip(vp, dest)
	t.spray = t.flow
	out := newTrail()
	defer out.release()
	t.walk(route.MaxHops, out)
	return g.routeOf(out, dest, buf), true
}

func (g *internet) stale() Paths {
	paths := newPaths(len(g.sources))
	cores.Each(len(paths), func(vp int) {
		for dest := range g.dests {
			if !g.drawnStale(vp, dest) {
				continue
			}
			if _, stale := g.importTrip(vp, dest); stale {
				paths[vp].AddInt(dest)
			}
		}
	})
	return paths
}
