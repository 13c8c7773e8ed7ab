package eval

import (
	"io"
	"testing"

	"changewatch.dev/changewatch/internal/lab/network"
)

const rationed = `
seed: 5163
duration: 335s
budget: 20
network:
  {routers: 10000, vantage_points: 12, destinations: 8000, placement: internet, ipv6: 0.4,
   noise: {loss: 0.01, rate_limited_routers: 0.3, icmp_rate: 6, per_flow_balancers: 0.4}}
start: {stale: 0.005, warmup: 20s}
events:
  - {id: e1, at: 10s, kind: blackhole, size: 141, converge: 0s, undo_after: 150s}
  - {id: e2, at: 63s, kind: link_down, size: 1128, converge: 2s, undo_after: 165s}
  - {id: e3, at: 118s, kind: link_down, size: 1446, converge: 1s, near: e1, undo_after: 193s}
  - {id: e4, at: 148s, kind: link_down, size: 145, converge: 0s, undo_after: 66s}
  - {id: e5, at: 178s, kind: depeer, size: 100, converge: 0s, undo_after: 204s}
  - {id: e6, at: 210s, kind: link_down, size: 162, converge: 3s, undo_after: 62s}
`

func TestAChangeHasItsFateThoughTheTestOfABalancerIsHeldUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 15 s")
	}
	net, err := network.Build(parse(t, rationed))
	if err != nil {
		t.Fatal(err)
	}
	run, err := Play(t.Context(), net, Config{Shards: 2, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	// These kinds are known issues where events overlap.
	if err := run.Result.ErrBut("repair_events", "false_stays", "wrong_old_routes"); err != nil {
		t.Error(err)
	}
}
