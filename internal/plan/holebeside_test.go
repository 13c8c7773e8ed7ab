package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// crossroads has one AS, "b", with two ways out. Half the western origins have a router of their own before the last AS.
func crossroads(p path) string {
	switch p.origin() % 4 {
	case 0:
		return fmt.Sprintf("v-%s a1 a2 b1 b2 w1 w2 x1 x2 x-%d", p.vp, p.origin())
	case 2:
		return fmt.Sprintf("v-%s a1 a2 b1 b2 w1 w2 z1 z2 z-%d", p.vp, p.origin())
	}
	return fmt.Sprintf("v-%s a1 a2 b1 b3 e1 e2 y1 y2 y-%d", p.vp, p.origin())
}

func TestABlackHoleBesideARerouteIsShownSoonAndAsItself(t *testing.T) {
	reroutes := []struct {
		name     string
		paths    func(path) bool
		from, to string
	}{
		{"a link fails", west, "w1 w2", "d1 d2 d3"},
		{"a border is given up", west, "b2 w1 w2", "b3 e1 e2 f1"},
		{"some origins are shifted", func(p path) bool { return p.origin()%3 == 0 }, "a2 b1", "a3 c1 c2 b1"},
	}
	holes := []struct {
		paths func(path) bool
		at    string
	}{
		{func(p path) bool { return !west(p) }, "y2"},
		{func(p path) bool { return p.origin()%4 == 1 }, "e1"},
		{func(p path) bool { return p.origin()%4 == 2 }, "z2"},
	}
	for _, r := range reroutes {
		for _, h := range holes {
			t.Run(r.name+", and a hole is at "+h.at, func(t *testing.T) {
				play(t, setup{layout: crossroads, dests: 2400, budget: 60, shards: 2}, func(w *world) {
					w.run(warmUp)
					w.reroute(r.paths, r.from, r.to)
					w.run(time.Duration(5+rand.New(rand.NewPCG(w.cfg.plan.Seed, 1)).IntN(10)) * second)
					w.reroute(h.paths, h.at, "drop")
					isHole := func(e *event.Event) bool { return e.Dark }
					w.await(20*second, "an outage is shown", func() bool { return slices.ContainsFunc(w.openEvents(), isHole) })
					w.run(40 * second)
					for _, e := range w.openEvents() {
						own := r.paths
						if isHole(e) {
							own = h.paths
						}
						all, others := 0, 0
						for p := range w.paths(func(p path) bool { return w.state(e.ID, p).Reported() }) {
							if all++; !own(p) {
								others++
							}
						}
						if 20*others > all {
							w.Fatalf("%d of the %d paths of event %d are not its own\n%s", others, all, e.ID, w)
						}
					}
				})
			})
		}
	}
}

// While its routers converge a hop drops all packets. Then it has half its paths again, and the others have a detour.
func TestARerouteThatBeginsInSilenceIsNoOutageOnceItHasADetour(t *testing.T) {
	moved := func(p path) bool { return p.origin()%4 == 2 }
	play(t, setup{layout: crossroads, dests: 2400, budget: 60, shards: 2}, func(w *world) {
		w.run(warmUp)
		heal := w.reroute(west, "w1", "drop")
		w.await(20*second, "a site is found", func() bool { return len(w.catalog.Events().All()) > 0 })
		heal()
		w.reroute(moved, "w1 w2", "d1 d2 d3")
		w.run(40 * second)
		w.awaitOpen(20*second, moved)
		if slices.ContainsFunc(w.openEvents(), func(e *event.Event) bool { return e.Dark }) {
			w.Fatalf("every path gets through\n%s", w)
		}
	})
}
