package show

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/event"
)

// The words for an event's impact are made here alone, so that the terminal, alerts, the page and reports agree.

// Headline says in a line what an event did, where, to whom, and whether it is over.
func Headline(e *api.Event) string { return Happened(e) + "; " + Course(e) }

// Happened is a headline without its end.
func Happened(e *api.Event) string {
	text := join("; ", join(", ", What(e), Where(e)), Whose(e.GetLocality()))
	if hit := Hit(e); hit != "" {
		text += "; worst hit: " + hit
	}
	return text
}

func join(between string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), between)
}

// What says how many paths were unreachable, slower or rerouted. Where that is not known they have only moved.
func What(e *api.Event) string {
	x := cmp.Or(e.GetEffect(), &api.Effect{Paths: e.GetTally().GetReported()})
	if x.GetRound() != 0 && x.GetRound() != e.GetRound() {
		return fmt.Sprint(harm(x), " in round ", x.GetRound())
	}
	if n := e.GetTally().GetStates()["superseded"]; e.GetFromIgp() && n > 0 {
		return harm(x) + ", and perhaps some of " + Number(n) + " that had other equal-cost ways"
	}
	return harm(x)
}

// harm gives each harm with its count, so that a few dark paths do not hide many slow ones.
func harm(x *api.Effect) string {
	text, slow := Count(x.GetPaths(), "path"), x.GetSlower()
	if slow == nil && x.GetHarm() == api.Harm_HARM_SLOWER { // as in alerts that format 2 stored
		slow = &api.Slowdown{Paths: x.GetPaths(), RttBeforeMs: x.GetRttBeforeMs(), RttAfterMs: x.GetRttAfterMs()}
	}
	switch x.GetHarm() {
	case api.Harm_HARM_UNREACHABLE:
		if x.GetUnreachable() < x.GetPaths() {
			judged := min(x.GetSampled(), x.GetPaths()-x.GetUnknown())
			text = estimate(x.GetUnreachable(), judged, x.GetPaths()) + " of " + text
		}
		text += unreachable(x)
	case api.Harm_HARM_SLOWER, api.Harm_HARM_REROUTED:
		text += " rerouted"
	default:
		text += " moved"
	}
	if n := estimate(x.GetHealed(), x.GetMeasured(), x.GetPaths()); x.GetHealed() > 0 {
		text += " (" + n + either(x.GetUnreachable() > 0, " got through again)", " unreachable earlier)")
	}
	if n := x.GetAlreadyUnreachable(); n > 0 {
		text += " (" + estimate(n, x.GetSampled(), x.GetPaths()) + " cut off before it, elsewhere)"
	}
	if slow == nil {
		return text
	}
	if text += " and "; slow.GetPaths() < x.GetPaths() {
		text += estimate(slow.GetPaths(), x.GetTimed()+x.GetUnreachable(), x.GetPaths()) + " "
	}
	if minutes := slow.GetMinutesApart(); minutes > 0 { // the old route may have slowed since, so the move may have helped
		return text + fmt.Sprintf("taking %.0f ms (%.0f ms when last timed, %s earlier)", slow.GetRttAfterMs(), slow.GetRttBeforeMs(), Count(minutes, "minute"))
	}
	return text + fmt.Sprintf("slower (%.0f ms, up from %.0f)", slow.GetRttAfterMs(), slow.GetRttBeforeMs())
}

// unreachable claims no outage of destinations that never answered, since only routers' replies have ceased.
func unreachable(x *api.Effect) string {
	switch n := x.GetNeverAnswered(); {
	case n >= x.GetUnreachable():
		return " with replies missing (no destination there ever answered, so traffic may still pass)"
	case n > 0:
		return " unreachable (" + estimate(n, x.GetSampled(), x.GetPaths()) + " never answered, and may still get traffic)"
	}
	return " unreachable"
}

// RoundTrip gives an event's round trips, and how many paths they rest on.
func RoundTrip(x interface {
	GetRttBeforeMs() float64
	GetRttAfterMs() float64
	GetTimed() uint32
	GetMinutesApart() uint32
},
) string {
	before := either(x.GetMinutesApart() == 0, "before", "when last timed, "+Count(x.GetMinutesApart(), "minute")+" before")
	return fmt.Sprintf("%.1f ms %s, %.1f ms after (medians of %s)", x.GetRttBeforeMs(), before, x.GetRttAfterMs(), Count(x.GetTimed(), "path"))
}

func estimate(n, sampled, of uint32) string {
	if sampled < of && n > 0 {
		return "about " + Number(n)
	}
	return Number(n)
}

// Hit names who is hit hardest.
func Hit(e *api.Event) string {
	var names []string
	for _, share := range e.GetEffect().GetHit() {
		names = append(names, Text(share.GetName()))
	}
	return strings.Join(names, ", ")
}

