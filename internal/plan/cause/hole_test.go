package cause_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
)

func TestARerouteIsNoPartOfAHoleThatSomeOfItsPathsMeet(t *testing.T) {
	old, pace := via(11, 21, 22, 41, 91), cause.Pace(time.Minute)
	swallowed := hole(3*time.Second, via(12, 61, 62, 71))
	swallowed[0].Paths, swallowed[0].Moved = 9000, 3000

	converging := hole(0, via(11, 31, 32, 81))
	converging[0].Cell.Origin, converging[0].Paths, converging[0].Moved = 1, 500, 500
	converging[0].Add(change(via(11, 31, 32, 81), dark(11, 61)), asOf)
	for name, reroute := range map[string]cause.Cause{
		"one origin falls silent":      append(thinned(22, 0, 8, old, via(11, 51, 52, 91)), converging...),
		"its detour leads to the hole": thinned(22, 0, 8, old, dark(11, 51, 52, 63, 61)),
	} {
		if pace.Together(reroute, swallowed) || pace.Together(swallowed, reroute) {
			t.Errorf("%s: they are one cause", name)
		}
	}
}

func TestSilenceOnTheWayToAFewOriginsIsNoPartOfAHoleElsewhere(t *testing.T) {
	converging := thinned(42, time.Second, 1, via(11, 31, 32, 33, 41, 42, 91), dark(11, 31))
	converging[0].Dark = true
	if swallowed := hole(0, via(12, 61, 62, 71)); cause.Pace(time.Minute).Together(converging, swallowed) {
		t.Error("they only began together")
	}
}

func TestAHoleThatLeavesAHopSomePathsHasNoKeys(t *testing.T) {
	c := thinned(22, 0, 8, via(11, 21, 22, 41, 91), dark(11, 21))
	c[0].Dark = true
	if c.Explain(nil); len(c.Keys()) > 0 {
		t.Errorf("any reroute that leaves one of %v would be taken for it", c.Keys())
	}
}

func TestAHoleIsSplitFromAnEarlierFailureInItsAS(t *testing.T) {
	link := dead(24, via(11, 23, 24, 28, 81), via(11, 23, 25, 28, 81))
	parts := slices.Concat(link, slices.Repeat(hole(12*time.Second, via(11, 26, 27, 91)), 8)).Divide(traffic)
	if len(parts) != 2 || !cause.Pace(time.Minute).Apart(parts[0], parts[1], 0.3, 1000) {
		t.Errorf("want two parts that are apart, of %d", len(parts))
	}
}
