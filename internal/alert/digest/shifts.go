package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Shifts returns, for each path whose new route is known, the hops that it took and, if asked, those that it left.
// Where a route breaks off, only the first hop that it lacks is among them. The rest merely lie behind that one,
// and are returned apart unless another path left or took them.
func (s Sample) Shifts(left bool) (all [][]route.Addr, behind map[route.Addr]bool) {
	behind = map[route.Addr]bool{}
	first := func(lacking []route.Addr) []route.Addr {
		for _, hop := range lacking {
			behind[hop] = true
		}
		return lacking[:min(1, len(lacking))]
	}
	for _, m := range s {
		if !m.known {
			continue
		}
		var hops []route.Addr
		for _, z := range m.zones {
			if !z.Join.Answers() && m.new.Route.Stop.Broken() {
				z.Old = first(z.Old)
			}
			if !z.Join.Answers() && m.old.Route.Stop.Broken() {
				z.New = first(z.New)
			}
			if !left {
				z.Old = nil
			}
			hops = slices.Concat(hops, z.Old, z.New)
		}
		all = append(all, slices.DeleteFunc(hops, func(hop route.Addr) bool { return !hop.Answers() }))
	}
	for _, hop := range slices.Concat(all...) {
		delete(behind, hop)
	}
	return all, behind
}
