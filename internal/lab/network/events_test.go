package network

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// medium returns a network of 400,000 paths, with the events and further keys given as YAML.
func medium(t *testing.T, yaml string) scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("network: {routers: 8000, vantage_points: 80, destinations: 5000}\n"+yaml), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (p Paths) all() []path {
	paths, _ := p.sample(p.Count() + 1)
	return paths
}

func TestEveryKindComesNearItsSizeAndIsLocatable(t *testing.T) {
	n := build(t, everyKind(medium(t, "events: []"), 200, 5000))
	if len(n.Warnings) > 0 {
		t.Error(n.Warnings)
	}
	for _, o := range n.Occurrences {
		if size := float64(o.Affected.Count()); !near(size/float64(o.Event.Size), 1, 0.3) {
			t.Errorf("%s affects %g paths", o.Event.ID, size)
		}
		shows := func(p path) bool {
			hops := slices.Concat(n.Before(o, p.vp, p.dest).Hops, n.After(o, p.vp, p.dest).Hops)
			return slices.ContainsFunc(o.Cause, func(a route.Addr) bool { return slices.Contains(hops, a) })
		}
		if !slices.ContainsFunc(o.Affected.all(), shows) {
			t.Errorf("%s: no affected path shows an address of %s", o.Event.ID, o.What)
		}
	}
}

func TestSpreadAndNearWinOverSize(t *testing.T) {
	n := build(t, medium(t, `events:
  - {id: wide, at: 0s, size: 2000, spread: wide, undo_after: 5s}
  - {id: narrow, at: 10s, size: 2000, spread: narrow, undo_after: 5s}
  - {id: narrow-and-huge, at: 20s, size: 300000, spread: narrow, undo_after: 5s}
  - {id: first, at: 30s, size: 10000}
  - {id: second, at: 40s, size: 3000, near: first}`))
	for _, o := range n.Occurrences {
		_, busiest := o.Affected.Busiest()
		share := float64(busiest) / float64(o.Affected.Count())
		if o.Event.Spread == scenario.Wide && share > 12.0/80 || o.Event.Spread == scenario.Narrow && share <= 0.2 {
			t.Errorf("%s: one vantage point has %.2f of the paths", o.Event.ID, share)
		}
	}
	if len(n.Warnings) != 1 || !strings.Contains(n.Warnings[0], "narrow-and-huge: changes") {
		t.Errorf("got the warnings %q, want one on the size of narrow-and-huge", n.Warnings)
	}
	first, second := n.Occurrences[3], n.Occurrences[4]
	fresh := slices.DeleteFunc(second.Affected.all(), func(p path) bool { return first.Affected.Has(p.vp, p.dest) })
	if 4*len(fresh) > 3*second.Affected.Count() {
		t.Errorf("%d of the second event's %d paths are not the first's", len(fresh), second.Affected.Count())
	}
}

func TestAnImpossibleEventIsAnError(t *testing.T) {
	s := tiny(1)
	s.Events = []scenario.Event{scenario.DefaultEvent()}
	s.Network.Noise.SilentRouters, s.Network.Noise.SilentDestinations = 1, 1
	if _, err := Build(s); err == nil || !strings.Contains(err.Error(), "event a: found no link_down") {
		t.Errorf("with nothing to see, got %v", err)
	}
}

func TestConvergenceUndoAndRepeat(t *testing.T) {
	s := medium(t, "events: [{at: 10s, kind: depeer, size: 20000, converge: 10s, undo_after: 30s, repeat: 2, every: 60s}]")
	s.Network.Noise.Churn = 0
	n, passing := build(t, s), map[route.Stop]int{}
	if len(n.Occurrences) != 2 {
		t.Fatalf("got %d occurrences", len(n.Occurrences))
	}
	for _, o := range n.Occurrences {
		paths, _ := o.Affected.sample(300)
		for _, p := range paths {
			was, is := n.Before(o, p.vp, p.dest), n.After(o, p.vp, p.dest)
			for at, want := range map[time.Duration]Truth{o.At - 1: was, o.Converged(): is, o.Undo - 1: is, o.Undo + 10*time.Second: was} {
				if got := n.RouteAt(at, p.vp, p.dest); !got.Equal(want.Route) {
					t.Fatalf("at %s the route is %s, want %s", at, got.Route, want.Route)
				}
			}
			passing[n.RouteAt(o.At+5*time.Second, p.vp, p.dest).Stop]++
			passing[n.RouteAt(o.Undo+5*time.Second, p.vp, p.dest).Stop]++
		}
	}
	if passing[route.Loop] == 0 || passing[route.Reached] == 0 {
		t.Errorf("half way through convergence, routes end %v; want some to loop and some to arrive", passing)
	}
}

