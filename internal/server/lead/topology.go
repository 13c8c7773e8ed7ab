package lead

import (
	"slices"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// The events of the IGP's topology share the others' IDs, log and ledgers. No pool or planner sees them.

func ofTopology(e *event.Event) bool { return e.Loss != nil }

// divide does not modify the events.
func divide(events []*event.Event) (probed, topology []*event.Event) {
	if !slices.ContainsFunc(events, ofTopology) {
		return events, nil
	}
	return slices.DeleteFunc(slices.Clone(events), ofTopology), slices.DeleteFunc(slices.Clone(events), func(e *event.Event) bool { return !ofTopology(e) })
}

// Submit replaces the docket that waits for Rule.
func (p *Pool) Submit(d *igp.Docket) { p.docket.Store(d) }

// Rule adds to an entry what the docket that waits, if any, says of events. The catalog must be held still, with all the pool's entries applied.
func (p *Pool) Rule(cat *catalog.State, now route.Time, e *catalog.Entry) {
	own, ok := p.pool.(ownPool)
	if d := p.docket.Swap(nil); ok && d != nil {
		_, recent := divide(resumable(cat, now))
		p.with(func() { e.Events = append(e.Events, d.Decide(now, recent, own.NextID)...) })
	}
}
