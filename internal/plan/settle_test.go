package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAFailureThatWasMendedWhileNobodyWatchedForADayIsUndone(t *testing.T) {
	for _, paused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			play(t, setup{dests: 200, budget: 30}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				id := w.awaitEvent(10*second, 1)
				w.run(30 * second)
				w.setPaused(paused)
				w.run(5 * second)
				undo()
				if w.now += 25 * time.Hour; !paused {
					w.outage(0)
				}
				w.run(5 * second)
				w.setPaused(false)
				w.awaitStatus(30*second, id, event.Undone)
				w.run(50 * second)
				w.failWest()
				w.awaitStatus(20*second, id, event.Open)
				w.wantEvents(1)
			})
		})
	}
}

// mendSettledFailure returns the event that shows the repair of a failure which was settled at some age.
func (w *world) mendSettledFailure(age time.Duration) (repair event.ID, failAgain func()) {
	w.run(warmUp)
	undo := w.failWest()
	id := w.awaitEvent(10*second, 1)
	w.awaitTrueRoutes(5 * time.Minute)
	w.now += age
	w.amend(id, func(e *event.Event) { e.Status, e.Closed = event.Settled, w.moment().Time })
	w.run(30 * second)
	w.outage(3 * time.Hour)
	w.run(30 * second)
	w.electPool()
	// The world judges proofs against its layout, which is now the detour.
	undo()
	w.layout = func(p path) string { return strings.Replace(fork(p), "w1 w2", "d1 d2 d3", 1) }
	unmend := w.reroute(everywhere, "d1 d2 d3", "w1 w2")
	repair = w.awaitEvent(30*second, 2)
	w.awaitTrueRoutes(5 * time.Minute)
	return repair, func() {
		unmend()
		w.layout = fork
		w.failWest()
	}
}

func TestTheRepairOfASettledFailureSettlesSoTheNextIsAnEvent(t *testing.T) {
	// The first is as release 0.3.0 settled one.
	for _, age := range []time.Duration{event.SettleAfter, event.HomeKeptFor} {
		t.Run(age.String(), func(t *testing.T) {
			play(t, setup{dests: 200, budget: 30}, func(w *world) {
				repair, failAgain := w.mendSettledFailure(age)
				w.now += event.SettleAfter
				w.awaitStatus(4*time.Minute, repair, event.Settled)
				w.run(30 * second)
				failAgain()
				w.awaitReach(30*second, w.awaitEvent(30*second, 3), west)
			})
		})
	}
}

func TestEveryPartOfTheRepairOfAFailureWithSeveralDetoursSettles(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		const detours = 5
		spread := func(p path) string {
			return strings.Replace(fork(p), "w2", fmt.Sprintf("d%d f%[1]d", p.dest%detours), 1)
		}
		// move has each detour's paths take it or leave it, some time apart.
		move := func(home bool, apart time.Duration) (undos []func()) {
			for i := range detours {
				from, to := "w2", fmt.Sprintf("d%d f%[1]d", i)
				if home {
					from, to = to, from
				}
				undos = append(undos, w.reroute(func(p path) bool { return p.dest%detours == i }, from, to))
				w.run(apart)
			}
			return undos
		}
		// The world judges proofs against its layout.
		adopt := func(layout func(path) string, undos []func()) {
			for _, undo := range undos {
				undo()
			}
			w.layout = layout
		}
		w.run(warmUp)
		undos := move(false, 0)
		id := w.awaitEvent(10*second, 1)
		w.awaitTrueRoutes(5 * time.Minute)
		w.now += event.HomeKeptFor
		w.awaitStatus(4*time.Minute, id, event.Settled)
		w.run(30 * second)
		w.outage(3 * time.Hour)
		w.run(30 * second)

		adopt(spread, undos)
		undos = move(true, 10*second)
		w.awaitEvent(time.Minute, 3)
		w.awaitTrueRoutes(5 * time.Minute)
		w.now += event.SettleAfter
		earlier := w.events()
		for _, e := range earlier {
			w.awaitStatus(4*time.Minute, e.ID, event.Settled)
		}
		w.run(30 * second)

		adopt(fork, undos)
		move(false, 0)
		w.awaitReach(30*second, w.awaitEvent(30*second, len(earlier)+1), west)
	})
}

