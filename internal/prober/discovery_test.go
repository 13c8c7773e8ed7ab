package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func simulated(t testing.TB, routers, dests int) *network.Network {
	s := scenario.Default()
	s.Network.Routers, s.Network.Destinations, s.Network.VantagePoints = routers, dests, 4
	s.Network.Noise.Churn, s.Start.Stale = 0, 0
	n, err := network.Build(s)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// onWire puts a world at a vantage point of a simulated network.
func onWire(t testing.TB, n *network.Network, vp int) *world {
	w, wire := newWorld(t, nil), n.NewWire()
	var rtt [1]time.Duration
	w.delays = func(packet.Probe) []time.Duration { return rtt[:] }
	w.answer = func(p packet.Probe) packet.Reply {
		dest, _ := n.DestOf(p.Dest)
		wire.Send(vp, network.Probe{At: w.now, Dest: dest, TTL: p.TTL})
		wire.Settle()
		e := &wire.Receive(vp)[0]
		if rtt[0] = e.RTT; e.Outcome != network.Answered {
			return packet.Reply{}
		}
		return n.Packet(e)
	}
	return w
}

// discoverAll measures every destination in random order, and returns the probes a path and the share that are right.
func discoverAll(t testing.TB, n *network.Network, vp int) (probes, right float64) {
	w := onWire(t, n, vp)
	todo, found, done := w.rand.Perm(len(n.Dests)), make([]*route.Route, len(n.Dests)), 0
	for done < len(n.Dests) {
		for len(todo) > 0 && w.core.backlog.Other+20*len(w.orders) < 1000 {
			w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Discover, Dest: n.Dests[todo[0]]})
			todo = todo[1:]
		}
		w.run(100 * time.Millisecond)
		for _, r := range w.results {
			dest, _ := n.DestOf(r.Dest)
			if found[dest], done = &r.Trace.Route, done+1; n.RouteAt(0, vp, dest).Matches(r.Trace.Route) {
				right++
			}
		}
		if len(todo)+len(w.orders)+len(w.core.jobs)+w.core.backlog.Other+len(w.core.Unacked()) == 0 {
			for dest, r := range found {
				if r == nil { // in the benchmark's long lists an order may wait too long, and a planner would give another
					if _, benchmark := t.(*testing.B); !benchmark {
						t.Fatalf("the order for %v gave no result", dest)
					}
					todo = append(todo, dest)
				}
			}
		}
		probes += float64(len(w.sent))
		w.sent, w.results, w.requests = w.sent[:0], w.results[:0], nil
	}
	return probes / float64(done), right / float64(done)
}

// A hop whose three probes are all lost is stored as silent, which the simulated loss does to one route in tens of thousands.
func TestLongListIsDiscoveredRightly(t *testing.T) {
	if probes, right := discoverAll(t, simulated(t, 4000, 20_000), 0); probes > 16 || right < 0.9999 {
		t.Errorf("%.1f probes a path, and %.3f%% of routes right", probes, 100*right)
	}
}

func TestShortListIsDiscoveredExactly(t *testing.T) {
	if _, right := discoverAll(t, simulated(t, 4000, 1000), 0); right != 1 {
		t.Errorf("%.2f%% of routes are right", 100*right)
	}
}

func TestDiscoveryTakesNoHopFromOtherPaths(t *testing.T) {
	usual, rare := path("A B x D E F Z"), path("A B y D E F Z")
	w := warmWorld(t)
	for i := range 1500 {
		truth := usual
		if i > 1200 && i%50 == 0 {
			truth = rare
		}
		w.answer = along(truth)
		got := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Discover, Known: &usual})
		if !got.Route.Equal(truth) || slices.ContainsFunc(got.Details, func(d route.Detail) bool { return d.Carried }) {
			t.Fatalf("path %d is %v, and was found as %v with %+v", i, truth, got.Route, got.Details)
		}
	}
}

var discover = probe.Order{Kind: probe.Trace, Purpose: probe.Discover}

// cost discovers some routes in turn, and returns the probes of the last.
func (w *world) cost(routes ...string) (probes int) {
	w.t.Helper()
	for _, text := range routes {
		w.answer, w.busy = along(path(text)), true
		got := w.measure(discover)
		if probes = got.probes; !got.Route.Equal(path(text)) {
			w.t.Fatalf("%s was found as %v", text, got.Route)
		}
	}
	return probes
}

func TestABranchIsAskedOnceWhenItHasComeBack(t *testing.T) {
	const x, y = "A x C D E F Z", "A y C D E F Z"
	if probes := warmWorld(t).cost(x, y, y, y); probes <= 7 {
		t.Errorf("a branch that may be a change takes only %d probes", probes)
	}
	if probes := warmWorld(t).cost(x, y, x, y, x); probes != 7 {
		t.Errorf("a balancer's branch takes %d probes", probes)
	}
}

func TestASilenceIsAskedOnceUnlessItsRouterHasEverAnswered(t *testing.T) {
	w, silent := warmWorld(t), slices.Repeat([]string{"A * * D E Z"}, 9)
	if probes := w.cost(silent...); probes != 6 {
		t.Errorf("a known silence takes %d probes", probes)
	}
	w.cost("A * C D E Z")
	if w.cost(silent...); len(slices.DeleteFunc(w.sent, func(p sentProbe) bool { return p.TTL != 3 })) != fullTries {
		t.Errorf("a router that has answered is asked %d times", len(w.sent))
	}
}

// BenchmarkDiscovery finds all routes of four vantage points of a full-size network, from nothing.
func BenchmarkDiscovery(b *testing.B) {
	n := simulated(b, 200_000, 250_000)
	for b.Loop() {
		var probes, right float64
		for vp := range n.VPs {
			p, r := discoverAll(b, n, vp)
			probes, right = probes+p/4, right+r/4
		}
		b.ReportMetric(probes, "probes/path")
		b.ReportMetric(100*right, "%right")
	}
}
