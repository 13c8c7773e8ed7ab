package show

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Flows writes each route that some traces of one path found, with the flows that took it. They are numbered from 1.
func Flows(w io.Writer, traces []*api.GetRouteResponse) {
	var routes []*api.Route
	var flows [][]string
	arrived := 0
	for i, t := range traces {
		r := t.GetRoute()
		at := slices.IndexFunc(routes, func(o *api.Route) bool { return o.GetStop() == r.GetStop() && slices.Equal(o.GetHops(), r.GetHops()) })
		if at < 0 {
			at, routes, flows = len(routes), append(routes, r), append(flows, nil)
		}
		if flows[at] = append(flows[at], fmt.Sprint(i+1)); r.GetStop() == api.Stop_STOP_REACHED {
			arrived++
		}
	}
	last := traces[len(traces)-1]
	fmt.Fprintf(w, "%s to %s, by %s: %d of %s arrived, and they took %s.\n",
		last.GetVantagePoint(), last.GetDestination(), packets(last.GetPackets()), arrived, Count(len(traces), "flow"), Count(len(routes), "route"))
	for i, r := range routes {
		fmt.Fprintf(w, "\n%s (%s) %s:\n", Count(len(flows[i]), "flow"), strings.Join(flows[i], ", "), either(r.GetStop() == api.Stop_STOP_REACHED, "arrived", "did NOT arrive"))
		hops(w, r)
	}
	footer(w, last.GetAsOf())
}
