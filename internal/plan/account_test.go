package plan_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPathFoundLaterToCrossALeadEntersTheLedger(t *testing.T) {
	// The import of one eastern path did not hear w2, which the east crosses too.
	quiet := path{"bos", 15}
	layout := forkWith("e2", "w2")
	imported := func(p path) string {
		if p == quiet {
			return forkWith("e2", "*")(p)
		}
		return layout(p)
	}
	play(t, setup{layout: layout, imported: imported}, func(w *world) {
		w.run(warmUp)
		w.reroute(west, "w2", "d1 d2")
		id := w.awaitEvent(5*second, 1)
		w.await(20*second, "the east is in the ledger", func() bool { return w.state(id, path{"bos", 16}) != ledger.None })
		_, vp, d := w.locate(quiet)
		w.agents[quiet.vp].leader.Planner().Request(w.moment().Time, vp, d)
		w.await(5*second, "a trace hears the hop", func() bool { return w.stored(quiet).Crosses(w.hop("w2")) })
		w.await(5*second, "the path is in the ledger", func() bool { return w.state(id, quiet) != ledger.None })
	})
}

// Orders wait while the planner works, so it must take up even a large second event a slice at a time.
func TestANewLeaderTakesUpAnEventOnADetourInSlices(t *testing.T) {
	const mostWork = 1_600_000
	play(t, setup{dests: 320_000}, func(w *world) {
		first, _ := w.westEvent()
		w.run(20 * second)
		w.reroute(everywhere, "d2", "f1 f2")
		next := w.awaitEvent(20*second, 2)
		w.await(30*second, "both events are reported", func() bool { w.run(second); return w.reports(next, west) })
		w.elect()
		planner := w.members[0].leader.Planner()
		for range 5 * second / tick {
			before := planner.Work()
			if w.step(); planner.Work()-before > mostWork {
				w.Fatalf("one round did %d units of work", planner.Work()-before)
			}
			for _, id := range []event.ID{first, next} {
				if n := w.members[0].state.Event(id).Counts.Reported(); n != 480_000 {
					w.Fatalf("event %d reports %d paths\n%s", id, n, w)
				}
			}
		}
		if planner.Work() < 3*mostWork/2 {
			w.Fatalf("all rounds together did only %d units of work", planner.Work())
		}
	})
}

func TestALeadThatComesJustBeforeAnEventSettlesIsAccountedFor(t *testing.T) {
	for name, failover := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 40, budget: 30}, func(w *world) {
				w.run(warmUp)
				w.failWest()
				id := w.awaitEvent(20*second, 1)
				w.settleWithLateLead(id, "e2")
				if failover {
					w.elect()
				}
				w.run(second)
				if c := w.count(id, func(p path) bool { return !west(p) }); c[ledger.Superseded] != c.Total() {
					w.Errorf("the paths through the last lead are not all deferred: %v\n%s", c, w)
				}
			})
		})
	}
}

func TestARoundThatPassesWhileALeaderIsStalledIsAccountedFor(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		id, undo := w.westEvent()
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.run(8 * second)
		w.amend(id, func(e *event.Event) {
			e.Round, e.Status, e.Began, e.Opened, e.Closed = 2, event.Open, w.moment().Time, w.moment().Time, 0
		})
		w.amend(id, func(e *event.Event) { e.Status, e.Closed = event.Undone, w.moment().Time })
		w.run(second)
		if c := w.count(id, west); w.event(id).Round != 2 || c[ledger.None] > 0 {
			w.Errorf("the second round lacks paths that cross its leads: %v\n%s", c, w)
		}
	})
}

func TestAPathThatLeftALeadUnderAnEarlierLeaderEntersAClosingLedger(t *testing.T) {
	visitor := path{"bos", 15}
	play(t, setup{dests: 40, budget: 30}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		id := w.awaitEvent(20*second, 1)
		w.run(20 * second)
		// Neither its tree nor its last route shows that it crossed x1.
		_, vp, d := w.locate(visitor)
		for _, step := range [][2]string{{"e2", "x1"}, {"x1", "e2"}} {
			w.reroute(func(p path) bool { return p == visitor }, step[0], step[1])
			w.agents[visitor.vp].leader.Planner().Request(w.moment().Time, vp, d)
			w.await(5*second, "the path is traced", func() bool { return w.stored(visitor).Equal(w.truth(visitor)) })
			w.run(20 * second)
		}
		w.settleWithLateLead(id, "x1")
		w.elect()
		if w.run(second); w.state(id, visitor) == ledger.None {
			w.Errorf("the path is not in the ledger\n%s", w)
		}
	})
}

// settleWithLateLead gives an event a lead as it settles, before any shard has followed it.
func (w *world) settleWithLateLead(id event.ID, hop string) {
	w.amend(id, func(e *event.Event) { e.Leads = append(slices.Clone(e.Leads), event.Lead{Hop: w.hop(hop)}) })
	w.amend(id, func(e *event.Event) { e.Status, e.Closed = event.Settled, w.moment().Time })
}
