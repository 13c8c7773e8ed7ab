package route

import "slices"

// ReachesElsewhere reports whether a route is said to arrive, though its last hop is not dest.
func (r Route) ReachesElsewhere(dest Addr) bool {
	return r.Stop == Reached && r.At(len(r.Hops)) != dest
}

// Carries reports whether any hop was taken from an earlier trace.
func Carries(details []Detail) bool {
	return slices.ContainsFunc(details, func(d Detail) bool { return d.Carried })
}

// Shown takes back another tool's claim that a route arrives, where no reply shows it.
// alias says that the destination answered from another of its addresses.
func (r Record) Shown(alias bool) Record {
	if r.Trace.Route.ReachesElsewhere(r.Dest) && !alias && !r.OwnFlow {
		r.Trace.Route.Stop = Gap
	}
	return r
}
