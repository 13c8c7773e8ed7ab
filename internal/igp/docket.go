package igp

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Docket is what the topology says of events. They are all the state that there is, so a new leader only needs another docket.
type Docket struct {
	// Map is nil if there is no topology, or it has long been stale.
	Map *Map
	// Mixed says that a shard's leader may not know an event's Revisions.
	Mixed bool
	// openings have all that each loss has moved, whether or not an event has it already. Those that are awaited are not yet due.
	openings, awaited []event.Event
	steps             Steps
}

// Suspects returns the ends of its cause that have addresses.
func (l *Loss) Suspects() []route.Addr {
	return slices.DeleteFunc(slices.Clone(l.Cause.Ends), func(end route.Addr) bool { return !end.Answers() })
}

// Opening returns the event of a loss that has moved the paths of some steps.
func (l *Loss) Opening(unseen route.Crossings, steps Steps) event.Event {
	e := event.Event{Round: 1, FirstSeen: l.At, Began: l.At, Cause: l.Cause, Loss: &event.Loss{Links: l.Links, Crossings: unseen}}
	e.Suspects, e.Paths = l.Suspects(), steps.taking(unseen)
	return e
}

func (s Steps) taking(crossings route.Crossings) (paths int) {
	for _, c := range crossings {
		paths += s[c.Step]
	}
	return paths
}

// Decide returns the events that open or close. It is given those of the topology that are live or may happen again.
// An event whose links are back ends in the same entry in which another takes over the steps that are still away.
func (d *Docket) Decide(now route.Time, recent []*event.Event, nextID func() event.ID) (changed []*event.Event) {
	recent = slices.Clone(recent)
	for i, e := range recent {
		if !e.Status.Live() {
			continue
		}
		if status := d.statusOf(e, now); status == event.Settled || status == event.Undone && !d.awaitsHeir(e) {
			over := *e
			over.Status, over.Closed = status, now
			over.RepairUnseen = status == event.Settled && now.Sub(e.Began) < event.HomeKeptFor
			changed, recent[i] = append(changed, &over), &over
		}
	}
	for _, next := range d.openings {
		if next.Loss = unheld(&next, recent); len(next.Loss.Crossings) == 0 {
			continue
		}
		next.Status, next.Opened, next.Paths = event.Open, now, d.steps.taking(next.Loss.Crossings)
		if i := slices.IndexFunc(recent, func(e *event.Event) bool { return !slices.Contains(changed, e) && d.repeats(e, &next, now) }); i < 0 {
			next.ID, recent = nextID(), append(recent, &next)
		} else {
			e := recent[i]
			last, _ := e.RoundOf(e.Round)
			next.ID, next.Round, next.FirstSeen, next.Rounds = e.ID, e.Round+1, e.FirstSeen, append(slices.Clone(e.Rounds), last)
			next.Loss.Revisions, recent[i] = revisions(e, next.Loss.Crossings), &next
		}
		changed = append(changed, &next)
	}
	return changed
}

// awaitsHeir reports whether a loss that cannot be judged yet keeps some of an event's steps away.
func (d *Docket) awaitsHeir(e *event.Event) bool {
	return slices.ContainsFunc(d.awaited, func(heir event.Event) bool {
		return slices.ContainsFunc(heir.Loss.Crossings, func(c route.Crossing) bool { return e.Loss.Crossings.Share(c.Step) > 0 })
	})
}

// unheld returns an opening's loss without the steps that an event of the same links has told of.
func unheld(next *event.Event, recent []*event.Event) *event.Loss {
	left := slices.Clone(next.Loss.Crossings)
	for _, e := range recent {
		if (e.Closed == 0 || e.Began >= next.Began) && sharesLink(e, next) {
			left = slices.DeleteFunc(left, func(c route.Crossing) bool {
				held := e.Loss.Crossings.Share(c.Step)
				return held >= 1 || held > 0 && c.Share < 1 || len(e.Loss.Crossings) == mostCrossings
			})
		}
	}
	return &event.Loss{Links: next.Loss.Links, Crossings: left}
}

// repeats reports whether an opening is an event's next round.
func (d *Docket) repeats(e, next *event.Event, now route.Time) bool {
	return e.Status == event.Undone && e.Began < next.Began && now.Sub(e.Closed) < event.SettleAfter-time.Minute &&
		(slices.Equal(e.Loss.Links, next.Loss.Links) || e.Cause.Equal(next.Cause) && sharesLink(e, next)) &&
		(!d.Mixed || slices.Equal(e.Loss.Crossings, next.Loss.Crossings))
}

func sharesLink(a, b *event.Event) bool {
	return slices.ContainsFunc(a.Loss.Links, func(name string) bool { return slices.Contains(b.Loss.Links, name) })
}

// statusOf keeps an event open while the links that left as it began are gone, or gone again. It settles if the topology has ceased to know them.
func (d *Docket) statusOf(e *event.Event, now route.Time) event.Status {
	its := func(l Link) bool { return slices.Contains(e.Loss.Links, l.name()) }
	switch {
	case d.Map == nil || now.Sub(e.Began) >= event.HomeKeptFor:
		return event.Settled
	case slices.ContainsFunc(d.Map.Gone, func(gone Departure) bool { return its(gone.Link) && gone.At.Sub(e.Began) < together }):
		return event.Open
	case slices.ContainsFunc(d.Map.Links, its):
		return event.Undone
	case slices.ContainsFunc(d.Map.Gone, func(gone Departure) bool { return its(gone.Link) }): // they came and went between two dockets
		return event.Open
	}
	return event.Settled
}
