package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// behindNAT returns a world in which the path's own flow takes the first route, and other flows any of them.
func behindNAT(t *testing.T) (*world, func(routes ...string)) {
	w := warmWorld(t)
	w.restart(Config{Source: packet.Source{V4: addr("me"), Flow: packet.DefaultFlow(packet.UDP)}})
	w.run(2 * time.Second)
	return w, func(routes ...string) {
		w.answer = func(p packet.Probe) packet.Reply { return along(path(routes[int(p.Variant)%len(routes)]))(p) }
	}
}

func TestANewPortAtTheNATIsNoChange(t *testing.T) {
	for _, routes := range [][]string{
		{"A B x E Z", "A B C E Z"},
		{"A B x y E Z", "A B C D E Z"},
		{"A B x y E Z", "A B * D E Z"},
		{"A B x y E Z", "A B C E Z"},
		{"A x C y E Z", "A B C D E Z"},
		{"A B x y", "A B C D"},
		{"A s Z", "A t Z", "A u Z", "A v Z", "A w Z", "A x Z", "A y Z", "A B Z"},
	} {
		w, network := behindNAT(t)
		network(routes...)
		known := path(routes[len(routes)-1])
		got := w.measure(trace(known))
		if !got.Route.Equal(known) || got.Mixed || len(got.Details) != len(known.Hops) {
			t.Errorf("%q: got %v", routes, got.Route)
		}
		for ttl := 1; ttl <= len(known.Hops) && len(path(routes[0]).Hops) == len(known.Hops); ttl++ {
			w.measure(probe.Order{TTLs: [3]uint8{uint8(ttl)}})
			if hop := w.results[0].Hop; hop.Answers() && known.At(ttl).Answers() && hop != known.At(ttl) {
				t.Errorf("%q: a check of TTL %d gave %v", routes, ttl, hop)
			}
		}
	}
}

func TestABranchFailsAndReturnsBehindANAT(t *testing.T) {
	w, network := behindNAT(t)
	north, south := "A B n E Z", "A B s E Z"
	step := func(what, known string, want route.Route) {
		t.Helper()
		if got := w.measure(trace(path(known))); !got.Route.Equal(want) {
			t.Errorf("%s: got %v, want %v", what, got.Route, want)
		}
	}
	network(south)
	step("the failure", north, path(south))
	if got := w.measure(trace(path(north))); got.probes > 10 {
		t.Errorf("the next path took %d probes", got.probes)
	}
	w.run(time.Minute)
	network(north, south)
	step("the return", south, path(north))
	network(south, north)
	step("a new port", north, path(north))
	network(north, south)
	step("another", south, path(south))
	network("A B", south)
	step("a black hole on one branch", north, stopped("A B", route.Dark))
}
