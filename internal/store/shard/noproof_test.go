package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// D has run out of replies, and the trace has taken the balancer's other way.
func TestABalancerAndARationTogetherAreNoProof(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	f.traceOf("x", route.Trace{Route: routetest.Ending("A B C D", route.Gap), At: second(1)})
	f.decide(Decisions{Varying: []route.Addr{addr("B"), addr("E")}})
	f.traceOf("x", route.Trace{Route: routetest.Ending("A E C", route.Dark), At: second(101)})
	f.open(1, 100, "D", f.moves(ledger.Changed, "x"))
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("x")), "inferred_changed")
}

func TestTheOldRouteAfterASilenceIsNoProof(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	whole := routetest.Ending("A B C", route.Gap)
	f.traceOf("x", route.Trace{Route: whole, At: second(1)})
	for i, r := range []route.Route{routetest.Ending("A", route.Dark), whole, routetest.Ending("A B", route.Dark)} {
		c := f.traceOf("x", route.Trace{Route: r, At: second(101 + 20*i)}).Change
		f.decide(Decisions{Fates: []Fate{{c.Key, [...]FateKind{InEvent, Undo, InEvent}[i], 1}}})
	}
	f.open(1, 100, "C", f.moves(ledger.Changed, "x"))
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("x")), "inferred_changed")
}

// The second event has taken B for a site too, since paths that were still stored across it have left it.
func TestAnEarlierEventsDetourThatStillCrossesASiteIsNoProof(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A G B C x")
	f.open(1, 10, "B")
	f.decide(Decisions{Fates: []Fate{{f.trace("A G E C x", 101).Change.Key, InEvent, 1}}})
	f.open(2, 100, "G B", f.moves(ledger.Changed, "x"))
	held := f.Event(2).Account(f.VP("vp"))
	f.want(held.State(f.dest("x")), "inferred_changed")
	f.trace("A F C x", 110)
	f.want(held.State(f.dest("x")), "changed")
}

// The first trace only carried the hop before the silence over.
func TestTracesThatDrewNoReplyAreNoProof(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.open(1, 100, "B", f.moves(ledger.InferredChanged, "x"))
	c := f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), Details: []route.Detail{{Carried: true}}, At: second(101)}).Change
	f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}})
	f.traceOf("x", route.Trace{Route: route.Route{Stop: route.Dark}, At: second(111)})
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("x")), "inferred_changed")
	f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), At: second(121)})
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("x")), "changed")
}
