package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPathThatWaitsUnsuspectedIsCurrentUntilItIsDoubted(t *testing.T) {
	f, _ := failB(t)
	waits := f.moves(ledger.Budget, "w")
	waits.Unsuspected = true
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{waits}})
	f.restart()
	f.want(f.stalenesses("w"), "[fresh]")
	f.label(ledger.Budget, "w")
	f.want(f.stalenesses("w"), "[suspected]")
}

func TestAnOldRouteThatIsInDoubtStaysSoWhenItsRoundCloses(t *testing.T) {
	f, _ := failB(t)
	e := f.open(2, 30, "C", f.moves(ledger.InferredChanged, "w"))
	f.want(f.served(e), "inferred_changed: A B C w? > -")
	f.undo(2, 1, 60)
	f.want(f.served(e), "inferred_changed: A B C w? > -")
}

func TestARouteThatOneTraceFoundMinutesBeforeIsNoMeasuredOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 10).Change.Key, Correction, 0}}})
	f.want(f.served(f.open(1, 200, "C", f.moves(ledger.InferredChanged, "x"))), "inferred_changed: A E C x? > -")
}

func TestTheOtherWayOfAKnownBalancerIsNoProof(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.decide(Decisions{Varying: []route.Addr{addr("B"), addr("E")}})
	f.check("x", 2, "E", 11)
	f.check("y", 2, "F", 11)
	f.want(f.served(f.open(1, 10, "B", f.moves(ledger.Changed, "x y"))), "inferred_changed: A B C x > -; changed: A B C y > -")
}

// The trace has measured the change at the second hop, and carried the fourth, which has changed too.
func TestAChangedRouteIsNotCurrentUntilItsCarriedHopsAreHeard(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C D x")
	f.carrying("A E C D x", 20, 4)
	f.carrying("A E C D x", 25, 4)
	f.want(f.stalenesses("x"), "[suspected]")
	f.want(f.question("x"), "[4]")
}
