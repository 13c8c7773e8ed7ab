package score

import (
	"context"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// grouper has an open event for each of the sets that it is given for a time.
type grouper struct {
	*player
	sets func(now time.Duration, vp int) []*roaring.Bitmap
}

func (g grouper) News(context.Context) (events []Event, accounts []Account, _ error) {
	for vp := 0; vp < len(g.net.VPs) && g.now >= g.o.At+delay; vp++ {
		for i, paths := range g.sets(g.now, vp) {
			if accounts = append(accounts, Account{event.ID(i + 1), 1, vp, States{ledger.InferredChanged: paths}}); vp == 0 {
				events = append(events, Event{ID: event.ID(i + 1), Round: 1, Status: event.Open, Began: start.Add(g.o.At)})
			}
		}
	}
	return events, accounts, nil
}

func TestSwallowingAndBriefGuessesAreCaught(t *testing.T) {
	net, err := build(`
seed: 2
duration: 30s
network: {routers: 600, vantage_points: 10, destinations: 1000, noise: none}
start: {stale: 0.2}
events:
  - {id: large, at: 5s, kind: link_down, size: 1500}
  - {id: small, at: 6s, kind: link_down, size: 500, near: large}
`)
	if err != nil {
		t.Fatal(err)
	}
	large, small := net.Occurrences[0].Affected, net.Occurrences[1].Affected
	var unmoved network.Paths
	shared, owed := 0, 0
	for vp := range net.VPs {
		unmoved = append(unmoved, roaring.Flip(roaring.FastOr(large[vp], small[vp], net.Stale()[vp]), 0, uint64(len(net.Dests))))
		own := roaring.AndNot(small[vp], net.Stale()[vp])
		shared, owed = shared+int(own.AndCardinality(large[vp])), owed+size(own)
	}
	if shared == 0 || 2*shared > owed {
		t.Fatalf("the events share %d of %d paths, and should share a few", shared, owed)
	}
	type sets = []*roaring.Bitmap
	for name, c := range map[string]struct {
		sets                     func(now time.Duration, vp int) sets
		recall, found, swallowed float64
		unmoved                  int
	}{
		"keeps them apart":         {func(_ time.Duration, vp int) sets { return sets{large[vp], small[vp]} }, 1, 1, 0, 0},
		"misses the small one":     {func(_ time.Duration, vp int) sets { return sets{large[vp]} }, 0, share(shared, owed), 0, 0},
		"puts it in the large one": {func(_ time.Duration, vp int) sets { return sets{roaring.Or(large[vp], small[vp])} }, 0, 1, share(owed-shared, owed), 0},
		"puts it in both":          {func(_ time.Duration, vp int) sets { return sets{roaring.Or(large[vp], small[vp]), small[vp]} }, 1, 1, 0, 0},
		"puts it in the background": {func(_ time.Duration, vp int) sets {
			return sets{large[vp], roaring.Or(small[vp], net.Stale()[vp])}
		}, 0, 1, share(owed-shared, owed), 0},
		"reports every path for one poll": {func(now time.Duration, vp int) sets {
			if now == 10*time.Second {
				return sets{roaring.Or(large[vp], unmoved[vp]), small[vp]}
			}
			return sets{large[vp], small[vp]}
		}, 1, 1, 0, unmoved.Count()},
	} {
		p := newPlayer(net, cheats{})
		r, _ := p.play(t, grouper{p, c.sets}, true)
		if e := r.Events[1]; e.Recall120 != c.recall || e.Found120 != c.found || e.Swallowed120 != c.swallowed || e.UnmovedPeak != 0 ||
			r.UnmovedPeakPaths != c.unmoved || r.Events[0].UnmovedPeak != share(c.unmoved, large.Count()) || r.Events[0].Swallowed120 != 0 {
			t.Errorf("%s: want %+v, got\n%s", name, c, show(r))
		}
	}
}
