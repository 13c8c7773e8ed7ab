package network

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

func TestOnlyTheGatewayMayBeProbedBesidesTheDestinations(t *testing.T) {
	s, err := scenario.Parse([]byte("network: {routers: 1000, vantage_points: 2, destinations: 50, noise: none}\nevents: []"), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Build(s)
	if err != nil {
		t.Fatal(err)
	}
	r := n.RouteAt(0, 0, 7).Route
	for _, c := range []struct {
		hop  int
		ttl  uint8
		want bool
	}{{1, 1, true}, {1, 2, false}, {2, 1, false}, {len(r.Hops), 9, true}} {
		if _, ok := n.Carrier(0, r.At(c.hop), c.ttl); ok != c.want {
			t.Errorf("a probe to hop %d with TTL %d is carried: %t", c.hop, c.ttl, ok)
		}
	}

	w := n.NewWire()
	w.Send(0, Probe{Dest: 7, TTL: 1, ToGateway: true})
	w.Settle()
	answer, logged := w.Receive(0)[0], slices.Collect(w.Log().Probes(0))
	if answer.Outcome != Answered || len(logged) != 1 || logged[0].Outcome != Lost {
		t.Errorf("a probe to the gateway must be answered, and logged as load alone: %+v, %+v", answer, logged)
	}
}
