package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// salvaged returns a restored cluster whose catalog has some events, and whose shard has had some updates.
func salvaged(t *testing.T, events []*event.Event, updates ...shard.EventUpdate) *cluster {
	c := newCluster(t)
	c.catalog.Do(&catalog.Entry{Now: start, Events: events})
	c.catalog.Do(&catalog.Entry{Now: start, Restore: 7})
	c.state.Do(&shard.Entry{Decisions: &shard.Decisions{Events: updates}}, c.rows)
	cfg := c.leader.cfg
	cfg.Restore = 7
	c.leader, _ = New(cfg, c.state, c.catalog, c.now())
	return c
}

func firstRound(id event.ID, status event.Status) *event.Event {
	e := &event.Event{ID: id, Round: 1, Status: status, FirstSeen: start, Began: start, Opened: start}
	if !status.Live() {
		e.Closed = start
	}
	return e
}

func TestASalvagedShardClosesTheRoundsThatItsCatalogLacks(t *testing.T) {
	c := salvaged(t, []*event.Event{firstRound(1, event.Open), firstRound(2, event.Undone)},
		shard.EventUpdate{ID: 1, Round: 1}, shard.EventUpdate{ID: 2, Round: 2}, shard.EventUpdate{ID: 3, Round: 1})
	newCaller(1, "a").orders(c)
	for id, closed := range map[event.ID]bool{1: false, 2: true, 3: true} {
		if c.state.Event(id).Closed != closed {
			t.Errorf("the ledger of event %d: closed should be %v", id, closed)
		}
	}
}

func TestASalvagedCatalogUsesNoRoundThatAShardHasClosed(t *testing.T) {
	c := salvaged(t, []*event.Event{firstRound(1, event.Open), firstRound(2, event.Open), firstRound(3, event.Undone)},
		shard.EventUpdate{ID: 1, Round: 1}, shard.EventUpdate{ID: 2, Round: 1, Close: event.Undone})
	a, push := NewAdder(1), &Push{Term: 1, Number: 1, Whole: true}
	for _, e := range c.catalog.Events().All() {
		if end, err := EndingOf(c.state, e); err != nil {
			t.Fatal(err)
		} else if end != nil {
			push.Endings = append(push.Endings, *end)
		}
	}
	a.Take(push)
	c.catalog.Do(&catalog.Entry{Now: start, Events: a.Outrun(c.catalog)})
	if e := c.catalog.Events().Get(2); e.Status != event.Undone || e.Closed != start {
		t.Errorf("the event that the shard had closed is %+v", e)
	}
	if taken := resumable(c.catalog, start); len(taken) != 1 || taken[0].ID != 1 {
		t.Errorf("a pool takes up %d events, not just the live one", len(taken))
	}
}
