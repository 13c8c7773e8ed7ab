//go:build knownissues

package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAZonesUnprobedPathsAreNotCalledUnchanged(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 10).Change.Key, Correction, 0}}})
	f.want(f.zoneAccount("vp", "x", 10)["inferred_unchanged"], "0")
}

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
