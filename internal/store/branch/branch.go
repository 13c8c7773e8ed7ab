// Package branch finds equal-cost branches among the stored routes of one vantage point.
//
// A path is one flow, and takes one branch of each balancer. The others show only in other paths: those part from it,
// and meet it again at the same address after as many hops.
package branch

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// mostWays bounds the routes that are compared at one hop, and widest the hops on a branch.
const mostWays, widest = 16, 8

// Finder remembers what it has read, so the routes must not change while it is in use.
type Finder struct {
	routes *routeset.Set
	ways   map[route.Addr][]way
	// ignored holds for the paths whose routes show no branch. It may be nil.
	ignored func(routeset.Dest) bool
}

// way is how some path comes to a hop, which is its last.
type way []route.Addr

// Fork is a stretch of a route that other paths pass on another branch.
type Fork struct {
	// From and To are the TTLs of the shared hops before and after it. From is zero for the vantage point.
	From, To int
	// Other is the other branch.
	Other []route.Addr
}

// New returns a Finder that passes over the ignored paths, if that is not nil.
func New(routes *routeset.Set, ignored func(routeset.Dest) bool) *Finder {
	return &Finder{routes: routes, ways: map[route.Addr][]way{}, ignored: ignored}
}

// Forks yields those of a route, by where they end. A balancer with several other branches gives several.
func (f *Finder) Forks(r route.Route) func(func(Fork) bool) {
	return func(yield func(Fork) bool) {
		for i := 1; i < len(r.Hops); i++ {
			for _, w := range f.waysTo(r.Hops[i]) {
				if fork, ok := forkOf(r.Hops[:i+1], w); ok && !yield(fork) {
					return
				}
			}
		}
	}
}

// Balanced reports whether a route has any.
func (f *Finder) Balanced(r route.Route) bool {
	for range f.Forks(r) {
		return true
	}
	return false
}

// forkOf compares two ways to one hop. A hop that is silent on either may be the same router, so it shows nothing.
func forkOf(own, other way) (Fork, bool) {
	if len(own) != len(other) {
		return Fork{}, false
	}
	from, differs := len(own)-1, false
	for ; from > 0 && (own[from-1] != other[from-1] || !own[from-1].Answers()); from-- {
		differs = differs || own[from-1].Answers() && other[from-1].Answers()
	}
	fork := Fork{From: from, To: len(own), Other: other[from : len(own)-1]}
	return fork, differs && len(fork.Other) <= widest
}

// waysTo returns an even sample of the ways by which paths come to a hop now.
func (f *Finder) waysTo(hop route.Addr) []way {
	ways, known := f.ways[hop]
	if known || !hop.Answers() || hop.Placeholder() {
		return ways
	}
	tree := f.routes.Tree()
	var dests []routeset.Dest
	for _, n := range some(tree.Find(hop)) {
		lo, hi := tree.Span(n)
		dests = append(dests, tree.Dest(lo), tree.Dest((lo+hi)/2)) // either may have moved since
	}
	var buf [route.MaxHops + 1]route.Addr
	for _, d := range append(dests, some(f.routes.ThroughOverlay(hop))...) {
		r, _ := f.routes.Route(d, buf[:0])
		w := way(r.Hops[:slices.Index(r.Hops, hop)+1])
		if len(w) > 0 && (f.ignored == nil || !f.ignored(d)) && !slices.ContainsFunc(ways, func(o way) bool { return slices.Equal(o, w) }) {
			ways = append(ways, slices.Clone(w))
		}
	}
	f.ways[hop] = ways
	return ways
}

func some[T any](all []T) []T {
	if len(all) <= mostWays {
		return all
	}
	out := make([]T, mostWays)
	for i := range out {
		out[i] = all[i*len(all)/mostWays]
	}
	return out
}
