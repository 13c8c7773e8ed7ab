package shard

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAfterADetourAnUnprobedPathIsCurrentOnlyOnceItsSiteAnswers(t *testing.T) {
	for _, paths := range []int{1, 2 * smallestBatch} {
		for _, later := range []int{361, 3600} {
			f := newFixture(t)
			routes, dests := []string{"A B C x"}, []string{"x"}
			for i := range paths - 1 {
				dests = append(dests, fmt.Sprint("198.18.0.", i))
				routes = append(routes, "A B C "+dests[i+1])
			}
			f.load("vp", routes...)
			f.apply(Entry{Now: second(300)})
			f.update(EventUpdate{ID: 1, Round: 1, Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, strings.Join(dests, " "))}})
			f.undo(1, 1, 360)
			f.apply(Entry{Now: second(later)})
			f.restart()
			f.check("x", 1, "A", later)
			f.check("x", 4, "x", later)
			f.want(f.question("x"), "[2]")
			f.check("x", 2, "B", later+1)
			f.want(f.question("x"), "[]")
		}
	}
}
