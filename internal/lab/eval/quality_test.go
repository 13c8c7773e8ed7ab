package eval

import (
	"io"
	"testing"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

func played(t testing.TB, text string) *Run {
	s, err := scenario.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	net, err := network.Build(s)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Play(t.Context(), net, Config{Shards: 4, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestASlowLinkAndALossyOneAreFound(t *testing.T) {
	t.Parallel()
	r := played(t, `{duration: 125s, budget: 50, network: {routers: 2000, vantage_points: 6, destinations: 1000}, events: [],
degradations: [{at: 60s, size: 500, delay: 20ms}, {at: 60s, size: 800, loss: 0.1}]}`).Result
	if *r.DegradationsFound != 1 || *r.FalseDegradations != 0 {
		t.Errorf("found %+v, and %d false ones", r.Degradations, *r.FalseDegradations)
	}
}
