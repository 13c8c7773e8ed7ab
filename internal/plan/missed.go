package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// latestRounds drops the versions of events that a later round has overtaken within one batch.
func latestRounds(events []*event.Event) []*event.Event {
	latest := map[event.ID]int{}
	for _, e := range events {
		latest[e.ID] = max(latest[e.ID], e.Round)
	}
	return slices.DeleteFunc(slices.Clone(events), func(e *event.Event) bool { return e.Round < latest[e.ID] })
}

// endEarlierRounds ends an event's rounds before its latest: the one in hand, and those that the shard has missed.
func (p *Planner) endEarlierRounds(now route.Time, e *event.Event) {
	first := e.Round - len(e.Rounds)
	if was := p.dossier(e.ID); was != nil {
		if was.Round >= e.Round {
			return
		}
		ended := *was.Event
		if r, known := e.RoundOf(was.Round); known && len(r.Leads) > len(ended.Leads) {
			ended.Leads = r.Leads
		}
		ended.Status, ended.Closed, was.Event, first = event.Undone, now, &ended, max(first, was.Round+1)
		p.end(now, was, event.Undone)
	}
	for number := first; number < e.Round; number++ {
		if missed := earlierRound(e, number); p.owes(missed) {
			p.catchUp(now, missed)
		}
	}
}

// earlierRound returns an event as it was when a round was undone. An old round's leads are not kept, and the next stand in.
func earlierRound(e *event.Event, number int) *event.Event {
	r, _ := e.RoundOf(number)
	for later := number + 1; len(r.Leads) == 0 && later <= e.Round; later++ {
		next, _ := e.RoundOf(later)
		r.Leads = next.Leads
	}
	return &event.Event{
		ID: e.ID, Round: number, Status: event.Undone, Revised: e.Revised, Example: e.Example, Origin: e.Origin, Background: e.Background,
		FirstSeen: e.FirstSeen, Began: r.Began, Opened: r.Opened, Closed: r.Closed, Leads: r.Leads,
	}
}

// owes reports whether the shard has yet to close its account of a round that has ended.
// It begins none for a round from before a loss, since the account that was lost may have said otherwise.
func (p *Planner) owes(e *event.Event) bool {
	l := p.state.Event(e.ID)
	return p.state.Owes(e) && (e.Closed >= p.cfg.Lost || l != nil && l.Round == e.Round)
}
