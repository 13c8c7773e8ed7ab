package network

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
)

// effect compares the converged network with and without one change.
type effect struct {
	*internet
	change        *change
	with, without []*change
	at            time.Duration
}

// scopeAbove returns a bit for each AS of the change's scope that is above a.
// A path can be affected only if the bits of its two ends cover the scope.
func (e *effect) scopeAbove(a asID) int {
	mask := 0
	if len(e.change.scope) == 1 {
		mask = 2
	}
	for i, s := range e.change.scope {
		if e.isAbove(s, a) {
			mask |= 1 << i
		}
	}
	return mask
}

const wholeScope = 3

// reach lists the vantage points and the origins by their scopeAbove.
func (e *effect) reach() (vps [wholeScope + 1][]int, origins [wholeScope + 1][]asID) {
	for vp, s := range e.sources {
		mask := e.scopeAbove(e.asOf(s.router))
		vps[mask] = append(vps[mask], vp)
	}
	for a, dests := range e.destsOf {
		if len(dests) > 0 {
			mask := e.scopeAbove(asID(a))
			origins[mask] = append(origins[mask], asID(a))
		}
	}
	return vps, origins
}

// routing is what, besides the last router and the flow, decides the two routes to a destination.
type routing struct {
	before, after *world
	place         *move
	group         groupID
}

func (e *effect) routingOf(dest int) routing {
	d := &e.dests[dest]
	fold := func(changes []*change) *world {
		w := e.calm
		for _, c := range changes {
			if c.hits(dest, d.as) {
				w = w.with(c)
			}
		}
		return w
	}
	return routing{fold(e.without), fold(e.with), d.placeAt(e.at), d.group}
}

func (e *effect) moves(r routing, vp, dest int) bool {
	x, y := e.trip(r.before, r.place, vp, dest), e.trip(r.after, r.place, vp, dest)
	return r.before != r.after && e.differ(&x, &y)
}

// bundle is destinations of one origin with the same routing. From one vantage point they all cross the same borders.
type bundle struct {
	routing
	dests []int32
}

func (e *effect) bundles(origins []asID) (all []bundle) {
	for _, a := range origins {
		first := len(all)
		for _, dest := range e.destsOf[a] {
			r := e.routingOf(int(dest))
			if i := slices.IndexFunc(all[first:], func(b bundle) bool { return b.routing == r }); i >= 0 {
				all[first+i].dests = append(all[first+i].dests, dest)
			} else if r.before != r.after {
				all = append(all, bundle{r, []int32{dest}})
			}
		}
	}
	return all
}

// affected returns exactly the paths that the change moves. It walks only those that two cheap tests leave in doubt.
func (e *effect) affected() Paths {
	vps, origins := e.reach()
	paths := newPaths(len(e.sources))
	for theirs := range origins {
		var askers []int
		for ours := range vps {
			if ours|theirs == wholeScope {
				askers = append(askers, vps[ours]...)
			}
		}
		if len(askers) == 0 {
			continue
		}
		// One origin at a time keeps its routes in the cache.
		const parts = 256
		all, moved := origins[theirs], make([][][]uint32, parts)
		cores.Each(parts, func(part int) { moved[part] = e.moved(askers, all[len(all)*part/parts:len(all)*(part+1)/parts]) })
		cores.Each(len(askers), func(i int) {
			var dests []uint32
			for _, part := range moved {
				dests = append(dests, part[i]...)
			}
			slices.Sort(dests)
			paths[askers[i]].AddMany(dests)
		})
	}
	return paths
}

// update returns the affected paths, given those of the same changes at another time.
// Only destinations that background change has moved in between can differ.
func (e *effect) update(known Paths, at time.Duration) Paths {
	var moved []int
	for dest := range e.dests {
		if e.dests[dest].placeAt(at) != e.dests[dest].placeAt(e.at) {
			moved = append(moved, dest)
		}
	}
	paths := make(Paths, len(known))
	cores.Each(len(paths), func(vp int) {
		paths[vp] = known[vp].Clone()
		for _, dest := range moved {
			if paths[vp].Remove(uint32(dest)); e.moves(e.routingOf(dest), vp, dest) {
				paths[vp].AddInt(dest)
			}
		}
	})
	return paths
}

