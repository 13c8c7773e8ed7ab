package eval

import "testing"

// The router's failure takes one of two ways from paths that a balancer sprays, and some were imported on that one.
func TestOnlyPathsThatLostAWayAreChangedBehindABalancer(t *testing.T) {
	const scenario = `
seed: 200151
duration: 70s
budget: 36
network:
  routers: 24000
  vantage_points: 30
  destinations: 30000
  placement: internet
  ipv6: 0.2
  noise: {loss: 0.01, rate_limited_routers: 0.2, icmp_rate: 60, per_flow_balancers: 0.15}
start: {stale: 0.005, warmup: 20s}
events:
  - {id: e1, at: 10s, kind: router_down, size: 13377, converge: 1s}
`
	if r := scores(t, parse(t, scenario), "changewatch"); r.FalseChanged > 0 || r.ChangedByLostWay == 0 {
		t.Error(show(r))
	}
}
