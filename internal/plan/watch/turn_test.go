package watch_test

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestAPathKeepsItsTurnWhileOthersAreAdded(t *testing.T) {
	const paths, added = 1000, 100
	table, set := plant(paths)
	var turn watch.Turn
	rng, last := rand.New(rand.NewPCG(1, 1)), map[routeset.Dest]int{}
	for step := range 5 * paths {
		if every := 5 * paths / added; step%every == 0 {
			set.Track(table.AddDest(addr(4, step)))
		}
		d, _ := turn.Next(set, rng)
		if waited := step - last[d]; d < paths && waited > paths+added {
			t.Fatalf("path %d waited for %d others", d, waited)
		}
		last[d] = step
	}
}
