package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPathThatIsStoredOnAnUndoneDetourHasCrossedTheHopItLeft(t *testing.T) {
	f, _ := failB(t)
	f.label(ledger.None, "w")
	f.decide(Decisions{Fates: []Fate{{f.twice("A E C w", 20).Change.Key, NotSpreading, 0}}})
	f.want(f.VP("vp").CrossedSince(second(55), addr("B")), f.paths("y z").String())
	f.undo(1, 1, 60)
	f.restart()
	f.trace("A E C x", 101) // the link has failed again
	f.want(f.VP("vp").CrossedSince(second(100), addr("B")), f.paths("x y z w").String())
}

func TestAPathThatLeftAHopJustBeforeARoundHasCrossedIt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.twice("A E C x", 20)
	f.twice("A E C y", 96)
	f.want(f.VP("vp").CrossedSince(second(100), addr("B")), f.paths("y").String())
}
