package eval

import (
	"io"
	"testing"

	"changewatch.dev/changewatch/internal/lab/network"
)

// The black hole joins the first sites of a de-peering, which have no root yet.
func TestAHoleThatIsSplitOffTakesNoneOfTheOtherEventsProofs(t *testing.T) {
	const scenario = `
seed: 62108
duration: 70s
budget: 36
network: {routers: 24000, vantage_points: 30, destinations: 30000}
events:
  - {id: link, at: 10s, kind: link_down, size: 15000, converge: 1s, undo_after: 125s}
  - {id: depeer, at: 13s, kind: depeer, size: 8000, converge: 15s, undo_after: 125s}
  - {id: shift, at: 16s, kind: prefix_shift, size: 6000, converge: 10s, undo_after: 125s}
  - {id: peering, at: 19s, kind: new_peering, size: 3000, converge: 15s, undo_after: 125s}
  - {id: hole, at: 22s, kind: blackhole, size: 2000, undo_after: 125s}
  - {id: router, at: 25s, kind: router_down, size: 8000, converge: 2s, undo_after: 125s}
`
	net, err := network.Build(parse(t, scenario))
	if err != nil {
		t.Fatal(err)
	}
	run, err := Play(t.Context(), net, Config{Shards: 16, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	if n := run.Result.FalseVerified; n > 0 {
		t.Errorf("%d paths are shown as verified by a probe from before their event", n)
	}
}
