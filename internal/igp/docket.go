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
	// Openings have yet to get their IDs.
	Openings []event.Event
}

// Suspects returns the ends of its cause that have addresses.
func (l *Loss) Suspects() []route.Addr {
	return slices.DeleteFunc(slices.Clone(l.Cause.Ends), func(end route.Addr) bool { return !end.Answers() })
}

// Opening returns the event of a loss that has moved the paths of some steps.
func (l *Loss) Opening(unseen route.Crossings, steps Steps) event.Event {
	e := event.Event{Round: 1, FirstSeen: l.At, Began: l.At, Cause: l.Cause, Loss: &event.Loss{Links: l.Links, Crossings: unseen}}
	e.Suspects = l.Suspects()
	for _, c := range unseen {
		e.Paths += steps[c.Step]
	}
	return e
}

// Decide returns the events that open or close. It is given those of the topology that are live or may happen again.
func (d *Docket) Decide(now route.Time, recent []*event.Event, nextID func() event.ID) (changed []*event.Event) {
	for _, e := range recent {
		if e.Status.Live() {
			if status := d.statusOf(e, now); !status.Live() {
				over := *e
				over.Status, over.Closed = status, now
				over.RepairUnseen = status == event.Settled && now.Sub(e.Began) < event.HomeKeptFor
				changed = append(changed, &over)
			}
		}
	}
	for _, next := range d.Openings {
		if slices.ContainsFunc(recent, func(e *event.Event) bool { return (e.Closed == 0 || e.Began >= next.Began) && sharesLink(e, &next) }) {
			continue
		}
		next.Status, next.Opened = event.Open, now
		// A shard that has missed a round lists its paths by the latest one's steps, so those must be the same.
		i := slices.IndexFunc(recent, func(e *event.Event) bool {
			return e.Status == event.Undone && now.Sub(e.Closed) < event.SettleAfter-time.Minute &&
				slices.Equal(e.Loss.Links, next.Loss.Links) && slices.Equal(e.Loss.Crossings, next.Loss.Crossings)
		})
		if i < 0 {
			next.ID = nextID()
		} else {
			last, _ := recent[i].RoundOf(recent[i].Round)
			next.ID, next.Round, next.FirstSeen = recent[i].ID, recent[i].Round+1, recent[i].FirstSeen
			next.Rounds = append(slices.Clone(recent[i].Rounds), last)
		}
		changed = append(changed, &next)
	}
	return changed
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