func TestAFailedLinkDropsPacketsBeforeRoutersKnow(t *testing.T) {
	s := medium(t, "events: [{at: 10s, size: 3000, converge: 10s}]")
	s.Network.Noise = scenario.Noise{}
	n := build(t, s)
	o := n.Occurrences[0]
	for _, p := range o.Affected.all() {
		if was, is := n.Before(o, p.vp, p.dest), n.RouteAt(o.At, p.vp, p.dest); is.Stop != route.Dark || !slices.Equal(is.Hops, was.Hops[:len(is.Hops)]) {
			t.Fatalf("as the link fails, %s becomes %s", was.Route, is.Route)
		}
	}
}

func TestImportsAreTrueUnlessStale(t *testing.T) {
	s := medium(t, "events: []\nstart: {stale: 0.05}")
	s.Network.Destinations = 1000
	n, nearEdge := build(t, s), 0
	for vp := range n.VPs {
		for dest := range n.Dests {
			imported, _ := n.Import(vp, dest, nil)
			truth := n.RouteAt(-1, vp, dest)
			if whole := truth.some(imported.Equal); whole == n.Stale().Has(vp, dest) || imported.Stop.Broken() {
				t.Fatalf("the import is %s and the truth %s, but stale is %t", imported, truth.Route, whole)
			}
			if zones := route.Diff(imported, truth.Route); n.Stale().Has(vp, dest) && len(zones) > 0 && len(truth.Hops)-zones[0].NewAt <= 6 {
				nearEdge++
			}
		}
	}
	if stale := float64(n.Stale().Count()); !near(stale/80_000, 0.05, 0.004) || float64(nearEdge) < 0.75*stale {
		t.Errorf("%g of 80,000 imports are stale, %d of them within 6 hops of the end", stale, nearEdge)
	}
}

func TestChurnKeepsItsRateAndIsAccountedFor(t *testing.T) {
	s := medium(t, "events: []\nduration: 6h\nstart: {warmup: 6h}")
	n := build(t, s)
	changes := 0
	for _, touch := range n.background {
		changes += len(touch.vps)
	}
	if want := 0.2 * 400_000 / 2; !near(float64(changes)/want, 1, 0.15) {
		t.Errorf("%d path changes in half a day, want %g", changes, want)
	}
	touched := n.Background(0)
	for dest := range n.Dests {
		for vp := 0; vp < len(n.VPs); vp += 8 {
			was, is := n.RouteAt(-s.Start.Warmup, vp, dest), n.RouteAt(0, vp, dest)
			if !touched.Has(vp, dest) && !was.some(func(r route.Route) bool { return is.Matches(r) }) {
				t.Fatalf("%s became %s unnoted", was.Route, is.Route)
			}
		}
	}
}

// The smallest and the most lopsided networks that a scenario may ask for must work too.
func TestExtremes(t *testing.T) {
	for i, network := range []string{
		"routers: 50, vantage_points: 1, destinations: 1, noise: none",
		"routers: 50, vantage_points: 300, destinations: 20, placement: internet",
		"routers: 60, vantage_points: 3, destinations: 30000, ipv6: 1",
		"routers: 3000, vantage_points: 5, destinations: 50, noise: {per_packet_balancers: 1, hidden_tunnels: 1, loss: 1, churn: 1000}",
	} {
		s, err := scenario.Parse(fmt.Appendf(nil, "seed: %d\nnetwork: {%s}\nstart: {stale: 1}\nevents: [{size: 1}, {kind: blackhole, share: 1}]", i, network), "")
		if err != nil {
			t.Fatal(err)
		}
		n := build(t, s)
		if g := n.fabric.(*internet); len(g.routers) != s.Network.Routers || len(n.Dests) != s.Network.Destinations || n.Stale().Count() > len(n.Dests)*len(n.VPs) {
			t.Errorf("%s gave %d routers and %d destinations", network, len(g.routers), len(n.Dests))
		}
		n.Warm()
	}
}
