//go:build knownissues

package eval

import (
	"fmt"
	"io"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// This is the outside audit's check 4i, on its network. A vantage point can probe all its paths in five seconds.
func TestNoPathOfASmallNetworkWaitsForBudgetAfter45Seconds(t *testing.T) {
	const scenario = `
seed: %d
duration: 62s
budget: 50
network: {routers: 2000, vantage_points: 12, destinations: 200, noise: {per_packet_balancers: 0, churn: 20}}
events:
  - {id: partial, at: 10s, kind: prefix_shift, size: 100, converge: 1s}
`
	for seed := 902; seed < 912; seed++ {
		net, err := network.Build(parse(t, fmt.Sprintf(scenario, seed)))
		if err != nil {
			t.Fatal(err)
		}
		run, err := Play(t.Context(), net, Config{Shards: 16, Progress: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range run.cluster.members {
			for _, l := range m.state.Events() {
				e := run.cluster.catalog.Events().Get(l.ID)
				if n := l.Counts[ledger.Budget]; n > 0 && e != nil && e.Opened != 0 && run.clusterTime().Sub(e.Began) > 45*time.Second {
					t.Fatalf("with seed %d, %d paths of event %d wait for budget", seed, n, e.ID)
				}
			}
		}
	}
}
