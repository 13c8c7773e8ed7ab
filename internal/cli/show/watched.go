package show

import (
	"fmt"
	"io"
	"math"
	"strings"

	"changewatch.dev/changewatch/api"
)

var gapReasons = map[api.GapReason]string{
	api.GapReason_GAP_REASON_BEFORE_HISTORY: "before the history begins",
	api.GapReason_GAP_REASON_UNRECORDED:     "not recorded by an earlier release",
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
	case share == 1:
		fmt.Fprintf(w, "Watched for all of %s.\n", period)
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
}
