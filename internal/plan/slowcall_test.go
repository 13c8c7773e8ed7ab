package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
)

var lateHole = setup{dests: 240, budget: 100, shards: 3, discovered: true}

// wantLateHoleWhole cuts the budget and stops the servers, some time into a black hole.
func (w *world) wantLateHoleWhole(after, down time.Duration) {
	w.warmedUp()
	w.reroute(everywhere, "w1", "drop")
	w.run(after)
	w.tell(catalog.Entry{Rules: &catalog.RuleChange{Budget: new(25)}})
	w.outage(down)
	id := w.awaitEvent(2*time.Minute, 1)
	w.run(time.Minute)
	for p := range w.paths(west) {
		if state := w.state(id, p); !state.Reported() {
			w.Fatalf("%v is %v\n%s\n%s", p, state, w.story(p), w)
		}
	}
}

func TestTheFirstPathsOfABlackHoleAreInItsEventHoweverLateThatIsFound(t *testing.T) {
	for _, after := range []time.Duration{4 * second, 5 * second, 6 * second} {
		for _, down := range []time.Duration{5 * second, 20 * second} {
			t.Run(fmt.Sprint("down after ", after, " for ", down), func(t *testing.T) {
				play(t, lateHole, func(w *world) { w.wantLateHoleWhole(after, down) })
			})
		}
	}
}

func TestEveryBlackHoleThatIsFoundLateHasAllItsPaths(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it plays 200 stories")
	}
	for s := lateHole; s.plan.Seed < 100; s.plan.Seed++ {
		newWorld(t, s).wantLateHoleWhole(4*second, 20*second)
		newWorld(t, s).wantLateHoleWhole(5*second, 20*second)
	}
}

// Half the paths past the router stay, so its cell needs steady samples. One shard must find them all, and is slow to ask.
func TestABlackHoleAtOneVantagePointIsFoundByItsFirstRollCall(t *testing.T) {
	play(t, setup{dests: 1000, budget: 40, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.reroute(fromAms, "w1", "drop")
		w.await(time.Minute, "a path is traced as cut off", func() bool { return w.changesSince(0) > 0 })
		w.await(8*second, "a site is found", func() bool { return len(w.catalog.Events().All()) > 0 })
	})
}