func TestAnotherLinksFailureOntoAMendedOneStaysOpen(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		repair, _ := w.mendSettledFailure(event.HomeKeptFor)
		w.now += event.SettleAfter
		w.awaitStatus(4*time.Minute, repair, event.Settled)
		w.run(30 * second)
		w.reroute(everywhere, "e1 e2", "w1 w2")
		id := w.awaitEvent(30*second, 3)
		w.awaitTrueRoutes(5 * time.Minute)
		w.now += event.SettleAfter
		w.run(4 * time.Minute)
		w.awaitStatus(second, id, event.Open)
	})
}

func TestAFailureSoonAfterTheRepairOfASettledOneIsAnEvent(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		repair, failAgain := w.mendSettledFailure(event.HomeKeptFor)
		failAgain()
		w.awaitReach(30*second, w.awaitEvent(30*second, 3), west)
		w.awaitStatus(time.Minute, repair, event.Settled)
	})
}

// flipWest takes the west's paths from one way to another for good. The world judges proofs against its layout.
func (w *world) flipWest(from, to string) {
	w.restoreWays()
	w.layout = func(p path) string { return strings.Replace(w.cfg.layout(p), "w1 w2", from, 1) }
	w.reroute(west, from, to)
}

// settleWest has the west's link fail for a day, until every path has been traced.
func (w *world) settleWest() {
	w.run(warmUp)
	w.flipWest("w1 w2", "d1 d2 d3")
	id := w.awaitEvent(10*second, 1)
	w.run(time.Minute)
	w.now += event.HomeKeptFor
	w.awaitStatus(4*time.Minute, id, event.Settled)
	w.awaitTrueRoutes(20 * time.Minute)
	w.run(time.Minute)
}

// Each way has no other paths, so nothing says which is home.
func TestEveryFlipBetweenTwoLinksAfterADayOnOneIsAnEvent(t *testing.T) {
	for _, elect := range []bool{false, true} {
		t.Run(fmt.Sprint("elect ", elect), func(t *testing.T) {
			play(t, setup{dests: 600, budget: 60, shards: 2}, func(w *world) {
				w.settleWest()
				ways := []string{"d1 d2 d3", "w1 w2"}
				for i := range 4 {
					w.flipWest(ways[i%2], ways[1-i%2])
					w.awaitReach(30*second, w.awaitEvent(30*second, i+2), west)
					if w.run(40 * second); elect {
						w.electPool()
						w.elect()
					}
					w.run(10 * second)
					w.wantEvents(i + 2)
				}
			})
		})
	}
}

// The detour has paths of its own, so the move off it was no failure.
func TestAFailureAfterAPlainRepairOfASettledOneIsUndoneByItsOwn(t *testing.T) {
	layout := func(p path) string { return strings.Replace(fork(p), "e1 e2", "d1 d2 d3", 1) }
	play(t, setup{layout: layout, dests: 200, budget: 30}, func(w *world) {
		w.settleWest()
		w.flipWest("d1 d2 d3", "w1 w2")
		w.awaitEvent(30*second, 2)
		w.run(2 * time.Minute)
		w.flipWest("w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 3)
		w.awaitReach(30*second, id, west)
		w.run(time.Minute)
		w.restoreWays()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(time.Minute)
		w.wantEvents(3)
	})
}

func TestAnOutageThatSettlesWithPathsUntracedStaysOneEvent(t *testing.T) {
	for _, elect := range []bool{false, true} {
		t.Run(fmt.Sprint("elect ", elect), func(t *testing.T) {
			play(t, setup{budget: 30}, func(w *world) {
				w.run(warmUp)
				w.reroute(everywhere, "w2", "drop")
				id := w.awaitEvent(30*second, 1)
				w.run(30 * second)
				w.now += event.HomeKeptFor
				w.awaitStatus(120*second, id, event.Settled)
				if elect {
					w.run(10 * second)
					w.outage(time.Hour)
					w.electPool()
				}
				w.run(120 * second)
				w.wantEvents(1)
			})
		})
	}
}

func TestACutOfPathsThatASettledRerouteNeverTracedIsAnEvent(t *testing.T) {
	play(t, setup{budget: 30}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		id := w.awaitEvent(30*second, 1)
		w.run(30 * second)
		w.now += event.HomeKeptFor
		w.awaitStatus(120*second, id, event.Settled)
		w.run(60 * second)
		w.wantEvents(1)
		w.reroute(everywhere, "d2", "drop")
		w.awaitEvent(30*second, 2)
	})
}
