package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Shifts returns, for each path whose new route is known, the hops that it left or took.
// Where a route breaks off, only the first hop that it lacks is among them: the rest merely lie behind that one.
func (s Sample) Shifts() (all [][]route.Addr) {
	for _, m := range s {
		if !m.known {
			continue
		}
		var hops []route.Addr
		for _, z := range m.zones {
			if !z.Join.Answers() && m.new.Route.Stop.Broken() {
				z.Old = z.Old[:min(1, len(z.Old))]
			}
			if !z.Join.Answers() && m.old.Route.Stop.Broken() {
				z.New = z.New[:min(1, len(z.New))]
			}
			hops = slices.Concat(hops, z.Old, z.New)
		}
		all = append(all, slices.DeleteFunc(hops, func(hop route.Addr) bool { return !hop.Answers() }))
	}
	return all
}
