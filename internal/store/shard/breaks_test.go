package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestALoopOrRefusalIsCurrentOnceItHasOutlastedConvergence(t *testing.T) {
	for _, r := range []route.Route{routetest.Ending("A B A B", route.Loop), routetest.Ending("A B", route.Unreachable)} {
		f := newFixture(t)
		f.load("vp", "A B C x")
		c := f.traceOf("x", route.Trace{Route: r, At: second(10)}).Change
		f.open(1, 10, "C", f.moves(ledger.Changed, "x"))
		f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}})
		f.traceOf("x", route.Trace{Route: r, At: second(30)})
		f.want(f.stalenesses("x"), "[suspected]")
		f.traceOf("x", route.Trace{Route: r, At: second(50)})
		f.check("x", 1, "A", 70)
		f.want(f.stalenesses("x"), "[fresh]")
		f.undo(1, 1, 71)
		f.want(f.stalenesses("x"), "[suspected]")
	}
}