// Course says whether an event is over. It does not change as time passes.
func Course(e *api.Event) string {
	var text string
	switch e.GetStatus() {
	case api.EventStatus_EVENT_STATUS_MERGED:
		return fmt.Sprint("part of event ", e.GetMergedInto())
	case api.EventStatus_EVENT_STATUS_UNDONE:
		text = fmt.Sprintf("over after %s, at %s", span(lasted(e)), When(e.GetClosedAt())) + Unmended(e)
	case api.EventStatus_EVENT_STATUS_SETTLED:
		text = "not undone since " + When(e.GetBeganAt()) + ", and now taken as normal"
		if Unfollowed(e) {
			text = "began at " + When(e.GetBeganAt()) + ", and was followed until " + When(e.GetClosedAt()) + ". " + WhyUnfollowed
		} else if GivenUp(e) {
			text = "began at " + When(e.GetBeganAt()) + ", and had no paths of its own left at " + When(e.GetClosedAt())
		}
	default:
		text = "going on since " + When(e.GetBeganAt())
	}
	if e.GetRound() > 1 {
		return fmt.Sprintf("round %d %s", e.GetRound(), text)
	}
	return text
}

// Unmended is what to add to the news of an undo that showed no repair.
func Unmended(e *api.Event) string {
	if !e.GetRepairUnseen() {
		return ""
	}
	return " (no repair was seen at its place, so its own fault may last)"
}

// WhyUnfollowed is what to say of an event that is Unfollowed.
const WhyUnfollowed = "The topology is stale or no longer knows its links, so the fault may last"

// Unfollowed reports whether an event of the IGP's topology ended since that could no longer tell of its links.
func Unfollowed(e *api.Event) bool {
	return e.GetFromIgp() && e.GetStatus() == api.EventStatus_EVENT_STATUS_SETTLED && e.GetRepairUnseen()
}

// GivenUp reports whether an event settled before its time, since its paths were removed, lost or another event's.
func GivenUp(e *api.Event) bool {
	return e.GetStatus() == api.EventStatus_EVENT_STATUS_SETTLED && lasted(e) < event.SettleAfter
}

func lasted(e *api.Event) time.Duration { return e.GetClosedAt().AsTime().Sub(e.GetBeganAt().AsTime()) }

// Back says whether everything came back after an event that moved so many paths.
func Back(r *api.Recovery, t *api.Tally) string {
	paths, lost := t.GetReported(), either(t.GetShardsLost() > 0, "; the rest were lost with a shard's data", "")
	if r.GetAway()+r.GetUnsure()+r.GetPresumed() == 0 && lost == "" {
		if r.GetSampled() < paths {
			return fmt.Sprintf("probably: all of a sample of %s came back", Count(r.GetSampled(), "path"))
		}
		return "yes: every path came back"
	}
	count := func(n uint32, what string) string {
		if n == 0 {
			return ""
		}
		return estimate(n, r.GetSampled(), paths) + " " + what
	}
	verdict := "no"
	switch {
	case r.GetAway() > 0:
	case lost != "":
		verdict = "not known"
	case r.GetUnsure() > 0:
		verdict = "not known yet"
	default:
		verdict = "probably"
	}
	presumed := "presumed back"
	if r.MostAway != nil {
		presumed += fmt.Sprintf(" (at most %.0f%% are away, with 95%% confidence)", math.Ceil(100*r.GetMostAway()))
	}
	return fmt.Sprintf("%s: of %s, %s%s", verdict, Count(paths, "path"), join(", ", count(r.GetBack()-r.GetPresumed(), "came back"),
		count(r.GetPresumed(), presumed), count(r.GetAway(), "on other routes"), count(r.GetUnsure(), "not confirmed either way")), lost)
}

// Rounds gives the start and end of an event's latest few rounds, a line for each. It is empty unless the event flapped.
func Rounds(e *api.Event, most int) (lines []string) {
	rounds := e.GetRounds()
	if e.GetRound() < 2 && len(rounds) < 2 {
		return nil
	}
	if len(rounds) > most {
		lines = append(lines, fmt.Sprintf("%s, from %s", Count(len(rounds)-most, "earlier round"), When(e.GetFirstSeen())))
		rounds = rounds[len(rounds)-most:]
	}
	for _, r := range rounds {
		line := fmt.Sprintf("round %d: since %s", r.GetNumber(), When(r.GetBeganAt()))
		if r.GetClosedAt() != nil {
			line = fmt.Sprintf("round %d: %s to %s (%s)", r.GetNumber(), When(r.GetBeganAt()), When(r.GetClosedAt()),
				span(r.GetClosedAt().AsTime().Sub(r.GetBeganAt().AsTime())))
		}
		if r.GetEffect() != nil {
			line += ", " + harm(r.GetEffect())
		} else if r.Paths != nil {
			line += ", " + Count(r.GetPaths(), "path")
		}
		if side := Side(r.GetLocality()); side != Side(e.GetLocality()) {
			line += ", " + Whose(r.GetLocality())
		}
		lines = append(lines, line)
	}
	return lines
}
