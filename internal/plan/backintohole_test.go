package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAReturnIntoABlackHoleIsNotBlamedOnTheDetour(t *testing.T) {
	s := provider
	s.layout = func(p path) string { return strings.Replace(provider.layout(p), "w1", "w1 w2", 1) }
	play(t, s, func(w *world) {
		w.discoverProvider().reroute(everywhere, "w2", "w2 drop")
		w.awaitEvent(30*second, 1)
		w.run(25 * second)
		back := w.reroute(everywhere, "a2 w1 w2 drop x1", "a3 t1 t2 x2")
		w.run(70 * second)
		back()
		w.run(time.Minute)
		for _, e := range w.events()[1:] {
			if len(e.Suspects) > 0 && slices.Contains(w.hops("a3 t1 t2 x2"), e.Suspects[0]) {
				w.Fatalf("event %d is blamed on the healthy detour\n%s", e.ID, w)
			}
		}
	})
}
