package show

import (
	"fmt"
	"io"
	"math"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Events writes a list of events.
func Events(w io.Writer, list *api.ListEventsResponse) {
	if len(list.GetEvents()) == 0 {
		fmt.Fprintln(w, "No events.")
		coverage(w, list)
		footer(w, list.GetAsOf())
		return
	}
	t := newTable(w, "ID", "STATUS", "BEGAN", "LASTED", "PATHS", "VERIFIED", "VANTAGE POINTS", "SUSPECT")
	for _, e := range list.GetEvents() {
		end := e.GetClosedAt()
		if end == nil {
			end = list.GetAsOf()
		}
		t.row(e.GetId(), status(e), When(e.GetBeganAt()), span(end.AsTime().Sub(e.GetBeganAt().AsTime())),
			Number(e.GetTally().GetReported()), verified(e.GetTally()), e.GetTally().GetVantagePoints(), Suspects(e, 1))
	}
	t.Flush()
	if list.GetNextPageToken() != "" {
		fmt.Fprint(w, "\nThere are older events: use --limit, or a filter.\n")
	}
	footer(w, list.GetAsOf())
}

func coverage(w io.Writer, list *api.ListEventsResponse) {
	switch c := list.GetCoverage(); {
	case c == nil:
	case c.GetPaths() == 0:
		fmt.Fprintln(w, "No tracked path matches, so nothing could have been seen.")
	default:
		fmt.Fprintf(w, "Of the %s paths that match, %s were checked in the last minute, %s in the last hour and %s in the last day. Oldest check: %s.\n",
			Number(c.GetPaths()), Number(c.GetCheckedLastMinute()), Number(c.GetCheckedLastHour()), Number(c.GetCheckedLastDay()),
			ago(c.GetOldestCheck(), list.GetAsOf()))
	}
}

func status(e *api.Event) string {
	if e.GetMaintenance() != "" {
		return stage(e) + ", in maintenance " + Text(e.GetMaintenance())
	}
	return stage(e)
}

func stage(e *api.Event) string {
	switch {
	case e.GetMergedInto() != 0:
		return fmt.Sprint("merged into ", e.GetMergedInto())
	case e.GetRound() > 1:
		return fmt.Sprintf("%s (round %d)", api.Name(e.GetStatus()), e.GetRound())
	}
	return api.Name(e.GetStatus())
}

// percent rounds down, so that 100% means all.
func percent(share float64) string { return fmt.Sprintf("%.0f%%", math.Floor(100*share)) }

func verified(t *api.Tally) string {
	return percent(float64(t.GetStates()["changed"]) / float64(max(t.GetReported(), 1)))
}

// Suspects names the likeliest few of an event's suspects.
func Suspects(e *api.Event, most int) string {
	var names []string
	for _, s := range e.GetSuspects()[:min(most, len(e.GetSuspects()))] {
		names = append(names, strings.TrimSpace(named(s.GetAddress(), s.GetName())+" "+asName(s.GetAsn())))
	}
	return dash(strings.Join(names, ", "))
}

// Extent says how many paths an event moved, and at how many vantage points.
func Extent(t *api.Tally) string {
	return Count(t.GetReported(), "path") + " at " + Count(t.GetVantagePoints(), "vantage point")
}

// Standing says where an event stands, in one line.
func Standing(e *api.Event) string {
	return fmt.Sprintf("event %d %s: %s, %s verified, near %s", e.GetId(), status(e), Extent(e.GetTally()), verified(e.GetTally()), Suspects(e, 1))
}

// Event writes all that is known of one event.
func Event(w io.Writer, r *api.GetEventResponse) {
	e, tally := r.GetEvent(), r.GetEvent().GetTally()
	t := newTable(w)
	t.row("Event", fmt.Sprintf("%d, %s", e.GetId(), status(e)))
	t.row("Began", When(e.GetBeganAt())+" ("+ago(e.GetBeganAt(), r.GetAsOf())+")")
	if e.GetClosedAt() != nil {
		t.row("Closed", When(e.GetClosedAt()))
	}
	t.row("Suspects", Suspects(e, len(e.GetSuspects())))
	t.row("Moved", fmt.Sprintf("%s, %s of them verified", Extent(tally), verified(tally)))
	t.row("Complete", fmt.Sprintf("about %s, with an estimated %s not found yet", percent(tally.GetCompleteness()), Count(tally.GetMissing(), "path")))
	if c := r.GetExample(); c != nil {
		t.row("First seen", c.GetVantagePoint()+" to "+c.GetDestination()+", "+difference(c))
	}
	t.Flush()
	fmt.Fprintln(w)
	States(w, tally.GetStates(), tally.GetTotal())
	shares(w, "VANTAGE POINT", r.GetTopVantagePoints())
	shares(w, "ORIGIN", r.GetTopOrigins())
	shares(w, "LABEL", r.GetTopLabels())
	footer(w, r.GetAsOf())
}

// States writes a ledger's counts.
func States(w io.Writer, counts map[string]uint32, total uint32) {
	t := newTable(w, "STATE", "PATHS")
	for s := api.PathState_PATH_STATE_PENDING; api.Name(s) != ""; s++ {
		if n := counts[api.Name(s)]; n > 0 {
			t.row(api.Name(s), Number(n))
		}
	}
	t.row("total", Number(total))
	t.Flush()
}

func shares(w io.Writer, heading string, top []*api.Share) {
	if len(top) == 0 {
		return
	}
	fmt.Fprintln(w)
	t := newTable(w, heading, "PATHS")
	for _, s := range top {
		t.row(s.GetName(), Number(s.GetPaths()))
	}
	t.Flush()
}
