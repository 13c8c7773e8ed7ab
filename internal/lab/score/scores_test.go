package score

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestFloorIsJustEnough(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		held, budget := rapid.SliceOfN(rapid.IntRange(0, 100_000), 1, 50).Draw(t, "held"), rapid.IntRange(1, 1000).Draw(t, "budget")
		seconds := floor(held, budget)
		all, probed := 0.0, 0.0
		for _, n := range held {
			all, probed = all+float64(n), probed+min(float64(n), seconds*float64(budget))
		}
		if math.Abs(probed-0.99*all) > 1e-3 {
			t.Fatalf("%v s is enough for %v of %v paths", seconds, probed, all)
		}
	})
}

func TestDrawIsFair(t *testing.T) {
	sets := []*roaring.Bitmap{roaring.BitmapOf(7), none, roaring.BitmapOf(1, 2, 3, 70_000)}
	random, drawn := rand.New(rand.NewPCG(1, 1)), map[Path]int{}
	for range 5000 {
		paths := draw(random, sets, 2)
		if len(slices.Compact(paths)) != 2 {
			t.Fatalf("drew %v", paths)
		}
		drawn[paths[0]]++
		drawn[paths[1]]++
	}
	for p, n := range drawn {
		if !sets[p.VP].Contains(p.Dest) || n < 1850 || n > 2150 {
			t.Errorf("%v was drawn %d times, not about 2,000", p, n)
		}
	}
	if all := draw(random, sets, 9); len(all) != 5 {
		t.Errorf("drew %v of 5 paths", all)
	}
}

// The scorer converts one to the other by number.
func TestAPIAndLedgerNumberStatesAlike(t *testing.T) {
	for state := ledger.Pending; state < ledger.States; state++ {
		if name := api.Name(api.PathState(state)); name != state.String() {
			t.Errorf("state %d is %s in the API and %s in the ledger", state, name, state)
		}
	}
}

func TestOnlyBalancersMovePathsByHash(t *testing.T) {
	for balancers, want := range map[string]bool{"0": false, "1": true} {
		net, err := build(`
seed: 5
duration: 20s
network: {routers: 3000, vantage_points: 10, destinations: 1000, noise: {per_packet_balancers: 0, per_flow_balancers: ` + balancers + `}}
events: [{id: a, at: 10s, kind: link_up, size: 500}]
`)
		if err != nil {
			t.Fatal(err)
		}
		s := New(Config{}, net, nil)
		if got := s.hashedShare(s.occurrences[0]); (got > 0) != want {
			t.Errorf("with a share of %s balancers, hashed is %v", balancers, got)
		}
	}
}
