package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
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

func TestAHoleOnTheDetourOfAnEarlierHoleIsOneEventWithItsOwnChanges(t *testing.T) {
	s := provider
	s.layout = func(p path) string { return strings.Replace(provider.layout(p), "w1", "w1 w2", 1) }
	play(t, s, func(w *world) {
		w.discoverProvider().reroute(everywhere, "w2", "w2 drop")
		w.run(50 * second)
		w.reroute(everywhere, "w1 w2 drop x1", "t1 t2 x2")
		w.run(time.Minute)
		w.reroute(everywhere, "t1", "t1 drop")
		w.run(70 * second)
		w.wantEvents(2)
		for p := range w.paths(func(p path) bool { return w.stored(p).Stop.Broken() }) {
			if steps := w.history(p); steps[len(steps)-1].Fate == shard.NotSpreading {
				w.Fatalf("no event has the change of %v\n%s", p, w.story(p))
			}
		}
	})
}
