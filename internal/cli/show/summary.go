package show

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Link names a cause briefly, and alike whichever way probes cross it. A port names its link, whatever hop came before it.
func Link(c *api.Cause) string {
	var ports, routers, ases []string
	for _, end := range c.GetEnds() {
		if name := cmp.Or(end.GetName(), address(end)); end.GetRouterOnly() {
			routers = append(routers, name)
		} else {
			ports = append(ports, name)
		}
	}
	for _, as := range c.GetAsns() {
		ases = append(ases, asName(as))
	}
	between := func(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), " - ") }
	switch kind := c.GetKind(); {
	case kind == api.CauseKind_CAUSE_KIND_ORIGIN:
		return "the routes to " + between(ases)
	case len(ports) > 0:
		return either(len(ports) == 1, "the link into ", "") + between(ports)
	case kind == api.CauseKind_CAUSE_KIND_BORDER:
		return join(" at ", "the border "+between(ases), between(routers))
	case len(routers) > 0:
		return either(kind == api.CauseKind_CAUSE_KIND_ROUTER, "router ", "a link of ") + between(routers)
	}
	return "not located"
}

// Summary writes what the events of a span of time did.
func Summary(w io.Writer, r *api.GetSummaryResponse) {
	all := r.GetAll()
	fmt.Fprintf(w, "From %s to %s: %s and %s.\n\n", When(r.GetSince()), When(r.GetUntil()), Count(all.GetEvents(), "event"), Count(all.GetFlaps(), "flap"))
	if all.GetEvents() > 0 || all.GetDarkPathMinutes() > 0 {
		t := newTable(w, "", "EVENTS", "FLAPS", "MINUTES DARK", "REROUTED", "PATH-MINUTES DARK", "REROUTED", "UNKNOWN", "LARGEST")
		whole := func(n float64) string { return Number(uint64(math.Ceil(n))) }
		for _, row := range append(r.GetRows(), all) {
			t.row(either(row.GetUnsure() > 0, "perhaps ", "")+cmp.Or(row.GetName(), "all"), Number(row.GetEvents()), Number(row.GetFlaps()),
				fmt.Sprintf("%.1f", row.GetDarkMinutes()), fmt.Sprintf("%.1f", row.GetReroutedMinutes()),
				whole(row.GetDarkPathMinutes()), whole(row.GetReroutedPathMinutes()), whole(row.GetUnknownPathMinutes()),
				either(row.GetEvents() > 0, fmt.Sprintf("event %d, %s", row.GetLargestEventId(), Count(row.GetMostPaths(), "path")), "no event"))
		}
		t.Flush()
		fmt.Fprintln(w)
	}
	leftOut(w, r.GetMoreRows())
	if n := all.GetNotUndone(); n > 0 {
		fmt.Fprintf(w, "Events that ended without being undone, and count only until then: %s.\n", Number(n))
	}
	if all.GetEstimated() {
		fmt.Fprintln(w, "These are estimates: paths that were not traced in every stage are taken to have fared like those that were.")
	}
	if Watched(w, r.GetWatched()); r.GetWatched().GetPaths() == 0 && all.GetEvents() == 0 {
		fmt.Fprintln(w, "No tracked path matches, so nothing could have been seen.")
	}
	footer(w, r.GetAsOf())
}
