package show

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Events writes a list of events, with the rounds of each flap under it.
func Events(w io.Writer, list *api.ListEventsResponse) {
	const roundsListed = 20
	if len(list.GetEvents()) == 0 {
		fmt.Fprintln(w, either(len(list.GetWatched().GetExposures()) == 0, "No events.", "No event moved these paths, but some were exposed to one."))
		Watched(w, list.GetWatched())
		coverage(w, list)
		if list.GetWatched().GetPaths() > 0 {
			fmt.Fprintln(w, "A path is one flow, so a fault on another equal-cost branch, or inside a tunnel, may not show.")
		}
		footer(w, list.GetAsOf())
		return
	}
	var rows strings.Builder
	t := newTable(&rows, "ID", "STATUS", "WHAT", "HIT", "BEGAN", "LASTED", "VERIFIED", "WHERE")
	for _, e := range list.GetEvents() {
		end, proved := cmp.Or(e.GetClosedAt(), list.GetAsOf()), verified(e.GetTally())
		if e.GetTally().GetReported() == 0 {
			proved = "-"
		}
		t.row(e.GetId(), status(e), What(e), dash(Hit(e)), When(e.GetBeganAt()), span(end.AsTime().Sub(e.GetBeganAt().AsTime())), proved, dash(join(": ", Whose(e.GetLocality()), Where(e))))
	}
	t.Flush()
	lines := slices.Collect(strings.Lines(rows.String()))
	fmt.Fprint(w, lines[0])
	for i, e := range list.GetEvents() {
		fmt.Fprint(w, lines[i+1])
		most := roundsListed
		if slices.ContainsFunc(e.GetRounds(), func(r *api.Round) bool { return r.Paths != nil }) {
			most = len(e.GetRounds()) // any of them may be what a search was for
		}
		for _, round := range Rounds(e, most) {
			fmt.Fprintln(w, "     ", round)
		}
	}
	if list.GetNextPageToken() != "" {
		fmt.Fprintf(w, "\nThe list is cut at %s, and there may be older ones: use --limit, --until or a filter.\n", Count(len(list.GetEvents()), "event"))
	}
	if list.GetWatched().GetPaths() > 0 {
		fmt.Fprintln(w)
		Watched(w, list.GetWatched())
	}
	footer(w, list.GetAsOf())
}

func coverage(w io.Writer, list *api.ListEventsResponse) {
	switch c := list.GetCoverage(); {
	case c == nil:
	case c.GetPaths() == 0:
		fmt.Fprintln(w, "No tracked path matches, so nothing could have been seen.")
		if c.GetNearest() != "" {
			fmt.Fprintf(w, "The nearest tracked address is %s: search for that.\n", c.GetNearest())
		}
	default:
		fmt.Fprintf(w, "Of the %s, %s %s checked in the last minute, %s in the last hour and %s in the last day.\n",
			Count(c.GetPaths(), "path")+either(c.GetPaths() == 1, " that matches", " that match"), Number(c.GetCheckedLastMinute()),
			either(c.GetCheckedLastMinute() == 1, "was", "were"), Number(c.GetCheckedLastHour()), Number(c.GetCheckedLastDay()))
		if list.GetWatched().GetChecks() == nil {
			fmt.Fprintf(w, "Oldest check: %s.\n", ago(c.GetOldestCheck(), list.GetAsOf()))
		}
	}
}

