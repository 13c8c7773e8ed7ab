package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Learn takes in events that have changed in the catalog.
func (p *Planner) Learn(now route.Time, events []*event.Event) {
	p.refresh(now)
	if events = latestRounds(events); !p.recalled {
		p.recalled = true
		p.books.BeginRecall()
		defer p.books.EndRecall()
	}
	// An event must be open before another is merged into it, and must have that one's paths before it closes.
	for _, e := range events {
		p.endEarlierRounds(now, e)
		if e.Status.Live() && p.find(e.ID) == nil {
			p.open(e)
		}
	}
	for _, e := range events {
		if e.Status == event.Merged {
			p.merge(now, e, events)
		}
	}
	// Likewise it must have the paths that a split gives it before the other closes.
	for _, e := range events {
		if d := p.find(e.ID); d != nil {
			d.update(e)
		}
	}
	for _, e := range events {
		switch d := p.find(e.ID); {
		case e.Status.Live():
		case d != nil:
			p.end(now, d, e.Status)
		case e.Status == event.Undone || e.Status == event.Settled:
			p.catchUp(now, e)
		}
	}
	p.readEarly(now)
}

// catchUp takes in a round that ended before this planner had any work on it. If the shard has not closed it either,
// the paths of its leads still need their states. If it has, the paths on its detours are still to come back.
func (p *Planner) catchUp(now route.Time, e *event.Event) {
	owed := p.owes(e)
	if !owed && (e.Status != event.Undone || e.Closed > p.term.Start || now.Sub(e.Closed) > term.Remembered && !p.books.HasStranded(e.ID)) {
		return
	}
	d := p.open(e)
	if d.update(e); owed {
		p.end(now, d, e.Status)
	} else {
		p.shelve(now, d, e.Status)
	}
}

// merge hands an event's work and paths to the one that it has become part of.
func (p *Planner) merge(now route.Time, e *event.Event, batch []*event.Event) {
	id, round := e.Into, 0
	for range batch {
		if i := slices.IndexFunc(batch, func(o *event.Event) bool { return o.ID == id }); i >= 0 && batch[i].Status == event.Merged {
			id = batch[i].Into
		} else if i >= 0 {
			round = batch[i].Round
		}
	}
	from, into := p.find(e.ID), p.find(id)
	if into != nil {
		round = into.Round
	}
	if from != nil && into != nil {
		from.Publish(now, true)
		into.absorb(from)
	}
	u := shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began, Close: event.Merged, Into: id, IntoRound: round, Unshown: e.Opened == 0}
	if from != nil {
		p.retire(from)
		p.term.Decisions.Events = append(p.term.Decisions.Events, u)
	} else {
		p.closeLedger(u)
	}
}

// closeLedger closes the ledger of an event that was merged before this planner had any work on it.
func (p *Planner) closeLedger(u shard.EventUpdate) {
	if l := p.term.State.Event(u.ID); l != nil && !l.Closed {
		u.Round = l.Round
		p.term.Decisions.Events = append(p.term.Decisions.Events, u)
	}
}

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
	if was := p.find(e.ID); was != nil {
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
		if missed := scene.EarlierRound(e, number); p.owes(missed) {
			p.catchUp(now, missed)
		}
	}
}

// owes reports whether the shard has yet to close its account of a round that has ended.
// It begins none for a round from before a loss, since the account that was lost may have said otherwise.
func (p *Planner) owes(e *event.Event) bool {
	l := p.term.State.Event(e.ID)
	return p.term.State.Owes(e) && (e.Closed >= p.cfg.Lost || l != nil && l.Round == e.Round)
}
