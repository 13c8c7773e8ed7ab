package eval

import "testing"

// Some paths leave other hops, and a small one can be found over 10 s after the link.
func TestOneLinksFailureIsOneEventOnASmallBudget(t *testing.T) {
	const scenario = `
seed: 4711
duration: 110s
budget: 30
network: {routers: 20000, vantage_points: 100, destinations: 3000, ipv6: 0.1}
start: {routes: known}
events:
  - {id: core, at: 60s, kind: link_down, size: 12000, converge: 2s, undo_after: 45s}
`
	if n := scores(t, parse(t, scenario), "changewatch").Events[0].Duplicates; n > 0 {
		t.Errorf("it is shown as %d events", n+1)
	}
}
