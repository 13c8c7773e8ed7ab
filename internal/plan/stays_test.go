package plan_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAProberThatReturnsAtTheRepairHasNoMovedPathCalledUnchanged(t *testing.T) {
	play(t, setup{dests: 100, shards: 3, budget: 300}, func(w *world) {
		w.run(warmUp)
		w.agents["cpt"].away = true
		w.run(15 * second)
		undo := w.failWest()
		id := w.awaitEvent(20*second, 1)
		w.run(20 * second)
		undo()
		w.agents["cpt"].away = false
		w.awaitStatus(40*second, id, event.Undone)
		w.run(2 * second)
		if n := w.count(id, west)[ledger.InferredUnchanged]; n > 0 {
			w.Fatalf("%d moved paths are called unchanged", n)
		}
	})
}

func TestAnElectionTakesBackNoVerifiedStay(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.run(warmUp)
		spared := func(p path) bool { return p.dest%100 == 0 }
		w.reroute(func(p path) bool { return !spared(p) }, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(20*second, 1)
		w.run(time.Minute)
		for p := range w.paths(spared) {
			w.request(p)
		}
		w.run(10 * second)
		// Whether a probe comes before the inference is chance, so the verdict is logged here. The shard still wants the probe.
		for p := range w.paths(spared) {
			_, _, d := w.locate(p)
			stay := shard.Move{VP: p.vp, To: ledger.Unchanged, Paths: roaring.BitmapOf(uint32(d))}
			w.enter(p.vp, shard.Entry{Decisions: &shard.Decisions{Events: []shard.EventUpdate{{ID: id, Round: 1, Moves: []shard.Move{stay}}}}})
		}
		verified := w.count(id, spared)[ledger.Unchanged]
		w.elect()
		w.run(5 * second)
		if n := w.count(id, spared)[ledger.Unchanged]; verified != 12 || n != verified {
			w.Fatalf("%d paths of 12 were unchanged, and %d are", verified, n)
		}
	})
}

func TestPathsThatAnEmptiedShardFindsOnADetourAreNotCalledUnchanged(t *testing.T) {
	play(t, smallWorlds["discovered"], func(w *world) {
		id, undo := w.detourWest()
		lost := w.agents["ams"].member
		lost.state, lost.rows = shard.NewInMemory()
		w.addVantagePoint("ams", lost)
		w.elect()
		w.awaitTrueRoutes(2 * time.Minute)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(5 * second)
		if c := w.count(id, west); c[ledger.InferredUnchanged] > 0 {
			w.Fatalf("%d paths that were on the detour are called unchanged, and %d are not in the event", c[ledger.InferredUnchanged], c[ledger.None])
		}
	})
}

// The first event has cut the paths short of the second's link, so none of them is asked about that.
func TestAPathThatNoSampleSpeaksForIsNotCalledUnchanged(t *testing.T) {
	line := func(p path) string { return fmt.Sprintf("v-%s u-%s t-%s a3 a4 a5 x-%d", p.vp, p.vp, p.vp, p.dest/50) }
	ams := func(p path) bool { return p.vp == "ams" }
	play(t, setup{layout: line, dests: 200, noOrigins: true}, func(w *world) {
		w.run(warmUp)
		w.reroute(ams, "u-ams", "u-ams drop")
		w.awaitEvent(30*second, 1)
		w.run(10 * second)
		w.reroute(everywhere, "a4", "a14")
		id := w.awaitEvent(30*second, 2)
		w.run(20 * second)
		if counts := w.count(id, ams); counts.Total() == 0 || counts[ledger.InferredUnchanged] > 0 {
			w.Fatalf("the paths of ams should be listed, and not as unchanged\n%s", w)
		}
	})
}

// The first probes after a repair find paths in place. Then results stall, before the panel has seen the undo.
func TestAnUndoThatIsSeenSlowlyTakesBackNoReport(t *testing.T) {
	for _, stall := range []time.Duration{4 * second, 20 * second} {
		for ticks := 2; ticks <= 8; ticks += 2 {
			t.Run(fmt.Sprint(stall, " after ", ticks), func(t *testing.T) {
				play(t, setup{dests: 400, shards: 3, budget: 100}, func(w *world) {
					w.run(warmUp)
					undo := w.failWest()
					id := w.awaitEvent(20*second, 1)
					w.awaitReach(20*second, id, west)
					undo()
					w.run(time.Duration(ticks) * tick)
					for _, away := range []bool{true, false} {
						for _, a := range w.agents {
							a.away = away
						}
						w.run(stall)
					}
					w.awaitStatus(40*second, id, event.Undone)
					w.run(2 * second)
					if counts := w.count(id, west); counts.Reported() != counts.Total() {
						w.Fatalf("reports were taken back\n%s", w)
					}
				})
			})
		}
	}
}
