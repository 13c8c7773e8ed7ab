package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func failBAndTrackU(t *testing.T) *fixture {
	f, _ := failB(t)
	f.apply(Entry{Tracking: &Tracking{Add: []route.Addr{addr("u")}}})
	return f
}

func TestAPathThatHadNoRouteAsARoundBeganIsNeverUnchanged(t *testing.T) {
	f := failBAndTrackU(t)
	f.trace("A B u", 20)
	f.label(ledger.InferredUnchanged, "u v")
	f.restart()
	f.trace("A B u", 60)
	f.trace("A v", 60)
	held := f.Event(1).Account(f.VP("vp"))
	f.want([]ledger.State{held.State(f.dest("u")), held.State(f.dest("v"))}, "[inferred_unchanged unchanged]")
}

func TestNorIsOneThatHasAHopWhereItHadSilence(t *testing.T) {
	f, _ := failB(t)
	f.loadAt(longBefore, "vp", "A * C u")
	f.label(ledger.InferredUnchanged, "u")
	f.trace("A E C u", 60)
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("u")), "inferred_unchanged")
}

// The check that proves it changed has met its return.
func TestAnUndoDoubtsAFirstRouteThatOnlyACheckHasSeenChange(t *testing.T) {
	f := failBAndTrackU(t)
	f.trace("A E C u", 20)
	f.check("u", 2, "B", 58)
	f.label(ledger.Changed, "u")
	f.undo(1, 1, 60)
	f.check("u", 2, "E", 80)
	f.want(f.stalenesses("u"), "[suspected]")
}

func TestAFirstRouteThatIsRefusedIsInQuestionUntilItsEndIsHeardAgain(t *testing.T) {
	f := trackingXY(t)
	f.result(probe.Result{Dest: addr("x"), At: second(10), Trace: &route.Trace{Route: routetest.Ending("A B", route.Unreachable)}})
	f.want(f.stalenesses("x"), "[suspected]")
	f.check("x", 2, "B", 12)
	f.want(f.stalenesses("x"), "[suspected]") // B would answer so at any distance
	f.check("x", 1, "A", 13)
	f.want(f.stalenesses("x"), "[fresh]")
}
