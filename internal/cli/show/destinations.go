package show

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Destinations writes a list of them.
func Destinations(w io.Writer, list *api.ListDestinationsResponse) {
	t := newTable(w, "ADDRESS", "PREFIX", "ORIGIN", "VANTAGE POINTS", "ANSWERS", "LABELS")
	silent := 0
	for _, d := range list.GetDestinations() {
		if d.Answers != nil && !d.GetAnswers() && !d.GetExcluded() {
			silent++
		}
		answers := either(d.Answers == nil, "not known", either(d.GetAnswers(), "yes", "no"))
		t.row(d.GetAddress(), dash(d.GetPrefix()), dash(asName(d.GetAsn())), d.GetVantagePoints(), either(d.GetExcluded(), "excluded", answers), labels(d.GetLabels()))
	}
	t.Flush()
	if silent > 0 {
		fmt.Fprintf(w, "\nOutages of the %s that %s not answer cannot be seen. Track an address that answers.\n", Count(silent, "destination"), either(silent == 1, "does", "do"))
	}
	footer(w, list.GetAsOf())
}

func labels(all map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(all)) {
		pairs = append(pairs, key+"="+all[key])
	}
	return dash(strings.Join(pairs, " "))
}

// Sync writes what a sync of the destinations did, or would do.
func Sync(w io.Writer, r *api.SyncDestinationsResponse) {
	some := func(n uint32, what string) string { return either(n == 0, "", Number(n)+" "+what) }
	t := newTable(w)
	t.row("Prefixes in the table", Number(r.GetInTable()))
	t.row("Tracked", join(", ", Number(r.GetTracked()), some(r.GetWithdrawn(), "of them withdrawn"), some(r.GetOnTrial(), "silent with another address on trial")))
	t.row("Left out", dash(join(", ", some(r.GetOverCap(), "over the cap"), some(r.GetByHand(), "tracked by hand"),
		some(r.GetNoAddress(), "excluded or covered by longer ones"), some(r.GetUnfit(), "private, too long or too short"))))
	t.row("Changes", dash(join(", ", some(r.GetAdded(), "added"), some(r.GetRemoved(), "removed"), some(r.GetMoved(), "at another address"), some(r.GetRelabelled(), "with other labels"))))
	t.row("Origins changed", Number(r.GetOriginsChanged()))
	t.row("First added", dash(strings.Join(r.GetFirstAdded(), " ")))
	t.row("First removed", dash(strings.Join(r.GetFirstRemoved(), " ")))
	t.Flush()
	for _, warning := range r.GetWarnings() {
		fmt.Fprintln(w, "Warning:", warning)
	}
}
