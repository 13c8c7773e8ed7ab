package chaos

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	seeds     = flag.Uint64("seeds", 0, "run this many seeds of each workload, and not the usual few")
	firstSeed = flag.Uint64("first", 1, "the first of those seeds")
	oneSeed   = flag.Uint64("seed", 0, "run this seed alone, and tell its story")
	hunted    = flag.String("until", "", "report only breaches whose text has this, and stop at the first")
)

// usual is how many seeds of each workload run by default.
var usual = map[Workload]uint64{Plain: 100, Product: 24, Members: 30, Losses: 20, Busy: 20, Restarts: 20, Upgrades: 20, Descents: 20, Growth: 20, ProductGrowth: 12}

func TestSeeds(t *testing.T) {
	for _, w := range []Workload{Plain, Product, Members, Losses, Busy, Restarts, Upgrades, Descents, Growth, ProductGrowth} {
		t.Run(string(w), func(t *testing.T) {
			if *oneSeed != 0 {
				if result := Run(w, *oneSeed, os.Stdout); len(result.Broken) > 0 {
					t.Fatal(result)
				}
				return
			}
			count := *seeds
			if count == 0 {
				count = usual[w]
			}
			if testing.Short() {
				count = min(count, 4)
			}
			totals := runSeeds(t, w, count)
			for _, what := range slices.Sorted(maps.Keys(totals)) {
				t.Logf("%10d %s", totals[what], what)
			}
			for _, what := range []string{"acknowledgements", "reads", "replicas audited", "snapshots", "old disks", "empty disks", "servers removed", "cut links"} {
				if totals[what] == 0 && count >= usual[w] && !t.Failed() {
					t.Errorf("the runs had no %s", what)
				}
			}
		})
	}
}

func runSeeds(t *testing.T, w Workload, count uint64) map[string]int {
	var mu sync.Mutex
	totals, found := map[string]int{}, false
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		runs.Go(func() error {
			mu.Lock()
			skip := found
			mu.Unlock()
			if skip {
				return nil
			}
			result := Run(w, seed, nil)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range result.Counts {
				totals[what] += n
			}
			hit := strings.Contains(result.String(), *hunted)
			found = found || *hunted != "" && hit
			if len(result.Broken) > 0 && hit {
				t.Errorf("%vreplay: go test ./internal/lab/chaos -run Seeds/%s -seed %d", result, w, seed)
			}
			return nil
		})
	}
	_ = runs.Wait() // none returns an error
	return totals
}

func TestASeedReplays(t *testing.T) {
	for _, w := range []Workload{Plain, Product, Members, Losses, Busy, Restarts, Upgrades, Descents, Growth, ProductGrowth} {
		for seed := range uint64(4) {
			var story strings.Builder
			if first, again := Run(w, seed, nil), Run(w, seed, &story); first.Digest != again.Digest || !maps.Equal(first.Counts, again.Counts) {
				t.Errorf("seed %d of %s went differently the second time", seed, w)
			}
		}
	}
}
