package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// C rations its refusals, so the first trace goes dark. The third is under way at the repair, and has C both pass it on and refuse it.
func TestAPathIsKnownAsRefusedByItsLastHopWhicheverTraceDrewTheRefusal(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	usual := routetest.Ending("A B C", route.Gap)
	f.traceOf("x", route.Trace{Route: usual, At: second(1)})
	f.open(1, 100, "C", f.moves(ledger.InferredChanged, "x"))
	for i, r := range []route.Route{
		routetest.Ending("A B", route.Dark), routetest.Ending("A B C", route.Unreachable),
		routetest.Ending("A B C C", route.Unreachable), routetest.Ending("A B C", route.Dark),
	} {
		if c := f.traceOf("x", route.Trace{Route: r, At: second(101 + 10*i)}).Change; c != nil {
			f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}})
		}
	}
	if gap, by, refused := f.VP("vp").GapBefore(f.dest("x")); !refused || by != addr("C") || !gap.Equal(usual) {
		t.Errorf("refused: %v, by %v, after the route %s", refused, by, spell(gap))
	}
}
