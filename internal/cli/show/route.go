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

var staleness = map[api.Staleness]string{
	api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD: "its vantage point has not been heard for 5 s, or cannot measure",
	api.Staleness_STALENESS_PAUSED:                "probing is paused",
	api.Staleness_STALENESS_EXCLUDED:              "its destination is excluded from probing",
	api.Staleness_STALENESS_VANTAGE_POINT_IDLE:    "its vantage point is sending no probes",
	api.Staleness_STALENESS_CUT_OFF:               "its vantage point is cut off",
	api.Staleness_STALENESS_JUST_RESUMED:          "probing has only just resumed",
	api.Staleness_STALENESS_DOUBTED:               "a probe was answered by another hop",
	api.Staleness_STALENESS_OUT_OF_TOUCH:          "a server has lost touch with the rest, and may not know of an event",
	api.Staleness_STALENESS_SUSPECTED:             "it may have moved or come back, and a further probe has yet to confirm its route",
	api.Staleness_STALENESS_PAST:                  "this is its route at the time asked for",
	api.Staleness_STALENESS_NO_ROUTE:              "it has no measured route",
}

// Route writes one path's route, hop by hop.
func Route(w io.Writer, r *api.GetRouteResponse) {
	describeRoute(w, r, currency(r))
	Watched(w, r.GetWatched())
	footer(w, r.GetAsOf())
}

// Trace writes a route that was measured on request. It arrives before the planner has ruled on it,
// so an event may still hold the path to be inferred or pending.
func Trace(w io.Writer, r *api.GetRouteResponse) {
	verdict := currency(r)
	if r.GetStaleness() == api.Staleness_STALENESS_SUSPECTED {
		verdict = "just measured; the event that concerns it has yet to count this trace"
	}
	describeRoute(w, r, verdict)
	footer(w, r.GetAsOf())
}

func currency(r *api.GetRouteResponse) string {
	if r.GetCurrent() {
		return "current"
	}
	if p := r.GetPresumedBack(); p != nil {
		return fmt.Sprintf("not current: presumed back on its route from before event %d, since %s of %s were, so that at most %.1f%% are not",
			p.GetEventId(), Number(p.GetChecked()-p.GetNotBack()), Count(p.GetChecked(), "random path"), math.Ceil(1000*p.GetMostAway())/10)
	}
	return "not current: " + staleness[r.GetStaleness()]
}

func describeRoute(w io.Writer, r *api.GetRouteResponse, verdict string) {
	fmt.Fprintf(w, "%s to %s, %s\n", r.GetVantagePoint(), r.GetDestination(), verdict)
	if p := r.GetPackets(); p != nil {
		fmt.Fprintf(w, "The watchlist asks for probes with %s.\n", packets(p))
	}
	for _, id := range r.GetEventIds() {
		fmt.Fprintf(w, "Moved by event %d.\n", id)
	}
	if route := r.GetRoute(); route != nil {
		source := ""
		if r.GetImported() {
			source = ", imported"
		}
		checked := either(r.GetStaleness() == api.Staleness_STALENESS_PAST, "", ", last checked "+ago(r.GetCheckedAt(), r.GetAsOf()))
		fmt.Fprintf(w, "Measured %s (%s%s)%s.\n\n", When(route.GetMeasuredAt()), ago(route.GetMeasuredAt(), r.GetAsOf()), source, checked)
		hops(w, route)
		hiddenHops(w, r.GetHiddenHops())
	}
	if r.GetPredicted() != nil {
		fmt.Fprint(w, "\nPredicted route:\n")
		hops(w, r.GetPredicted())
	}
}

