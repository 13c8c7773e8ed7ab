package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// spreadSlowly moves some paths a fifth at a time, and returns the event.
func (w *world) spreadSlowly(paths func(path) bool, from, to string) event.ID {
	for step := range 5 {
		w.reroute(func(p path) bool { return paths(p) && p.origin()/2%5 == step }, from, to)
		w.run(3 * second)
	}
	return w.awaitEvent(10*second, 1)
}

func TestAStayFromBeforeRoutersConvergedIsNotShownAsVerified(t *testing.T) {
	play(t, setup{dests: 6000, budget: 50}, func(w *world) {
		w.run(warmUp)
		id := w.spreadSlowly(everywhere, "w1 w2", "d1 d2")
		w.run(2 * second)
		for p := range w.paths(w.moved) {
			if w.state(id, p) == ledger.Unchanged {
				w.Fatalf("%v has moved, and is shown as unchanged on a probe from before it did\n%s", p, w)
			}
		}
		w.awaitReach(time.Minute, id, west)
	})
}

// Only ams crosses the border that is lost. One origin then moves at cpt too, whose routes share no hop with those.
func TestAnOriginThatMovedIsTriedFromVantagePointsFarFromTheCause(t *testing.T) {
	layout := func(p path) string {
		if p.vp == "ams" {
			return fork(p)
		}
		return fmt.Sprintf("v-%s b1 c1 z1 z2", p.vp)
	}
	far := func(p path) bool { return p.vp == "cpt" && p.origin() == 284 }
	play(t, setup{layout: layout, dests: 6000}, func(w *world) {
		w.run(warmUp)
		w.reroute(far, "c1", "d1 d2")
		id := w.spreadSlowly(func(p path) bool { return p.origin()%7 < 5 }, "w1 w2", "d1 d2")
		w.await(30*second, "the far paths are reported", func() bool { return w.count(id, far).Reported() == 10 })
	})
}
