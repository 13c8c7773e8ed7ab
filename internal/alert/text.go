package alert

import (
	"fmt"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/show"
	"changewatch.dev/changewatch/internal/wire"
)

// Message returns the alert as clients and webhooks see it.
func (a *Alert) Message() *api.Alert {
	return &api.Alert{
		Id: a.ID, Rules: a.Rules, OpenedAt: wire.Stamp(a.Opened), ClosedAt: wire.Stamp(a.Closed), Occurrences: max(a.Round, 1),
		Summary: a.summary(), Details: a.details(), Description: a.Description.Is,
	}
}

func (a *Alert) summary() string {
	d := a.Description.Is
	e := d.GetEvent()
	head := fmt.Sprint("Event ", a.ID)
	switch {
	case e.GetMergedInto() != 0:
		return fmt.Sprintf("%s is part of event %d, whose alert goes on", head, e.GetMergedInto())
	case e.GetStatus() == api.EventStatus_EVENT_STATUS_SETTLED:
		head += fmt.Sprintf(" has lasted %.0f minutes, and its routes now count as normal", event.SettleAfter.Minutes())
	case e.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE && e.GetRound() == a.Round:
		head += " was undone after " + e.GetClosedAt().AsTime().Sub(e.GetBeganAt().AsTime()).Round(time.Second).String()
	}
	if a.Round > 1 {
		head += fmt.Sprintf(" (it has happened %d times)", a.Round)
	}
	return head + ": " + harm(d) + place(e)
}

func harm(d *api.Description) string {
	all := d.GetAll()
	if all.GetUnreachable() == 0 {
		return show.Count(all.GetPaths(), "path") + " rerouted"
	}
	if all.GetUnreachable() == all.GetPaths() {
		return show.Count(all.GetPaths(), "path") + " unreachable"
	}
	about := ""
	if d.GetSampled() < all.GetPaths() {
		about = "about "
	}
	return fmt.Sprintf("%s moved, %s%s of them unreachable", show.Count(all.GetPaths(), "path"), about, show.Number(all.GetUnreachable()))
}

func place(e *api.Event) string {
	if len(e.GetSuspects()) == 0 {
		return ""
	}
	return ", near " + show.Suspects(e, 1)
}

func (a *Alert) details() string {
	d := a.Description.Is
	e, tally := d.GetEvent(), d.GetEvent().GetTally()
	lines := []string{
		"Began: " + show.When(e.GetBeganAt()),
		"Suspects: " + show.Suspects(e, len(e.GetSuspects())),
		fmt.Sprintf("Evidence: %s of %s verified by a probe, %s inferred; an estimated %s more not found yet",
			show.Number(tally.GetStates()["changed"]), show.Count(tally.GetReported(), "path"),
			show.Number(tally.GetStates()["inferred_changed"]), show.Number(tally.GetMissing())),
	}
	if all := d.GetAll(); all.GetTimed() > 0 {
		lines = append(lines, fmt.Sprintf("Round trip: %.1f ms before, %.1f ms after (medians of %s)",
			all.GetRttBeforeMs(), all.GetRttAfterMs(), show.Count(all.GetTimed(), "path")))
	}
	lines = appendTop(lines, "Origins", d.GetOrigins())
	lines = appendTop(lines, "Labels", d.GetLabels())
	lines = appendTop(lines, fmt.Sprintf("Vantage points (%d)", tally.GetVantagePoints()), d.GetVantagePoints())
	return strings.Join(lines, "\n")
}

func appendTop(lines []string, heading string, impacts []*api.Impact) []string {
	if len(impacts) == 0 {
		return lines
	}
	parts := make([]string, len(impacts))
	for i, impact := range impacts {
		parts[i] = fmt.Sprintf("%s (%s)", show.Text(impact.GetName()), show.Number(impact.GetPaths()))
	}
	return append(lines, heading+": "+strings.Join(parts, ", "))
}

// Summary says in a line how a window ended.
func (w *Window) Summary() string {
	plan := w.Plan.Is
	head := fmt.Sprintf("Maintenance %q has ended after %s: ", plan.GetName(), show.Count(len(plan.GetEventIds()), "event"))
	if n := plan.GetAftermath().GetPaths(); n > 0 {
		return head + show.Count(n, "path") + " did not come back"
	}
	return head + "every path is back"
}
