package alert

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

// Message returns the alert as clients and webhooks see it.
func (a *Alert) Message() *api.Alert {
	return &api.Alert{
		Id: a.ID, Rules: a.Rules, OpenedAt: wire.Stamp(a.Opened), ClosedAt: wire.Stamp(a.Closed), Occurrences: max(a.Round, 1),
		Summary: a.summary(), Details: a.details(), Description: a.Description.Is, ForeignRoutes: a.Foreign.message(),
	}
}

func (a *Alert) summary() string {
	d := a.Description.Is
	e := d.GetEvent()
	head, lasted := fmt.Sprint("Event ", a.ID), Lasted(e, max(wire.Time(d.GetAsOf()), a.Closed))
	if a.ID > uint64(a.Opened)/10 { // it opened before its event was found
		head = fmt.Sprint("Event ", a.Event)
	}
	name := head
	switch {
	case a.Foreign != nil:
		return a.Foreign.summary(a.Closed != 0)
	case len(a.Unheard) > 0:
		return a.unheardSummary()
	case a.Event == 0:
		return a.outageSummary()
	case a.Reopened:
		return head + " has cut paths off again, so its alert opens anew"
	case e.GetMergedInto() != 0:
		return fmt.Sprintf("%s is part of event %d, whose alert goes on", head, e.GetMergedInto())
	case lasted && a.Mended, !lasted && a.relieved():
		head += " no longer leaves enough paths unreachable for an alert. In all"
	case show.Unfollowed(e):
		head += " can no longer be followed. " + show.WhyUnfollowed + ". In all"
	case show.GivenUp(e):
		head += " has no paths left to show whether it is over. In all"
	case e.GetStatus() == api.EventStatus_EVENT_STATUS_SETTLED:
		head += fmt.Sprintf(" has lasted %.0f minutes, and its routes now count as normal", event.SettleAfter.Minutes())
	case lasted:
		head += fmt.Sprintf(" has lasted %.0f minutes, and goes on", event.SettleAfter.Minutes())
	case e.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE && e.GetRound() == a.Round:
		head += " was undone after " + e.GetClosedAt().AsTime().Sub(e.GetBeganAt().AsTime()).Round(time.Second).String() + show.Unmended(e)
	}
	if a.Round > 1 {
		head += fmt.Sprintf(" (it has happened %d times)", a.Round)
	}
	happened := show.Happened(withEffect(d))
	if n := e.GetTally().GetShardsLost(); n > 0 {
		happened += "; paths that were lost with the data of " + show.Count(n, "shard") + " are not counted"
	}
	switch t := a.cutOff(); {
	case a.Closed != 0:
	case t.Recovering != "":
		return fmt.Sprintf("%s is recovering: %s. In all: %s", name, t.Recovering, happened)
	case a.CutOff > 0:
		head = fmt.Sprintf("%s has left %s unreachable, or not seen to be back. In all", name, show.Count(a.CutOff, "path"))
	case t.Measured+t.Inferred > 0:
		happened += ". Cut off now: " + t.text()
	}
	if len(a.Parts) > 0 {
		happened += ". Also part of this outage: " + a.partsText()
	}
	return head + ": " + happened
}

// outageSummary is for an alert that has no event.
func (a *Alert) outageSummary() string {
	happened := show.Happened(a.Description.Is.GetEvent())
	switch {
	case a.Reopened:
		return "An outage has cut paths off again, so its alert opens anew"
	case a.Closed != 0:
		return "An outage no longer leaves enough paths unreachable for an alert. When last counted: " + happened
	}
	return "Outage: " + happened
}

func (t Tally) text() string {
	if t.Inferred == 0 {
		return show.Number(t.Measured) + " measured"
	}
	return fmt.Sprintf("%s measured, %s more inferred", show.Number(t.Measured), show.Number(t.Inferred))
}

func (a *Alert) partsText() string {
	const named = 5
	text := "event " + strings.ReplaceAll(strings.Trim(fmt.Sprint(a.Parts[:min(len(a.Parts), named)]), "[]"), " ", ", event ")
	if len(a.Parts) > named {
		text += fmt.Sprintf(" and %d more", len(a.Parts)-named)
	}
	return text
}

// withEffect gives an effect to the event of an alert that was stored in format 1.
func withEffect(d *api.Description) *api.Event {
	e := proto.CloneOf(cmp.Or(d.GetEvent(), &api.Event{}))
	e.Effect = cmp.Or(e.GetEffect(), digest.Effect(e.GetRound(), d.GetAll(), d.GetSampled()))
	return e
}

func (a *Alert) details() string {
	const roundsTold = 5
	if len(a.Unheard) > 0 {
		return a.unheardDetails()
	} else if a.Foreign != nil {
		return a.Foreign.details()
	}
	d := a.Description.Is
	e, tally := d.GetEvent(), d.GetEvent().GetTally()
	lines := []string{"Status: " + show.Course(e)}
	if a.Event == 0 && a.Closed != 0 {
		lines[0] = "Status: over, having begun at " + show.When(e.GetBeganAt())
	}
	for _, rule := range a.Rules {
		if a.firesForOutage(rule) && a.Closed == 0 {
			lines = append(lines, fmt.Sprintf("Cut off now under %s: %s", show.Text(rule), a.Postings[rule].Tally.text()))
		}
	}
	if ended := a.endedRules(); len(ended) > 0 && a.Closed == 0 {
		lines = append(lines, "Too few paths are still unreachable for: "+strings.Join(ended, ", "))
	}
	if d.GetRecovery() != nil {
		lines = append(lines, "All back: "+show.Back(d.GetRecovery(), tally))
	}
	if e.GetMaintenance() != "" {
		lines = append(lines, "Began during maintenance: "+show.Text(e.GetMaintenance()))
	}
	lines = appendTop(lines, "Labels", d.GetLabels())
	lines = appendTop(lines, "Origins", d.GetOrigins())
	lines = appendTop(lines, fmt.Sprintf("Vantage points (%d)", tally.GetVantagePoints()), d.GetVantagePoints())
	if a.Event == 0 {
		return strings.Join(append(lines, "No event has these paths. `changewatch paths --unreachable` lists them."), "\n")
	}
	if all := d.GetAll(); all.GetTimed() > 0 {
		lines = append(lines, "Round trip: "+show.RoundTrip(all))
	}
	lines = append(lines, "Suspects: "+show.Suspects(e), "Evidence: "+show.Evidence(tally))
	for _, m := range e.GetRouterMessages() {
		lines = append(lines, "Router said: "+show.RouterMessage(m))
	}
	if n := tally.GetShardsBehind(); n > 0 {
		lines = append(lines, "Not counted in full: the paths of "+show.Count(n, "shard"))
	}
	return strings.Join(append(lines, show.Rounds(e, roundsTold)...), "\n")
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
