package query

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Counter makes one shard's pushes during one term as its leader.
type Counter struct {
	Shard int
	Term  uint64

	number uint64
	// taken is set while the catalog's leader is known to have the last push. That was made at these versions of
	// the events and of the shard, and had the shard behind with these events.
	taken           bool
	events, ledgers uint64
	behind          map[event.ID]bool
}

// Taken says that the catalog's leader took the last push. Without that, the next is whole.
func (c *Counter) Taken() { c.taken = true }

// Next returns the next push. The replica of the shard must have been up to date at asOf.
func (c *Counter) Next(store Store, asOf route.Time) (*lead.Push, error) {
	c.number++
	p := &lead.Push{Shard: c.Shard, Term: c.Term, Number: c.number, Whole: !c.taken}
	var events []*event.Event
	c.taken = false
	err := store.Shard(c.Shard, func(s *shard.State) error {
		p.AsOf, p.KeptFrom = max(asOf, s.Now()), s.KeptFrom()
		store.Catalog(func(cat *catalog.State) { events = c.stirred(s, cat.Events(), p.Whole) })
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.behind = map[event.ID]bool{}
	for some := range slices.Chunk(events, talliesAtOnce) {
		if err := store.Shard(c.Shard, func(s *shard.State) error { return c.count(s, some, p) }); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// stirred returns the events whose counts at this shard may differ from what was last pushed.
func (c *Counter) stirred(s *shard.State, book *event.Book, whole bool) []*event.Event {
	changed := c.behind
	for _, l := range s.Events() {
		if !whole && l.Version > c.ledgers {
			changed[l.ID] = true
		}
	}
	events := book.Pick(func(e *event.Event) bool { return !e.Counted() && (whole || e.Revised > c.events || changed[e.ID]) })
	c.events, c.ledgers = book.Version(), s.Version()
	return events
}

func (c *Counter) count(s *shard.State, events []*event.Event, p *lead.Push) error {
	for _, e := range events {
		sum, err := wholeTally(s, roundOf(e))
		if err != nil {
			return err
		}
		if end, err := lead.EndingOf(s, e); err != nil {
			return err
		} else if end != nil {
			p.Endings = append(p.Endings, *end)
		}
		if p.Totals = append(p.Totals, event.TotalOf(e, sum)); sum.Behind > 0 {
			c.behind[e.ID] = true
		}
	}
	return nil
}