func hops(w io.Writer, r *api.Route) {
	t := newTable(w, "TTL", "HOP", "AS", "RTT", "EVIDENCE", "NOTES")
	for i, addr := range r.GetHops() {
		var h *api.Hop
		if i < len(r.GetDetails()) {
			h = r.GetDetails()[i]
		}
		rtt, notes := "-", []string{}
		if h.GetRttMs() > 0 {
			rtt = fmt.Sprintf("%.1f ms", h.GetRttMs())
		}
		if len(h.GetMplsLabels()) > 0 {
			notes = append(notes, fmt.Sprint("MPLS ", h.GetMplsLabels()))
		}
		if len(h.GetOthers()) > 0 {
			notes = append(notes, "also "+strings.Join(h.GetOthers(), " "))
		}
		if ways := r.OneOf(i + 1); ways != nil {
			notes = append(notes, "one of "+strings.Join(ways, ", "))
		}
		t.row(i+1, named(addr, h.GetName()), dash(asName(h.GetAsn())), rtt, dash(api.Name(h.GetEvidence())), strings.Join(notes, ", "))
	}
	t.Flush()
	fmt.Fprintf(w, "Ends: %s.\n", ending(r))
}

func asName(asn uint32) string {
	if asn == 0 {
		return ""
	}
	return fmt.Sprint("AS", asn)
}

func ending(r *api.Route) string {
	s := api.Name(r.GetStop())
	if r.GetStop() == api.Stop_STOP_UNREACHABLE {
		s += fmt.Sprint(", code ", r.GetIcmpCode())
	}
	if r.GetMixed() {
		s += ", changed during the trace"
	}
	if r.GetPredicted() {
		s += ", predicted"
	}
	return s
}

func inline(r *api.Route) string {
	if r == nil {
		return "-"
	}
	hops := slices.Clone(r.GetHops())
	for i := range hops {
		if ways := r.OneOf(i + 1); ways != nil {
			hops[i] = "{one of " + strings.Join(ways, ", ") + "}"
		}
	}
	return strings.Join(hops, " ") + " (" + ending(r) + ")"
}

func namedHops(r *api.Route) []string {
	hops := slices.Clone(r.GetHops())
	for i, h := range r.GetDetails() {
		hops[i] = named(hops[i], h.GetName())
	}
	return hops
}

func zones(zs []*api.Zone) string {
	var parts []string
	for _, z := range zs {
		parts = append(parts, fmt.Sprintf("after %s: [%s] -> [%s]", cmp.Or(z.GetBranch(), "the vantage point"),
			strings.Join(z.GetOldHops(), " "), strings.Join(z.GetNewHops(), " ")))
	}
	return strings.Join(parts, "; ")
}

func cause(c *api.Change) string {
	switch {
	case c.GetImported():
		return "import"
	case c.GetFate() == api.Fate_FATE_UNDO && c.GetEventId() != 0:
		return fmt.Sprint("undo of event ", c.GetEventId())
	case c.GetEventId() != 0:
		return fmt.Sprint("event ", c.GetEventId())
	}
	return dash(api.Name(c.GetFate()))
}

// difference is what a row changed, with the new end if that is another, or its whole route if no hop gave way to another.
func difference(c *api.Change) string {
	switch r := c.GetRoute(); {
	case len(c.GetZones()) == 0:
		return inline(r)
	case c.GetPrevious() != nil && c.GetPrevious().GetStop() != r.GetStop():
		return zones(c.GetZones()) + " (" + ending(r) + ")"
	}
	return zones(c.GetZones())
}

// History writes a path's first route, and then how each later one differs.
func History(w io.Writer, h *api.GetHistoryResponse) {
	standIn(w, h.GetDestination())
	t, changes := newTable(w, "MEASURED", "CAUSE", "ROUTE OR CHANGE"), 0
	for _, c := range h.GetChanges() {
		t.row(When(c.GetRoute().GetMeasuredAt()), cause(c), difference(c))
		changes += min(len(c.GetZones()), 1)
	}
	t.Flush()
	// The time of its last check goes with a path's route, when it is removed.
	fmt.Fprintf(w, "\nChanges: %d. %s.\n", changes, either(h.GetCheckedAt() == nil, "It has no route now", "Last checked "+ago(h.GetCheckedAt(), h.GetAsOf())))
	Untraced(w, h.GetEventIds())
	if h.GetTruncated() {
		fmt.Fprintln(w, "There are older rows: use --until or --limit.")
	}
	Watched(w, h.GetWatched())
	footer(w, h.GetAsOf())
}

