package branch

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Fault is where some paths were lost: at a hop, or just after it.
type Fault struct {
	Hop  route.Addr
	Past bool
}

// Exposed returns the paths that pass some faults on another branch of the same balancer. Other flows to their destinations meet the fault.
// It is given the paths that were moved, and some of their routes from before.
func Exposed(routes *routeset.Set, moved *roaring.Bitmap, before []route.Route, faults []Fault) *roaring.Bitmap {
	finder, exposed := New(routes, func(d routeset.Dest) bool { return moved.Contains(uint32(d)) }), roaring.New()
	seen := map[[2]route.Addr]bool{}
	for _, r := range before {
		for fork := range finder.Forks(r) {
			// A router answers from the port by which a probe came in, so a branch's last hop is the router where they meet.
			own, other := r.At(fork.To-1), fork.Other[len(fork.Other)-1]
			if seen[[2]route.Addr{own, other}] || !fork.holds(r, faults) || !own.Answers() || !other.Answers() {
				continue
			}
			seen[[2]route.Addr{own, other}] = true
			// A change of some prefixes' routes has nothing to do with the branch that they happened to take.
			if on := routes.Through(own); on.GetCardinality()-on.AndCardinality(moved) <= moved.GetCardinality() {
				exposed.Or(routes.Through(other))
			}
		}
	}
	exposed.AndNot(moved)
	return exposed
}

// holds reports whether one of the faults is on the route's own branch.
func (f Fork) holds(r route.Route, faults []Fault) bool {
	for _, fault := range faults {
		for ttl := max(f.From, 1); ttl < f.To; ttl++ {
			if r.At(ttl) == fault.Hop && (fault.Past || ttl > f.From) {
				return true
			}
		}
	}
	return false
}
