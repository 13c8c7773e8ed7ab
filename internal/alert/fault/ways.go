package fault

import (
	"cmp"
	"math/bits"

	"changewatch.dev/changewatch/internal/route"
)

// ways are the new routes by which up to 64 of a round's paths were traced to get through.
type ways struct {
	routers routers
	seen    []route.Time
	// crossed has a bit for each way that has a router, and reached for each that has it after it turns off.
	crossed, reached map[router]uint64
}

// add takes a way that turns off after so many hops.
func (w *ways) add(way route.Route, kept int, at route.Time) {
	bit := uint64(1) << len(w.seen) // which is zero once there are enough
	w.seen = append(w.seen, max(at, 1))
	for i, hop := range way.Hops {
		if r := w.routers.of(hop); named(w.routers, hop) && r != (router{}) && (way.Stop != route.Reached || i+1 < len(way.Hops)) {
			if w.crossed[r] |= bit; i >= kept {
				w.reached[r] |= bit
			}
		}
	}
}

// named reports whether an address is the same router's for every vantage point.
func named(r routers, hop route.Addr) bool { return hop.Answers() && (!hop.Local() || r.Listed(hop)) }

// reach returns when a way was first seen to get to a hop's router, or zero.
func (w *ways) reach(hop route.Addr) route.Time { return w.first(w.reached[w.routers.of(hop)]) }

// round returns when one was first seen to lead from a router before a route's TTL to one that is there or beyond, or zero.
func (w *ways) round(r route.Route, ttl int) route.Time {
	var from, to uint64
	for i, hop := range r.Hops {
		if i+1 < ttl {
			from |= w.crossed[w.routers.of(hop)]
		} else {
			to |= w.reached[w.routers.of(hop)]
		}
	}
	return w.first(from & to)
}

func (w *ways) first(some uint64) (at route.Time) {
	for ; some != 0; some &= some - 1 {
		seen := w.seen[bits.TrailingZeros64(some)]
		at = min(cmp.Or(at, seen), seen)
	}
	return at
}
