package shard

import (
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A router that paths have just come back to is often short of replies, so their returns are stored without its hop.

// unmuffled returns an earlier route of a course that differs from c[i] only in having more hops that answered, or else c[i]'s.
func (c course) unmuffled(i int) route.Route {
	r := c[i].route
	for _, g := range slices.Backward(c[:i]) {
		if len(g.route.Hops) == len(r.Hops) && g.route.Stop == r.Stop && silences(g.route) < silences(r) && alike(g.route, r) {
			return g.route
		}
	}
	return r
}

func silences(r route.Route) (n int) {
	for _, hop := range r.Hops {
		if !hop.Answers() {
			n++
		}
	}
	return n
}

// Unmuffled returns a change's old route with the hops that the path had there before.
func (v *VantagePoint) Unmuffled(change *Change) route.Route {
	if silences(change.Old) == 0 {
		return change.Old
	}
	c := v.course(change.Key.Dest)
	if i := c.find(change.Key.At); i > 0 && c[i-1].route.Equal(change.Old) {
		return c.unmuffled(i - 1)
	}
	return change.Old
}

// MuffledAt yields the paths that have left a hop and come back without a reply from it, with their routes from before.
func (v *VantagePoint) MuffledAt(hop route.Addr) iter.Seq2[routeset.Dest, route.Route] {
	return func(yield func(routeset.Dest, route.Route) bool) {
		var buf [route.MaxHops + 1]route.Addr
		heard := func(d routeset.Dest) bool {
			r, _ := v.Routes.Route(d, buf[:0])
			return silences(r) == 0 || r.Crosses(hop)
		}
		for d, c := range v.leaving(hop, heard) {
			if r := c.unmuffled(len(c) - 1); r.Crosses(hop) && !yield(d, r) {
				return
			}
		}
	}
}
