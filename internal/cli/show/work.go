package show

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Work writes what crosses a place, and where that has gone before.
func Work(w io.Writer, r *api.GetImpactResponse) {
	if r.GetCannotTell() {
		fmt.Fprintln(w, "Cannot tell what it carries.")
	} else {
		fmt.Fprintf(w, "It carries %s%s.\n", Count(r.GetPaths(), "path"), either(r.GetWeight() == float64(r.GetPaths()), "", " of weight "+strconv.FormatFloat(r.GetWeight(), 'f', -1, 32)))
	}
	some := func(n uint32) string { return estimate(n, r.GetSampled(), r.GetPaths()) }
	part := func(n uint32, what string) string { return either(n == 0, "", some(n)+" "+what) }
	if len(r.GetDetours()) > 0 {
		fmt.Fprintf(w, "When they were last off it: %s.\n", join(", ", part(r.GetRerouted(), "took another way"), part(r.GetCutOff(), "had none"), part(r.GetUnknown(), "not known")))
	} else if r.GetPaths() > 0 {
		fmt.Fprintf(w, "No detour is known: none of %s has been seen to leave it.\n", either(r.GetSampled() < r.GetPaths(), "a sample of "+Number(r.GetSampled()), "them"))
	}
	for _, warning := range r.GetWarnings() {
		fmt.Fprintln(w, warning)
	}
	if len(r.GetDetours()) > 0 {
		fmt.Fprintln(w)
		t := newTable(w, "PATHS", "TRACED", "LAST SEEN", "EVENT", "AFTER", "DETOUR")
		for _, d := range r.GetDetours() {
			var via []string
			for _, hop := range d.GetVia() {
				via = append(via, address(hop))
			}
			t.row(some(d.GetPaths()), some(d.GetMeasured()), ago(d.GetSeenAt(), r.GetAsOf()), either(d.GetEventId() == 0, "-", fmt.Sprint(d.GetEventId())),
				dash(address(d.GetFrom())), either(d.GetCutOff(), "none: cut off", cmp.Or(strings.Join(via, ", "), "by hops that do not show")))
		}
		t.Flush()
		leftOut(w, r.GetMoreDetours())
	}
	shares(w, "LABEL", r.GetTopLabels(), r.GetLeftOut().GetLabels())
	shares(w, "ORIGIN", r.GetTopOrigins(), r.GetLeftOut().GetOrigins())
	shares(w, "VANTAGE POINT", r.GetTopVantagePoints(), r.GetLeftOut().GetVantagePoints())
	footer(w, r.GetAsOf())
}