// moved returns, for each of vps, the destinations of some origins that the change moves.
func (e *effect) moved(vps []int, origins []asID) [][]uint32 {
	moved := make([][]uint32, len(vps))
	for _, b := range e.bundles(origins) {
		for i, vp := range vps {
			if !e.mayMove(b.routing, vp, int(b.dests[0])) {
				continue
			}
			for _, dest := range b.dests {
				if e.moves(b.routing, vp, int(dest)) {
					moved[i] = append(moved[i], uint32(dest))
				}
			}
		}
	}
	return moved
}

// mayMove follows a bundle from border to border. It reports false if both worlds take the same exits,
// and the change lies on no shortest path between them.
func (e *effect) mayMove(r routing, vp, dest int) bool {
	t, origin, c := e.trip(r.before, r.place, vp, dest), e.dests[dest].as, e.change
	sameRoutes := r.place.routesIn(r.before, r.group) == r.place.routesIn(r.after, r.group)
	for at := t.from.router; ; {
		a := e.asOf(at)
		within := len(c.pivots) > 0 && c.scope[0] == a
		if a == origin {
			return within
		}
		p := t.policyAt(at)
		x := t.plan(r.before, at, p)
		y := x
		if !sameRoutes || r.before.views[a] != r.after.views[a] {
			y = t.plan(r.after, at, p)
		}
		if x.out == nil || y.out == nil {
			return x.out != y.out
		}
		if x.out.arrive != y.out.arrive || within && (x.crosses(at, c.pivots) || y.crosses(at, c.pivots)) {
			return true
		}
		at = x.out.to
	}
}

// crosses reports whether each of the routers lies on some shortest path of the leg.
func (l leg) crosses(from routerID, routers []routerID) bool {
	first := l.system.first
	return !slices.ContainsFunc(routers, func(r routerID) bool { return !l.between(from-first, r-first, l.to) })
}

// sample returns the affected ones among up to limit paths drawn from all that the change could move, stopping
// early at enough of them. Each stands for weight paths.
func (e *effect) sample(d dice, limit func(pool int) int, enough int) (hits []path, weight float64) {
	type block struct {
		vps   []int
		dests []int32
	}
	var blocks urn[block]
	pool := 0
	vps, origins := e.reach()
	for ours := range vps {
		b := block{vps: vps[ours]}
		for theirs := range origins {
			for i := 0; len(b.vps) > 0 && ours|theirs == wholeScope && i < len(origins[theirs]); i++ {
				b.dests = append(b.dests, e.destsOf[origins[theirs][i]]...)
			}
		}
		if n := len(b.vps) * len(b.dests); n > 0 {
			blocks.add(b, float64(n))
			pool += n
		}
	}
	drawn := 0
	for most := limit(pool); drawn < most && len(hits) < enough; drawn++ {
		b := blocks.draw(d)
		p := path{pick(d, b.vps), int(pick(d, b.dests))}
		if r := e.routingOf(p.dest); r.before != r.after && e.mayMove(r, p.vp, p.dest) && e.moves(r, p.vp, p.dest) {
			hits = append(hits, p)
		}
	}
	return hits, float64(pool) / float64(max(drawn, 1))
}

type path struct{ vp, dest int }

// sample returns about n of the paths, evenly spaced, and how many each stands for.
func (p Paths) sample(n int) (sample []path, stride int) {
	stride, seen := 1+p.Count()/n, 0
	for vp, dests := range p {
		for it := dests.Iterator(); it.HasNext(); seen++ {
			if dest := it.Next(); seen%stride == 0 {
				sample = append(sample, path{vp, int(dest)})
			}
		}
	}
	return sample, stride
}
