package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// drawn are the paths that a new peering takes: half the origins in the west, and a few that look like all the rest.
func drawn(p path) bool { return west(p) && (p.origin()%4 == 0 || p.dest%97 == 0) }

func TestAMovedPathWhoseLikesStayedIsNotCalledUnchanged(t *testing.T) {
	play(t, setup{dests: 1000}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(drawn, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 1)
		wantNone := func() {
			if n := w.count(id, drawn)[ledger.InferredUnchanged]; n > 0 {
				w.Fatalf("%d moved paths are called unchanged\n%s", n, w)
			}
		}
		for range 10 {
			w.run(5 * second)
			wantNone()
		}
		undo()
		w.awaitStatus(40*second, id, event.Undone)
		w.run(2 * second)
		wantNone()
	})
}

func TestPathsThatStayedAreCurrentWhileTheyWaitAndThenUnchanged(t *testing.T) {
	moves := func(p path) bool { return p.origin()%4 == 0 }
	stays := func(p path) bool { return west(p) && !moves(p) }
	play(t, setup{dests: 1000}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(moves, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 1)
		w.run(25 * second)
		if p, found := w.first(func(p path) bool { return stays(p) && (!w.current(p) || w.state(id, p) != ledger.Budget) }); found {
			w.Fatalf("%v should wait, and be current\n%s", p, w)
		}
		unchanged := func() bool {
			c := w.count(id, stays)
			return c[ledger.InferredUnchanged]+c[ledger.Unchanged] == c.Total()
		}
		w.elect()
		w.await(35*second, "all that stayed are unchanged", unchanged)
		w.run(time.Minute)
		undo()
		w.awaitStatus(40*second, id, event.Undone)
		if w.run(2 * second); !unchanged() {
			w.Fatalf("the undo took stays back\n%s", w)
		}
	})
}

// Some paths that stay have a balancer at the site which nothing has shown before.
func TestTheOtherWayOfAnUnknownBalancerProvesNoMove(t *testing.T) {
	moves := func(p path) bool { return p.origin()%4 == 0 }
	sprayed := func(p path) bool { return p.origin()%8 == 2 }
	play(t, setup{dests: 1000}, func(w *world) {
		w.run(warmUp)
		w.reroute(moves, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 1)
		w.reroute(sprayed, "w1", "w1|w8|w9")
		w.run(30 * second)
		if n := w.count(id, sprayed)[ledger.Changed]; n > 0 {
			w.Fatalf("%d paths that still cross w1 are changed\n%s", n, w)
		}
	})
}

// A few paths leave an earlier hop for the new link, and come back before the one that the others have left.
func TestAPathThatANewLinkDrawsFromAnotherHopIsNotCalledUnchanged(t *testing.T) {
	early := func(p path) bool { return p.origin()%4 == 2 && p.vp == "ams" && p.dest%31 == 0 }
	play(t, setup{dests: 1000}, func(w *world) {
		w.run(warmUp)
		w.reroute(func(p path) bool { return p.origin()%4 == 0 }, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 1)
		w.run(20 * second)
		w.reroute(early, "a1", "d1")
		for range 30 {
			if w.run(second); w.count(id, early)[ledger.InferredUnchanged] > 0 {
				w.Fatalf("moved paths are called unchanged\n%s", w)
			}
		}
	})
}
