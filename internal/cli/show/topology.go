package show

import (
	"cmp"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
)

// Topology writes the IGP's links, and whether anything is inferred from them.
func Topology(w io.Writer, r *api.GetTopologyResponse) {
	defer footer(w, r.GetAsOf())
	if r.GetTopology() == nil {
		fmt.Fprintln(w, "There is no topology.")
		return
	}
	routers, links := r.GetTopology().GetRouters(), r.GetTopology().GetLinks()
	fmt.Fprintf(w, "%s and %s, last given %s by %s.\n", Count(len(routers), "router"), Count(len(links), "link"), ago(r.GetHeardAt(), r.GetAsOf()), r.GetSource())
	if why := r.GetSetAside(); why != "" {
		fmt.Fprintf(w, "It is set aside: %s.\n", why)
	}
	names := map[string]string{}
	for _, router := range routers {
		names[router.GetId()] = cmp.Or(router.GetName(), router.GetId()) + either(router.GetNoTransit(), " (no transit)", "")
	}
	fmt.Fprintln(w)
	t := newTable(w, "ROUTER", "ADDRESS", "METRIC", "NEIGHBOUR", "ADDRESS", "METRIC BACK", "STATE")
	row := func(l *api.TopologyLink, state string) {
		a, b := l.GetA(), l.GetB()
		t.row(cmp.Or(names[a.GetRouter()], a.GetRouter()), dash(a.GetAddress()), a.GetMetric(), cmp.Or(names[b.GetRouter()], b.GetRouter()), dash(b.GetAddress()), b.GetMetric(), state)
	}
	for _, gone := range r.GetGone() {
		row(gone.GetLink(), "gone since "+When(gone.GetLeftAt()))
	}
	for _, l := range links {
		row(l, "up")
	}
	t.Flush()
}

// hiddenHops writes the routers that a route does not show.
func hiddenHops(w io.Writer, hops []*api.HiddenHop) {
	if len(hops) == 0 {
		return
	}
	fmt.Fprint(w, "\nHidden hops, inferred from the IGP's topology:\n")
	t := newTable(w, "BEFORE TTL", "ROUTER", "ADDRESS", "CROSSED")
	for _, h := range hops {
		t.row(h.GetBeforeTtl(), h.GetRouter(), dash(h.GetAddress()), either(h.GetShare() > 0.9999, "by every shortest way", fmt.Sprintf("perhaps: by %.0f%% of the equal-cost ways", 100*h.GetShare())))
	}
	t.Flush()
}
