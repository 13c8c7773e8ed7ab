package query

import (
	"cmp"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/branch"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A shard reads the checks of at most checksRead paths, shared among its vantage points. journal/saying-what-was-seen.md has the cost.
const checksRead, fewestChecksRead = 4096, 64

// checks counts, in an even sample of one vantage point's paths, what api.Checks does.
type checks struct {
	Sampled, During, Before, After, Never, Silent, Stopped uint32
	Balanced, Hidden                                       uint32
	Oldest                                                 route.Time
}

// readChecks reads at most so many paths.
func readChecks(vp *shard.VantagePoint, table *routeset.Table, inventory ports.Inventory, paths *roaring.Bitmap, most int, since, until route.Time) (c checks) {
	var buf [route.MaxHops + 1]route.Addr
	routes := vp.Routes
	branches := branch.New(routes, nil)
	for d := range evenly(paths, most) {
		c.Sampled++
		at, routed := lastCheck(routes, d)
		if !routed {
			continue
		}
		c.count(at, since, until)
		r, _ := routes.Route(d, buf[:0])
		if branches.Balanced(r) {
			c.Balanced++
		}
		if hidesRouters(r, inventory) {
			c.Hidden++
		}
		switch responseOf(vp, d, r, table.Addr(d)) {
		case Ignores:
			c.Silent++
		case OutOfReach:
			c.Stopped++
		}
	}
	return c
}

// hidesRouters reports whether a route has a silent hop, or one whose link comes from another router than the hop before.
func hidesRouters(r route.Route, inventory ports.Inventory) bool {
	for i, hop := range r.Hops {
		if !hop.Answers() || i > 0 && inventory.Skips(route.Step{From: r.Hops[i-1], To: hop}) {
			return true
		}
	}
	return false
}

// lastCheck returns when one of the prober's own probes of a path was last answered, or zero. An import is no check.
func lastCheck(routes *routeset.Set, d routeset.Dest) (at route.Time, routed bool) {
	measured, checked := routes.Times(d)
	if imported, _ := routes.Imported(d); imported && checked <= measured {
		return 0, measured != 0
	}
	return max(checked, measured), measured != 0
}

func (c *checks) count(at, since, until route.Time) {
	if at == 0 {
		c.Never++
		return
	}
	switch c.Oldest = min(cmp.Or(c.Oldest, at), at); {
	case at < since:
		c.Before++
	case at > until:
		c.After++
	default:
		c.During++
	}
}

// evenly visits all of some paths, or so many at even steps.
func evenly(paths *roaring.Bitmap, most int) func(func(routeset.Dest) bool) {
	all := paths.GetCardinality()
	if all <= uint64(most) {
		return routeset.Dests(paths)
	}
	return func(yield func(routeset.Dest) bool) {
		for i := range uint64(most) {
			d, _ := paths.Select(uint32((2*i + 1) * all / uint64(2*most))) // which is under all
			if !yield(routeset.Dest(d)) {
				return
			}
		}
	}
}

// checksMessage scales each vantage point's sample up to its paths. It returns nil if any has none.
func checksMessage(vps []watchedVP) *api.Checks {
	out, oldest := &api.Checks{}, routeset.MaxTime
	for _, vp := range vps {
		if vp.Checks.Sampled == 0 {
			return nil
		}
		out.Sampled, oldest = out.Sampled+uint64(vp.Checks.Sampled), min(oldest, cmp.Or(vp.Checks.Oldest, oldest))
	}
	if len(vps) == 0 {
		return nil
	} else if oldest != routeset.MaxTime {
		out.Oldest = wire.Stamp(oldest)
	}
	sum := func(of func(checks) uint32) uint64 {
		var paths float64
		for _, vp := range vps {
			paths += float64(of(vp.Checks)) * float64(vp.Paths) / float64(vp.Checks.Sampled)
		}
		return uint64(math.Round(paths))
	}
	out.During, out.Before = sum(func(c checks) uint32 { return c.During }), sum(func(c checks) uint32 { return c.Before })
	out.After, out.Never = sum(func(c checks) uint32 { return c.After }), sum(func(c checks) uint32 { return c.Never })
	out.Silent, out.Stopped = sum(func(c checks) uint32 { return c.Silent }), sum(func(c checks) uint32 { return c.Stopped })
	out.Balanced, out.Hidden = sum(func(c checks) uint32 { return c.Balanced }), sum(func(c checks) uint32 { return c.Hidden })
	return out
}
