package show

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
)

var gapReasons = map[api.GapReason]string{
	api.GapReason_GAP_REASON_BEFORE_HISTORY: "before the history begins",
	api.GapReason_GAP_REASON_UNRECORDED:     "not recorded, or lost in a salvage",
	api.GapReason_GAP_REASON_PAUSED:         "paused",
	api.GapReason_GAP_REASON_OFFLINE:        "offline",
	api.GapReason_GAP_REASON_BLIND:          "unable to measure",
	api.GapReason_GAP_REASON_IDLE:           "sending no probes",
	api.GapReason_GAP_REASON_UNDISCOVERED:   "undiscovered",
	api.GapReason_GAP_REASON_EXCLUDED:       "excluded",
	api.GapReason_GAP_REASON_REMOVED:        "removed",
	api.GapReason_GAP_REASON_CUT_OFF:        "cut off",
}

// Watched writes how much of an answer's span of time was watched, and the gaps. It writes nothing if there are no paths to speak of.
func Watched(w io.Writer, x *api.Watched) {
	if x.GetStandIn() != "" && x.GetPaths() > 0 {
		fmt.Fprintf(w, "%s, which is probed for the listed prefix, stands in for addresses that are not probed themselves.\n", x.GetStandIn())
	}
	length := x.GetUntil().AsTime().Sub(x.GetSince().AsTime())
	period := fmt.Sprintf("the %s from %s", span(length), When(x.GetSince()))
	switch share := x.GetShare(); {
	case x.GetPaths() == 0:
		return
	case length == 0:
		fmt.Fprintln(w, "Not watched: that time is before any probing, or still to come.")
	case share == 1 && allChecked(x):
		fmt.Fprintf(w, "Watched for all of %s.\n", period)
	case share == 1:
		fmt.Fprintf(w, "Probing ran without a break for %s.\n", period)
	case share == 0:
		fmt.Fprintf(w, "Not known to be watched for any of %s, so changes may have gone unseen:\n", period)
	default:
		fmt.Fprintf(w, "Watched for %.1f%% of %s. Changes may have gone unseen in these gaps:\n", math.Floor(1000*share)/10, period)
	}
	t := newTable(w)
	for _, g := range x.GetGaps() {
		names := strings.Join(g.GetNames(), ", ")
		if more := int(g.GetVantagePoints()) - len(g.GetNames()); more > 0 {
			names += fmt.Sprintf(" and %d more", more)
		}
		t.row("  "+When(g.GetSince()), either(g.GetInPart(), "parts of ", "")+span(g.GetUntil().AsTime().Sub(g.GetSince().AsTime())),
			gapReasons[g.GetReason()], Count(g.GetPaths(), "path")+" from "+names)
	}
	t.Flush()
	if n := x.GetMoreGaps(); n > 0 {
		fmt.Fprintf(w, "  and %s.\n", Count(n, "smaller gap"))
	}
	if x.GetChecks() != nil && length > 0 {
		checks(w, x)
	}
	for _, e := range x.GetExposures() {
		fmt.Fprintf(w, "Exposed to event %d, from %s%s: %s. It hit another equal-cost branch, which other flows to their destinations take.\n",
			e.GetEventId(), When(e.GetBeganAt()), either(e.GetClosedAt() == nil, " until now", " to "+When(e.GetClosedAt())),
			Count(e.GetPaths(), "path"))
	}
}

func allChecked(x *api.Watched) bool {
	return x.GetChecks().GetSampled() == x.GetPaths() && x.GetChecks().GetDuring() == x.GetPaths()
}

// checks writes which paths were probed themselves, and which cannot show an outage.
func checks(w io.Writer, x *api.Watched) {
	c := x.GetChecks()
	some := func(n uint64, what string) string {
		return either(n == 0, "", either(c.GetSampled() < x.GetPaths(), "about ", "")+Number(n)+what)
	}
	oldest := either(c.GetOldest() == nil, "", " The oldest check is from "+When(c.GetOldest())+".")
	if wait := x.GetUntil().AsTime().Sub(c.GetOldest().AsTime()); c.GetOldest() != nil && wait >= time.Second {
		oldest += " By the end, that path had gone " + span(wait) + " without another."
	}
	if allChecked(x) {
		fmt.Fprintf(w, "Every path was checked in that time (%s).%s\n", Number(x.GetPaths()), oldest)
	} else if c.GetDuring() == x.GetPaths() {
		fmt.Fprintf(w, "All of a sample of %s of its %s were checked in that time.%s\n", Number(c.GetSampled()), Count(x.GetPaths(), "path"), oldest)
	} else {
		fmt.Fprintf(w, "Of %s, %s.%s A change of only a few paths may have gone unseen.\n", Count(x.GetPaths(), "path"), join(", ",
			cmp.Or(some(c.GetDuring(), ""), "none")+" had their last check in that time", some(c.GetAfter(), " after it"),
			some(c.GetBefore(), " before it"), some(c.GetNever(), " none yet")), oldest)
	}
	if n := some(c.GetStopped(), ""); n != "" {
		fmt.Fprintf(w, "Paths that are refused, loop or go dark now: %s.\n", n)
	}
	if n := some(c.GetSilent(), ""); n != "" {
		fmt.Fprintf(w, "Paths whose destinations do not answer: %s. Outages of those cannot be seen. Track an address that answers.\n", n)
	}
	if n := some(c.GetBalanced(), ""); n != "" {
		fmt.Fprintf(w, "Paths that take one of several equal-cost branches: %s. A fault on another branch does not show in them.\n", n)
	}
	if n := some(c.GetHidden(), ""); n != "" {
		fmt.Fprintf(w, "Paths that cross silent routers or a tunnel: %s. A reroute among those routers cannot be seen.\n", n)
	}
}
