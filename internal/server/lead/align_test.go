package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAnOldCopyClosesTheRoundsThatTheCatalogHasFiledOrDeleted(t *testing.T) {
	c, rows := newCluster(t), shard.NewMemRows()
	c.state.Do(&shard.Entry{Now: start, Decisions: &shard.Decisions{Events: []shard.EventUpdate{{ID: 1, Round: 1, Began: start}, {ID: 2, Round: 1, Began: start}}}}, c.rows)
	if err := c.catalog.Load(rows); err != nil {
		t.Fatal(err)
	}
	c.catalog.Do(&catalog.Entry{Now: start, Events: []*event.Event{{ID: 1, Round: 1, Status: event.Undone, Began: start, Opened: start, Closed: start + 1}}})
	total := event.TotalOf(c.catalog.Events().Get(1), event.Sum{})
	total.Final, c.mono = true, 72*time.Hour
	entry, _ := codec.Marshal(&catalog.Entry{Now: c.now().Time, Totals: []event.Total{total}})
	if _, err := c.catalog.Apply(entry, rows); err != nil || c.catalog.Events().Get(1) != nil {
		t.Fatal("the event was not filed:", err)
	}
	c.elect()
	c.leader.cfg.Lost = c.now().Time
	newCaller(1, "a").syncFor(c, time.Second)
	for id, want := range map[event.ID]event.Status{1: event.Undone, 2: event.Settled} {
		if l, err := c.state.Summary(id, 1); err != nil || l == nil || l.ClosedAs != want || !c.state.LostPartOf(l, start+1) {
			t.Errorf("event %d has the ledger %+v (%v), want it %v, and known to lack a part", id, l, err, want)
		}
	}
}

func TestANewShardTakesNoPartInRoundsThatClosedBeforeIt(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.syncFor(c, time.Second)
	before, leads := start.Add(-time.Minute), []event.Lead{{Hop: host(1, 0)}}
	c.catalog.Do(&catalog.Entry{Now: c.now().Time, Events: []*event.Event{{
		ID: 1, Round: 2, Status: event.Open, Began: c.now().Time, Opened: c.now().Time, Leads: leads,
		Rounds: []event.Round{{Began: before, Opened: before, Closed: before + 1, Leads: leads}},
	}}})
	p.syncFor(c, time.Second)
	if l, err := c.state.Summary(1, 1); l != nil || err != nil {
		t.Errorf("it has the ledger %+v (%v)", l, err)
	}
}

func TestAnOldCopyBeginsNoAccountOfARoundThatClosedBeforeTheLoss(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.syncFor(c, time.Second)
	then, leads := c.now().Time.Add(time.Second), []event.Lead{{Hop: host(1, 0)}}
	c.mono += time.Minute
	c.catalog.Do(&catalog.Entry{Now: c.now().Time, Events: []*event.Event{{
		ID: 1, Round: 2, Status: event.Undone, Began: then + 2, Opened: then + 2, Closed: then + 3, Leads: leads,
		Rounds: []event.Round{{Began: then, Opened: then, Closed: then + 1, Leads: leads}},
	}}})
	c.elect()
	c.leader.cfg.Lost = c.now().Time
	c.leader.StartPlanner(c.now(), nil)
	c.leader.Brief(c.catalog)
	c.leader.Plan(c.now()) // before the loss is logged
	p.syncFor(c, time.Second)
	for round := 1; round <= 2; round++ {
		if l, err := c.state.Summary(1, round); l != nil || err != nil || !c.state.LostPartOf(l, then+3) {
			t.Errorf("round %d has the ledger %+v (%v)", round, l, err)
		}
	}
}
