package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestSilentPathsGetNoRouteCostLittleAndAreFoundOnceTheyAnswer(t *testing.T) {
	play(t, setup{discovered: true, vps: 1, dests: 400}, func(w *world) {
		undo := w.reroute(west, "v-ams", "drop")
		w.run(3 * time.Minute)
		since := w.now
		w.run(time.Minute)
		discoveries := 0
		for _, o := range w.started {
			if o.at >= since && o.Purpose == probe.Discover {
				discoveries++
			}
		}
		_, vp, _ := w.locate(path{vp: "ams"})
		if n := vp.Routes.Unrouted().GetCardinality(); n != 200 || discoveries == 0 || discoveries > 20 {
			w.Fatalf("%d paths have no route, and %d were traced again in a minute", n, discoveries)
		}
		undo()
		w.await(3*time.Minute, "all paths have routes", vp.Routes.Unrouted().IsEmpty)
		w.wantEvents(0)
	})
}

// addUnknown has the first vantage point track further destinations.
func (w *world) addUnknown(n int) {
	list := &shard.Tracking{VPs: w.vps[:1]}
	for d := range n {
		list.Add = append(list.Add, path{dest: w.cfg.dests + d}.addr())
	}
	w.enter(w.vps[0], shard.Entry{Tracking: list})
}

func TestALongDiscoveryTakesNoTurnsFromKnownPaths(t *testing.T) {
	play(t, setup{vps: 1, dests: 600}, func(w *world) {
		w.run(warmUp)
		w.addUnknown(30_000)
		_, vp, _ := w.locate(path{vp: "ams"})
		since, routed := w.now, func() int { return int(vp.Routes.Tracked().GetCardinality() - vp.Routes.Unrouted().GetCardinality()) }
		w.run(plan.RecheckBound(w.cfg.dests, w.cfg.budget))
		discovering := w.probes(since, func(p sentProbe) bool { return p.dest >= w.cfg.dests })
		if budget := w.cfg.budget * int((w.now-since)/second); discovering < budget*3/4 {
			w.Errorf("new paths had %d probes of %d", discovering, budget)
		}
		// The round grows by the paths that are found meanwhile, and by no others.
		w.run(since + plan.RecheckBound(routed(), w.cfg.budget) - w.now)
		probed := map[int]bool{}
		for _, o := range w.started {
			if o.at > since && o.Turn && o.dest < w.cfg.dests {
				probed[o.dest] = true
			}
		}
		if len(probed) < w.cfg.dests {
			w.Errorf("%d known paths had a turn in %v", len(probed), w.now-since)
		}
	})
}

func TestADiscoveryLeavesTheWatchThePartOfThePathsThatAreKnown(t *testing.T) {
	play(t, setup{vps: 1, dests: 4000}, func(w *world) {
		w.run(warmUp)
		w.addUnknown(3000)
		since := w.now
		w.run(time.Minute)
		known, all := w.probes(since, func(p sentProbe) bool { return p.dest < w.cfg.dests }), w.probes(since, func(sentProbe) bool { return true })
		if budget := 60 * w.cfg.budget; known < budget*45/100 || all-known < budget*45/100 {
			w.Errorf("of %d probes, known paths had %d and new ones %d", budget, known, all-known)
		}
	})
}

func TestHeavyDestinationsAreDiscoveredFirstAndWeightlessOnesLast(t *testing.T) {
	play(t, setup{vps: 1, dests: 100}, func(w *world) {
		const added, each = 1500, 60
		var labels []catalog.Labelled
		for i := range 3 * each {
			labels = append(labels, catalog.Labelled{Dest: path{dest: w.cfg.dests + i}.addr(), Labels: map[string]string{catalog.WeightLabel: []string{"0", "10", "1000"}[i/each]}})
		}
		w.tell(catalog.Entry{Labels: labels})
		w.run(warmUp)
		w.addUnknown(added)
		w.run(time.Minute)
		var groups []int
		for _, o := range w.started {
			if o.Purpose == probe.Discover {
				groups = append(groups, min((o.dest-w.cfg.dests)/each, 3))
			}
		}
		count := func(from, to, group int) int {
			return len(slices.DeleteFunc(slices.Clone(groups[from:to]), func(g int) bool { return g != group }))
		}
		if first, next, last := count(0, each, 2), count(each, 2*each, 1), count(0, len(groups), 0); first < each*3/4 || next < each*2/3 || last > 0 {
			w.Errorf("of %d discoveries, %d and %d were in their turn, and %d of no weight", len(groups), first, next, last)
		}
	})
}
