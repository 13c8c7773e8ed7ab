package rival_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/rival"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
)

// One probe on every path of this network takes over two minutes.
const site = `
budget: 30
duration: 80s
network: {routers: 4000, vantage_points: 16, destinations: 4000, noise: none}
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(name, text string, shards int) *score.Result {
	net := must(network.Build(must(scenario.Parse([]byte(text), "test.yaml"))))
	return must(eval.Play(context.Background(), net, eval.Config{Strategy: must(rival.Named(name)), Shards: shards, Progress: io.Discard})).Result
}

func play(t *testing.T, name, rest string) (*score.Result, string) {
	r := run(name, site+rest, 2)
	var table strings.Builder
	_ = r.WriteTable(&table)
	if err := r.ErrBut("false_complete"); err != nil { // a rival has no audit, and cannot say what it lacks
		t.Errorf("the run failed, since %v:\n%s", err, &table)
	}
	return r, table.String()
}

func TestEachMethodFindsMoreOfAFailureThanTheOneBeforeIt(t *testing.T) {
	const failure = "events: [{at: 5s, kind: link_down, size: 1000, spread: wide, converge: 2s, undo_after: 50s}]"
	before := 0.0
	for _, name := range []string{"sweep", "dtrack", "zones"} {
		recall := 0.0
		for seed := range 4 {
			r, table := play(t, name, fmt.Sprintf("seed: %d\n%s", seed+1, failure))
			e := r.Events[0]
			if recall += e.Recall120 / 4; e.Verified120 < 0.9*e.Recall120 {
				t.Errorf("%s reported paths that no probe showed to have moved:\n%s", name, table)
			}
			if name == "zones" && (e.Reach == nil || e.Undo == nil) {
				t.Errorf("zones must reach a lone failure, and see its undo:\n%s", table)
			}
		}
		if recall <= 1.5*before {
			t.Errorf("%s found %.3f of the paths, and the method before it %.3f", name, recall, before)
		}
		before = recall
	}
}

func TestZonesFindsPathsThatMoveLate(t *testing.T) {
	if r, table := play(t, "zones", "events: [{at: 5s, kind: depeer, size: 500, spread: wide, converge: 25s}]"); r.Events[0].Recall120 < 0.95 {
		t.Errorf("paths were missed:\n%s", table)
	}
}

func TestStaleImportsSeldomOpenAnEvent(t *testing.T) {
	if r, table := play(t, "zones", "events: []"); r.ReportedEvents > 3 {
		t.Errorf("over a thousand stale imports opened too many events:\n%s", table)
	}
}

func TestZonesReachesOneEventAfterAnotherWithoutSilencingRouters(t *testing.T) {
	const noisy = `
budget: 100
duration: 130s
network: {placement: internet, routers: 6000, vantage_points: 32, destinations: 8000, noise: {rate_limited_routers: 0.5, icmp_rate: 15}}
events:
  - {at: 20s, kind: link_down, size: 1000, spread: wide, undo_after: 40s}
  - {at: 80s, kind: router_down, size: 500, spread: wide}
`
	r := run("zones", noisy, 8)
	var table strings.Builder
	if _ = r.WriteTable(&table); r.Events[0].Reach95 == nil || r.Events[1].Reach95 == nil || 20*r.ICMPDropped > r.Probes {
		t.Errorf("it must find 95%% of each, with under 5%% of its probes dropped:\n%s", &table)
	}
}
