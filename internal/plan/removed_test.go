package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnEventEndsOnceAllItsPathsAreRemoved(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*world)
		want event.Status
	}{
		"all go":              {func(w *world) { w.track(west, false) }, event.Settled},
		"and leaders change":  {func(w *world) { w.track(west, false); w.run(5 * second); w.outage(second) }, event.Settled},
		"one site keeps its":  {func(w *world) { w.track(func(p path) bool { return west(p) && p.vp != "cpt" }, false) }, event.Open},
		"they are added back": {func(w *world) { w.track(west, false); w.run(5 * second); w.track(west, true) }, event.Open},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, small, func(w *world) {
				w.warmedUp()
				undo := w.reroute(everywhere, "w1 w2", "w1 deny")
				id := w.awaitEvent(30*second, 1)
				w.run(time.Minute)
				c.then(w)
				if w.run(time.Minute); w.event(id).Status != c.want {
					w.Fatalf("the event is not %s\n%s", c.want, w)
				}
				if undo(); c.want == event.Open {
					w.awaitStatus(time.Minute, id, event.Undone)
				}
			})
		})
	}
}

func TestPathsThatAreAddedAgainInTheirBlackHoleAreStillDark(t *testing.T) {
	play(t, provider, func(w *world) {
		undo := w.discoverProvider().reroute(customer, "a2", "a2 drop")
		id := w.awaitEvent(30*second, 1)
		w.run(20 * second)
		w.track(customer, false)
		w.run(2 * second)
		w.track(customer, true)
		w.run(time.Minute)
		if p, lit := w.first(func(p path) bool { return customer(p) && w.stored(p).Stop != route.Dark }); lit || w.event(id).Status != event.Open {
			w.Fatalf("the outage passes for over\n%s\n%s", w.story(p), w)
		}
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		w.awaitTrueRoutes(time.Minute)
		w.wantEvents(1)
	})
}