func status(e *api.Event) string {
	text := stage(e)
	if e.GetBackground() {
		text += ", background"
	}
	if e.GetMaintenance() != "" {
		text += ", in maintenance " + Text(e.GetMaintenance())
	}
	return text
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

// Extent says how many paths an event moved, and at how many vantage points.
func Extent(t *api.Tally) string {
	return Count(t.GetReported(), "path") + " at " + Count(t.GetVantagePoints(), "vantage point")
}

// Evidence says how much of a count rests on probes.
func Evidence(t *api.Tally) string {
	return fmt.Sprintf("%s of %s verified by a probe, %s inferred; %s",
		Number(t.GetStates()["changed"]), Count(t.GetReported(), "path"), Number(t.GetStates()["inferred_changed"]), notFound(t))
}

// notFound says how many more paths there may be. Only an audit can tell.
func notFound(t *api.Tally) string {
	a := t.GetAudit()
	if a == nil && t.GetCompleteness() > 0 { // a round from before audits
		return "an estimated " + Number(t.GetMissing()) + " more not found yet"
	}
	if a == nil {
		return "cannot tell how many more moved"
	}
	text := fmt.Sprintf("at most %s more among %s", Number(a.GetMissingAtMost()-a.GetUnrouted()), Count(a.GetCandidates(), "other candidate"))
	if a.GetUnrouted() == 0 && t.GetMissing() > 0 {
		text += ", of which about " + Number(t.GetMissing()) + " are expected"
	}
	if a.GetUnrouted() > 0 {
		text += ", and nothing is known of " + Count(a.GetUnrouted(), "path") + " that had no route"
	}
	return text
}

// complete says what share of its paths an event vouches for having found. It never rounds up.
func complete(t *api.Tally) string {
	if t.GetAudit() == nil {
		return notFound(t)
	}
	return fmt.Sprintf("%.4g%% or more: %s", math.Floor(1000*t.GetCompleteness())/10, notFound(t))
}

// Standing says where an event stands, in one line.
func Standing(e *api.Event) string {
	if e.GetMergedInto() != 0 {
		return fmt.Sprintf("event %d %s", e.GetId(), stage(e))
	}
	return fmt.Sprintf("event %d %s: %s; %s verified", e.GetId(), status(e), Headline(e), verified(e.GetTally()))
}

// Gist changes whenever Standing does, but for the share verified, which counts only as it reaches a half and the whole.
func Gist(e *api.Event) string {
	t := e.GetTally()
	return fmt.Sprint(status(e), Headline(e), 2*uint64(t.GetStates()["changed"])/uint64(max(t.GetReported(), 1)))
}

// Event writes all that is known of one event. Its first lines are fit for a ticket.
func Event(w io.Writer, r *api.GetEventResponse) {
	e, tally := r.GetEvent(), r.GetEvent().GetTally()
	if r.GetMergedFrom() != 0 {
		fmt.Fprintf(w, "Event %d was merged into event %d.\n\n", r.GetMergedFrom(), e.GetId())
	}
	fmt.Fprintf(w, "Event %d: %s.\n\n", e.GetId(), Headline(e))
	t := newTable(w)
	t.row("Status", status(e))
	t.row("Began", When(e.GetBeganAt())+" ("+ago(e.GetBeganAt(), r.GetAsOf())+")")
	if e.GetClosedAt() != nil {
		t.row("Closed", When(e.GetClosedAt()))
	}
	if r.GetRecovery() != nil {
		t.row("All back", Back(r.GetRecovery(), tally))
	}
	heading := "Rounds"
	for _, round := range Rounds(e, len(e.GetRounds())) {
		t.row(heading, round)
		heading = ""
	}
	x := e.GetEffect()
	if x.GetRttBeforeMs() > 0 {
		t.row("Round trip", RoundTrip(x))
	}
	t.row("Suspects", Suspects(e))
	if why := Candidates(e); why != "" {
		t.row("Why", why)
	}
	if c := e.GetCause(); len(c.GetUnheard()) > 0 {
		t.row("Replies stop", "after "+c.GetLastHeard()+": the fault is on the way on to "+c.GetUnheard()[0]+", or on the way back from there")
	}
	for i, m := range e.GetRouterMessages() {
		t.row(either(i == 0, "Routers said", ""), RouterMessage(m))
	}
	t.row("Extent", fmt.Sprintf("%s, %s of them verified", Extent(tally), verified(tally)))
	if x.GetSampled() > 0 {
		t.row("New routes", estimate(x.GetMeasured(), x.GetSampled(), x.GetPaths())+" of "+Number(x.GetPaths())+" measured by a trace")
	}
	t.row("Complete", complete(tally))
	if a := tally.GetAudit(); a != nil {
		t.row("", fmt.Sprintf("of %s drawn at random, %s had moved. Candidates crossed a hop that was left, or lead to a moved origin", Number(a.GetSampled()), Number(a.GetMoved())))
		t.row("", "each path is one flow: its destination's other flows may take other equal-cost branches, and are not counted")
	}
	if n := tally.GetShardsBehind(); n > 0 {
		t.row("", "not counted in full: the paths of "+Count(n, "shard"))
	}
	if n := tally.GetShardsLost(); n > 0 {
		t.row("", "may lack paths: data was lost in "+Count(n, "shard"))
	}
	if c := r.GetExample(); c != nil {
		t.row("First seen", c.GetVantagePoint()+" to "+c.GetDestination()+", "+difference(c))
	}
	t.Flush()
	shares(w, "LABEL", r.GetTopLabels(), r.GetLeftOut().GetLabels())
	shares(w, "ORIGIN", r.GetTopOrigins(), r.GetLeftOut().GetOrigins())
	shares(w, "VANTAGE POINT", r.GetTopVantagePoints(), r.GetLeftOut().GetVantagePoints())
	fmt.Fprintln(w)
	States(w, tally.GetStates(), tally.GetTotal())
	if r.GetWatched().GetPaths() > 0 {
		fmt.Fprintln(w)
		Watched(w, r.GetWatched())
	}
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

func shares(w io.Writer, heading string, top []*api.Share, more uint32) {
	if len(top) == 0 {
		return
	}
	fmt.Fprintln(w)
	columns := 2
	if slices.ContainsFunc(top, func(s *api.Share) bool { return s.GetWeight() != float64(s.GetPaths()) }) {
		columns++
	}
	t := newTable(w, []any{heading, "PATHS", "WEIGHT"}[:columns]...)
	for _, s := range top {
		t.row([]any{s.GetName(), Number(s.GetPaths()), strconv.FormatFloat(s.GetWeight(), 'f', -1, 32)}[:columns]...)
	}
	t.Flush()
	leftOut(w, more)
}

func leftOut(w io.Writer, rows uint32) {
	if rows > 0 {
		fmt.Fprintf(w, "Rows left out: %s. Use --top.\n", Number(rows))
	}
}
