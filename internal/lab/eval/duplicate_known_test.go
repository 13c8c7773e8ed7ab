//go:build knownissues

package eval

import (
	"fmt"
	"testing"
)

func TestALinkThatFailsSlowlyIsOneEvent(t *testing.T) {
	const scenario = `
seed: %d
duration: 80s
budget: 50
network: {routers: 2000, vantage_points: 12, destinations: 200}
events:
  - {id: slow, at: 10s, kind: link_down, size: 500, converge: 10s}
`
	for seed := range 30 {
		if n := scores(t, parse(t, fmt.Sprintf(scenario, seed+1)), "changewatch").Events[0].Duplicates; n > 0 {
			t.Fatalf("with seed %d it is shown as %d events", seed+1, n+1)
		}
	}
}
