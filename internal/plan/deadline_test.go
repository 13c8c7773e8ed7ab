package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// runWithinDeadline fails if a change waits too long for its fate.
func (w *world) runWithinDeadline(d time.Duration) {
	w.Helper()
	for end := w.now + d; w.now < end; w.step() {
		if late := w.members[0].state.UndecidedBefore(w.moment().Time.Add(-ledger.Deadline)); len(late) > 0 {
			w.Fatalf("at %s, the change at %s has no fate", w.now, late[0].Key.At.Sub(dawn))
		}
	}
}

// changeAlone moves one path, so that no event takes its change, and has it traced.
func (w *world) changeAlone(p path, to string) {
	w.reroute(func(o path) bool { return o == p }, "x1", to)
	w.request(p)
}

func TestASlowPlannerRulesOnEachChangeInTime(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		w.run(warmUp)
		w.members[0].slow = 20 * second
		w.runWithinDeadline(time.Minute)
		for d := range 6 {
			w.changeAlone(path{"ams", 20 * d}, fmt.Sprintf("d%d f%[1]d", d))
			w.runWithinDeadline(3 * second)
		}
		if w.runWithinDeadline(40 * second); len(w.history(path{"ams", 100})) == 0 {
			w.Error("the paths were not traced")
		}
	})
}

func TestANewLeaderKeepsADeadlineThatCanStillBeKept(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		w.run(warmUp)
		w.changeAlone(path{"ams", 0}, "d1 d2")
		w.await(5*second, "the change", func() bool { return w.members[0].state.UndecidedCount() == 1 })
		w.now += 22 * second
		w.elect()
		w.runWithinDeadline(15 * second)
	})
}

func TestAPlannerThatIsBehindVerifiesNothingUntilItHasCaughtUp(t *testing.T) {
	play(t, setup{dests: 20_000}, func(w *world) {
		id, _ := w.westEvent()
		verified := func(d time.Duration) int {
			before := len(w.started)
			w.run(d)
			return len(slices.DeleteFunc(slices.Clone(w.started[before:]), func(o startedOrder) bool { return o.Purpose != probe.Verify }))
		}
		usual := verified(5 * second)
		w.members[0].slow = 3 * second
		w.run(12 * second)
		behind := verified(5 * second) // the looks for a repair go on
		w.members[0].slow = 0
		w.run(15 * second)
		if after := verified(5 * second); 10*behind > usual || 2*after < usual {
			w.Errorf("%d probes verified paths, then %d while it was behind, and %d afterwards", usual, behind, after)
		}
		w.awaitReach(0, id, west)
	})
}

// As an event is merged, the shard lists the paths that have been traced through its leads since the planner last looked.
func TestAPathThatOnlyTheShardHasListedIsTakenUpAfterAMerge(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		id, _ := w.westEvent()
		listed, m := path{"bos", 15}, w.members[0]
		_, _, d := w.locate(listed)
		m.state.Do(&shard.Entry{Now: w.moment().Time, Decisions: &shard.Decisions{Events: []shard.EventUpdate{
			{ID: id + 100, Round: 1, Moves: []shard.Move{{VP: listed.vp, To: ledger.Pending, Paths: roaring.BitmapOf(uint32(d))}}},
			{ID: id + 100, Round: 1, Close: event.Merged, Into: id},
		}}}, m.rows)
		if got := w.state(id, listed); got != ledger.Budget {
			w.Errorf("the merge leaves it %s", got)
		}
		w.awaitPaths(time.Minute, id, func(p path) bool {
			return !slices.Contains([]ledger.State{ledger.Pending, ledger.Budget}, w.state(id, p))
		})
	})
}

func TestNoPathWaitsForGoodWhileSomeOthersKeepComingBack(t *testing.T) {
	moved := func(p path) bool { return p.origin()%4 == 0 }
	for _, flapping := range []int{1, 6} {
		t.Run(fmt.Sprint(flapping, " in 10"), func(t *testing.T) {
			play(t, setup{dests: 200, budget: 50}, func(w *world) {
				w.run(warmUp)
				w.reroute(func(p path) bool { return moved(p) && p.dest%10 >= flapping }, "w2", "d1 d2")
				back := w.reroute(func(p path) bool { return moved(p) && p.dest%10 < flapping }, "w2", "d1 d2")
				id := w.awaitEvent(20*second, 1)
				w.awaitReach(20*second, id, moved)
				back()
				w.awaitPaths(2*time.Minute, id, func(p path) bool { return w.state(id, p) != ledger.Budget })
				w.awaitStatus(0, id, event.Open)
			})
		})
	}
}
