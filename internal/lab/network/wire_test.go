package network

import (
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

// exchange sends one step's probes, from all vantage points at once.
func exchange(w *Wire, probesOf func(vp int) []Probe) [][]Exchange {
	all := make([][]Exchange, len(w.lanes))
	cores.Each(len(all), func(vp int) {
		for _, p := range probesOf(vp) {
			w.Send(vp, p)
		}
	})
	w.Settle()
	cores.Each(len(all), func(vp int) { all[vp] = slices.Clone(w.Receive(vp)) })
	return all
}

// sweep probes every TTL of every path at one time.
func sweep(n *Network, at time.Duration) func(int) []Probe {
	return func(int) (probes []Probe) {
		for dest := range n.Dests {
			for ttl := range uint8(24) {
				probes = append(probes, Probe{At: at, Dest: dest, TTL: ttl + 1})
			}
		}
		return probes
	}
}

func near(got, want, slack float64) bool { return math.Abs(got-want) <= slack }

func TestRepliesAgreeWithTheTruthAtAnyMoment(t *testing.T) {
	s := overlapping(3)
	s.Network.Noise.RateLimitedRouters, s.Network.Noise.Loss = 0, 0.1
	n := build(t, s)
	w, outcomes := n.NewWire(), map[Outcome]float64{}
	for at := time.Duration(0); at < s.Duration; at += 2300 * time.Millisecond {
		for vp, exchanges := range exchange(w, sweep(n, at)) {
			for path := range slices.Chunk(exchanges, 24) {
				truth := n.RouteAt(at, vp, path[0].Dest)
				for _, e := range path {
					outcomes[e.Outcome]++
					if !truth.Admits(int(e.TTL), e.From) || (e.Outcome == Unanswered) == e.From.Answers() ||
						e.From.Answers() && (e.Kind == packet.Arrived) != (e.From == n.Dests[e.Dest]) {
						t.Fatalf("at %s, %+v on the route %s", at, e, truth.Route)
					}
				}
			}
		}
	}
	if lost := outcomes[Lost] / (outcomes[Lost] + outcomes[Answered]); !near(lost, 0.1, 0.005) || outcomes[Limited] > 0 {
		t.Errorf("%.3f of the replies were lost and %g limited, want 0.1 and none", lost, outcomes[Limited])
	}
}

func TestOneRationServesAllVantagePoints(t *testing.T) {
	s := tiny(2)
	s.Network.Destinations, s.Network.Noise = 1, scenario.Noise{RateLimitedRouters: 1, ICMPRate: 10}
	n := build(t, s)
	w, answered := n.NewWire(), make([]float64, len(n.VPs))
	// Each asks the destination's own router 10 times a second, for 200 s.
	for at := time.Duration(0); at < 200*time.Second; at += 100 * time.Millisecond {
		lastRouter := func(vp int) []Probe { return []Probe{{At: at, TTL: uint8(len(n.RouteAt(0, vp, 0).Hops) - 1)}} }
		for vp, exchanges := range exchange(w, lastRouter) {
			if exchanges[0].Outcome == Answered {
				answered[vp]++
			}
		}
	}
	total := 0.0
	for vp, got := range answered {
		if total += got; !near(got, 250, 30) {
			t.Errorf("vantage point %d got %g replies, not its even share of 250", vp, got)
		}
	}
	if !near(total, 2000, 10) || w.Log().MaxProbesPerRouter != 80 {
		t.Errorf("the router answered %g and saw at most %d a second, want 2000 and 80", total, w.Log().MaxProbesPerRouter)
	}
}

func TestSameResultsOnAnyNumberOfCores(t *testing.T) {
	run := func(cores int) []any {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		n := build(t, overlapping(4))
		w, all := n.NewWire(), []any{n.VPs, n.Dests, n.Prefixes, n.Warnings, n.background}
		for _, o := range n.Occurrences {
			paths, _ := o.Affected.sample(math.MaxInt)
			all = append(all, o.What, o.Cause, paths, exchange(w, sweep(n, o.At+time.Second)))
		}
		return append(all, w.Log())
	}
	if !reflect.DeepEqual(run(1), run(7)) {
		t.Error("one core and seven give different networks or replies")
	}
}

func TestAnotherFlowMayTakeAnotherRoute(t *testing.T) {
	for _, balancers := range []float64{0, 1} {
		s := tiny(1)
		s.Network.Noise = scenario.Noise{PerFlowBalancers: balancers}
		n, differ := build(t, s), false
		for _, p := range sweep(n, 0)(0) {
			own, _ := n.fabric.answer(0, &p, 1)
			p.Flow = 99
			other, _ := n.fabric.answer(0, &p, 1)
			differ = differ || own.From != other.From
		}
		if differ != (balancers > 0) {
			t.Errorf("with a share of %g of balancers, flows differ: %t", balancers, differ)
		}
	}
}

func TestLogKeepsWhatItIsGiven(t *testing.T) {
	seen := rapid.Custom(func(t *rapid.T) Seen {
		return Seen{
			At:   time.Duration(rapid.Int64Range(-1e12, 1e12).Draw(t, "at")) * time.Microsecond,
			Dest: rapid.IntRange(0, 5_000_000).Draw(t, "dest"), TTL: rapid.IntRange(1, route.MaxHops).Draw(t, "ttl"),
			Outcome: Outcome(rapid.IntRange(0, 3).Draw(t, "outcome")),
		}
	})
	seeded.Check(t, func(t *rapid.T) {
		log, want := newLog(1), slices.Repeat(rapid.SliceOf(seen).Draw(t, "probes"), 300)
		for _, s := range want {
			log.add(0, s)
		}
		snapshot := log.Snapshot()
		log.add(0, Seen{})
		if got := slices.Collect(snapshot.Probes(0)); !slices.Equal(got, want) {
			t.Fatalf("got %d probes that differ from the %d given", len(got), len(want))
		}
	})
}
