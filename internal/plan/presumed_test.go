package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func (w *world) presumed(p path) bool {
	_, vp, d := w.locate(p)
	_, ok := vp.Presumed(d, w.moment().Time)
	return ok
}

// accounted returns the share of some paths that are current or presumed back.
func (w *world) accounted(rule func(path) bool) float64 {
	n, all := 0, 0
	for p := range w.paths(rule) {
		if all++; w.presumed(p) && w.current(p) {
			w.Fatalf("%v is current on a presumption\n%s", p, w.story(p))
		} else if w.presumed(p) || w.current(p) {
			n++
		}
	}
	return float64(n) / float64(all)
}

func (w *world) awaitPresumed(rule func(path) bool) {
	w.Helper()
	for end := w.now + 30*second; w.accounted(rule) < 0.99; w.run(second) {
		if w.now >= end {
			w.Fatalf("only %.3f are current or presumed back\n%s", w.accounted(rule), w)
		}
	}
}

// Their own checks would take minutes.
func TestPathsArePresumedBackSoonAfterAWholeRepair(t *testing.T) {
	for name, elect := range map[string]bool{"calm": false, "election": true} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 6000}, func(w *world) {
				id, mend := w.westEvent()
				w.run(20 * second)
				mend()
				w.awaitStatus(20*second, id, event.Undone)
				if w.run(second); elect {
					w.elect()
				}
				w.awaitPresumed(west)
				if _, waits := w.first(w.presumed); !waits {
					w.Fatal("every path has had its own check")
				}
				w.failWest()
				w.awaitStatus(20*second, id, event.Open)
				w.awaitReach(10*second, id, west)
				if p, stale := w.first(w.presumed); stale {
					w.Fatalf("%v is presumed back in the next round\n%s", p, w.story(p))
				}
			})
		})
	}
}

func TestNothingIsPresumedAfterARepairThatLeavesManyPathsOnTheDetour(t *testing.T) {
	play(t, setup{dests: 6000}, func(w *world) {
		id, mend := w.westEvent()
		w.run(20 * second)
		mend()
		w.awaitStatus(20*second, id, event.Undone)
		w.reroute(func(p path) bool { return p.dest%8 == 0 }, "w1 w2", "d1 d2 d3")
		for range 30 {
			w.run(second)
			if p, wrong := w.first(func(p path) bool { return w.presumed(p) && w.moved(p) }); wrong {
				w.Fatalf("%v is presumed back\n%s", p, w.story(p))
			}
		}
	})
}

// An alert waits until the bound is under its rule's threshold.
func TestAnOutagesChecksGoOnUntilFewPathsCanBeLeftInIt(t *testing.T) {
	for name, left := range map[string]int{"whole": 0, "partial": 400} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 10000, vps: 1, budget: 60}, func(w *world) {
				w.run(warmUp)
				mend := w.reroute(everywhere, "w2", "drop")
				id := w.awaitEvent(40*second, 1)
				w.awaitReach(20*second, id, west)
				mend()
				w.awaitStatus(30*second, id, event.Undone)
				w.reroute(func(p path) bool { return p.dest < 2*left }, "w2", "drop")
				w.run(50 * second)
				_, vp, _ := w.locate(path{"ams", 0})
				_, got := vp.Homecoming(id, 1)
				if most := got.MostAway * 5000 / 1e6; left == 0 && (most == 0 || most > 40) || most > 0 && most < left {
					w.Fatalf("%d are cut off, and the bound is %d: %+v", left, most, got)
				}
			})
		})
	}
}
