package show

import (
	"fmt"
	"io"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
)

// Crossed names a link in the direction in which probes cross it.
func Crossed(q *api.Quality) string {
	ends := [2]string{"*", "*"}
	for _, end := range q.GetLink().GetEnds() {
		if end.GetAddress() == q.GetHop() && !end.GetRouterOnly() {
			ends[1] = address(end)
		} else {
			ends[0] = address(end)
		}
	}
	return join(" from ", ends[0]+" > "+ends[1], q.GetVantagePoint())
}

// Arising says in a line what arises at a link.
func Arising(q *api.Quality) string {
	var harms []string
	if q.GetDelay() == api.Level_LEVEL_ARISES_HERE {
		harms = append(harms, fmt.Sprintf("%.0f ms of added delay", q.GetAddedMs()))
	}
	at, proviso := either(q.GetLink().GetSure(), " on ", " on or near "), ""
	if q.GetRepliesOnly() {
		harms = append(harms, fmt.Sprintf("%.0f%% of replies missing", q.GetLossPercent()))
		at, proviso = " behind ", " (routers may only be rationing them)"
	} else if q.GetLoss() == api.Level_LEVEL_ARISES_HERE {
		harms = append(harms, fmt.Sprintf("%.0f%% loss", q.GetLossPercent()))
	}
	return join(", ", strings.Join(harms, " and ")+at+q.GetName()+proviso, Whose(q.GetLocality()))
}

// Degraded says in a line how a degradation stands. peak has its worst figures.
func Degraded(d *api.Degradation, peak *api.Quality) string {
	switch {
	case d.GetUnconfirmed():
		return "Not seen lately, and not yet shown to be over: " + Arising(d.GetLatest())
	case d.GetEndedAt() == nil:
		return Arising(d.GetLatest())
	case d.GetWithdrawn():
		return "Withdrawn, since another link accounts for it: up to " + Arising(peak)
	case d.GetSettled():
		return "No longer followed after six hours, and may not be mended: up to " + Arising(peak)
	}
	return "Recovered from up to " + Arising(peak)
}

// Quality writes a ranking or a history of delay and loss.
func Quality(w io.Writer, r *api.GetQualityResponse) {
	for _, d := range r.GetDegradations() {
		fmt.Fprintf(w, "%s\n  Began in the minute from %s, and was last seen in that from %s.\n\n", Text(d.GetSummary()), minute(d.GetBeganAt().AsTime()), minute(d.GetLatest().GetMinute().AsTime()))
	}
	if len(r.GetRows()) == 0 {
		fmt.Fprintf(w, "No figures from %s to %s.\n", minute(r.GetSince().AsTime()), minute(r.GetUntil().AsTime()))
		footer(w, r.GetAsOf())
		return
	}
	t := newTable(w, "MINUTE", "", "ROUND TRIP", "ADDED", "LOSS", "PROBES")
	for _, q := range r.GetRows() {
		t.row(minute(q.GetMinute().AsTime())+either(q.GetPartial(), " (part)", ""), q.GetName(), figure("%.1f ms", q.RttMs, 0),
			figure("%.1f ms", q.AddedMs, q.GetDelay()), figure("%.1f%%", q.LossPercent, q.GetLoss())+either(q.GetRepliesOnly(), ", or rationed", ""), Number(q.GetProbes()))
	}
	t.Flush()
	fmt.Fprintln(w, "\n\"Here\" marks the link at which it arises, and \"raised\" one whose probes met it somewhere. A dash is too little evidence.")
	leftOut(w, r.GetMoreRows())
	if r.GetPartialMinutes() > 0 {
		fmt.Fprintln(w, "A minute marked (part) lacks some probes, since a shard changed its leader or did not answer.")
	}
	if n := r.GetEmptyMinutes(); n > 0 {
		fmt.Fprintf(w, "Minutes with no figures, from %s on: %s.\n", minute(r.GetSince().AsTime()), Number(n))
	}
	footer(w, r.GetAsOf())
}

func minute(t time.Time) string { return t.Format("2006-01-02T15:04") }

func figure(format string, value *float32, level api.Level) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value) + map[api.Level]string{api.Level_LEVEL_RAISED: " raised", api.Level_LEVEL_ARISES_HERE: " here"}[level]
}