// Untraced names the events whose moves a list of traces may lack.
func Untraced(w io.Writer, events []uint64) {
	if ids := strings.Fields(strings.Trim(fmt.Sprint(events), "[]")); len(ids) > 0 {
		fmt.Fprintf(w, "Moved in that time by %s %s. Only traced moves have a row: `paths --event` has them all.\n", either(len(ids) > 1, "events", "event"), strings.Join(ids, ", "))
	}
}

// Change writes one line of a long list of changes.
func Change(w io.Writer, c *api.Change) {
	fmt.Fprintf(w, "%s  %-12s  %-15s  %-14s  %s\n",
		When(c.GetRoute().GetMeasuredAt()), c.GetVantagePoint(), c.GetDestination(), cause(c), difference(c))
}

// Diff writes two routes side by side, lined up at the hops that they share.
func Diff(w io.Writer, d *api.DiffRoutesResponse) {
	standIn(w, d.GetDestination())
	t := newTable(w, " ", When(d.GetOldRoute().GetMeasuredAt()), When(d.GetNewRoute().GetMeasuredAt()))
	before, after := namedHops(d.GetOldRoute()), namedHops(d.GetNewRoute())
	i, j := 0, 0
	until := func(mark string, oldEnd, newEnd int) {
		for i < oldEnd || j < newEnd {
			var left, right string
			if i < oldEnd {
				left, i = fmt.Sprintf("%2d %s", i+1, before[i]), i+1
			}
			if j < newEnd {
				right, j = fmt.Sprintf("%2d %s", j+1, after[j]), j+1
			}
			t.row(mark, left, right)
		}
	}
	for _, z := range d.GetZones() {
		until(" ", int(z.GetOldOffset()), int(z.GetNewOffset()))
		until("!", i+len(z.GetOldHops()), j+len(z.GetNewHops()))
	}
	until(" ", len(before), len(after))
	t.row(" ", ending(d.GetOldRoute()), ending(d.GetNewRoute()))
	t.Flush()
	if len(d.GetZones()) == 0 {
		fmt.Fprint(w, "\nThe routes do not differ.\n")
	}
	Watched(w, d.GetWatched())
	footer(w, d.GetAsOf())
}

// Why writes the reasons for a path's state.
func Why(w io.Writer, e *api.ExplainPathResponse) {
	describeRoute(w, e.GetRoute(), currency(e.GetRoute()))
	fmt.Fprintln(w)
	for _, s := range e.GetStandings() {
		fmt.Fprintf(w, "Event %d: %s", s.GetEventId(), api.Name(s.GetState()))
		if len(s.GetCrossed()) > 0 {
			fmt.Fprint(w, "; the path crossed ", strings.Join(s.GetCrossed(), " "))
		}
		fmt.Fprintln(w, ".")
	}
	if len(e.GetStandings()) == 0 {
		fmt.Fprintln(w, "The path is in no open event.")
	}
	for _, m := range e.GetEarlier() {
		r := m.GetRound()
		fmt.Fprintf(w, "Event %d moved it in round %d, from %s to %s: %s.\n", m.GetEventId(), r.GetNumber(), When(r.GetBeganAt()), When(r.GetClosedAt()), api.Name(m.GetState()))
	}
	for _, reason := range e.GetReasons() {
		fmt.Fprintln(w, reason)
	}
	footer(w, e.GetAsOf())
}

func standIn(w io.Writer, destination string) {
	if destination != "" {
		fmt.Fprintf(w, "This is the path to %s, which is probed for that address's prefix.\n\n", destination)
	}
}
