//go:build knownissues

package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAfterADetourAnUnprobedPathIsStillInQuestion(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.apply(Entry{Now: second(300)})
	f.update(EventUpdate{ID: 1, Round: 1, Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	if f.undo(1, 1, 360); len(f.question("x")) == 0 {
		t.Error("it is taken to be back, though no probe has shown it")
	}
}
