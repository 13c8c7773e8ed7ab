package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Shift is the hops that one path left, and those that it took.
type Shift struct {
	Left, Taken []route.Addr
	// Unrouted are all that it lacks, if it is refused for want of a route. That may have been lost at any of them.
	Unrouted []route.Addr
}

// Shifts returns that of each path whose new route is known.
// Where a route breaks off, only the first hop that it lacks is among them. The rest merely lie behind that one,
// and are returned apart unless another path left or took them.
func (s Sample) Shifts() (all []Shift, behind map[route.Addr]bool) {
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
		var shift Shift
		for _, z := range m.zones {
			if !z.Join.Answers() && m.new.Route.Stop.Broken() {
				if m.new.Route.Stop == route.Unreachable && !m.new.Route.Barred() {
					shift.Unrouted = z.Old
				}
				z.Old = first(z.Old)
			}
			if !z.Join.Answers() && m.old.Route.Stop.Broken() {
				z.New = first(z.New)
			}
			shift.Left, shift.Taken = append(shift.Left, z.Old...), append(shift.Taken, z.Joined()...)
		}
		shift.Left = slices.DeleteFunc(shift.Left, func(hop route.Addr) bool { return !hop.Answers() })
		all = append(all, shift)
	}
	for _, shift := range all {
		for _, hop := range slices.Concat(shift.Left, shift.Taken) {
			delete(behind, hop)
		}
	}
	return all, behind
}
