package plan_test

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

// strands gives every 240 destinations an AS of their own to cross, from "a" on.
func strands(p path) string {
	return fmt.Sprintf("v-%s v2-%[1]s %[2]c1 %[2]c7 %[2]c2 %[2]c3 x%[2]c%d", p.vp, 'a'+p.dest/240, p.dest%5)
}

var busyStrands = setup{layout: strands, vps: 5, dests: 1440, budget: 30, shards: 4}

// holeAmidOtherWork reports whether a black hole is open in a round after some seconds.
// Two reroutes and a client's traces fill the budget, the pool is away for 5 s, and then the shards elect.
func (w *world) holeAmidOtherWork(round, seconds int) bool {
	w.reroute(everywhere, "c2", "c4")
	w.reroute(everywhere, "b7 b2", "b7")
	w.run(5 * second)
	w.reroute(everywhere, "d2", "drop")
	for i := range seconds {
		w.cutOffPool(i < 5)
		if w.run(second); i == 10 {
			w.elect()
		}
		for _, vp := range w.vps {
			w.request(path{vp, i})
		}
	}
	return slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Dark && e.Round == round && e.Status == event.Open })
}

func TestABlackHoleThatComesBackAmidOtherWorkOpensItsRoundSoon(t *testing.T) {
	t.Parallel()
	for s := busyStrands; s.plan.Seed < 6; s.plan.Seed++ {
		w := newWorld(t, s)
		w.run(warmUp)
		mend := w.reroute(everywhere, "d2", "drop")
		w.run(25 * second)
		mend()
		if w.run(25 * second); !w.holeAmidOtherWork(2, 20) {
			t.Fatalf("seed %d: the hole has no second round\n%s", s.plan.Seed, w)
		}
		if p, wrong := w.first(func(p path) bool { return w.presumed(p) && p.dest/240 == 3 }); wrong {
			t.Fatalf("seed %d: %v is presumed back\n%s", s.plan.Seed, p, w.story(p))
		}
	}
}

func TestANewBlackHoleAmidOtherWorkIsShownSoon(t *testing.T) {
	t.Parallel()
	s := busyStrands
	for s.budget = 20; s.plan.Seed < 10; s.plan.Seed++ {
		w := newWorld(t, s)
		if w.run(warmUp); !w.holeAmidOtherWork(1, 20) {
			t.Fatalf("seed %d: the hole has no event after 20 s\n%s", s.plan.Seed, w)
		}
	}
}
