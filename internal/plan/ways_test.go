package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

// awaitNoneCurrent waits until none of some paths is current on a route through a hop.
func (w *world) awaitNoneCurrent(limit time.Duration, rule func(path) bool, hop string) {
	w.Helper()
	for end := w.now + limit; ; w.run(second) {
		p, found := w.first(func(p path) bool { return rule(p) && w.stored(p).Crosses(w.hop(hop)) && w.current(p) })
		if !found {
			return
		}
		if w.now >= end {
			w.Fatalf("after %s, %v is current through %s\n%s\n%s", limit, p, hop, w.story(p), w)
		}
	}
}

// awaitWayLeft waits until none of some paths is current through a hop, and then until each is stored on another way.
func (w *world) awaitWayLeft(limit time.Duration, rule func(path) bool, hop string) {
	w.Helper()
	w.awaitNoneCurrent(limit, rule, hop)
	w.await(4*time.Minute, "the paths are stored on the other ways", func() bool {
		w.run(second)
		w.awaitNoneCurrent(0, rule, hop)
		_, left := w.first(func(p path) bool { return rule(p) && w.stored(p).Crosses(w.hop(hop)) })
		return !left
	})
}

func TestOneWayOfThreeIsLostAndThenASecond(t *testing.T) {
	play(t, setup{layout: forkWith("w2", "w2|w8|w9"), dests: 1000, shards: 3}, func(w *world) {
		w.run(2 * time.Minute)
		w.reroute(everywhere, "w2|w8|w9", "w8|w9")
		w.awaitWayLeft(time.Minute, everywhere, "w2")
		w.reroute(everywhere, "w8|w9", "w9")
		w.awaitWayLeft(time.Minute, everywhere, "w8")
	})
}

func TestAWayIsLostAtOneVantagePointOnly(t *testing.T) {
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{layout: forkWith("w2", "w2|w9"), dests: 1000, shards: shards}, func(w *world) {
				ams := func(p path) bool { return p.vp == "ams" }
				w.run(2 * time.Minute)
				w.reroute(ams, "w2|w9", "w9")
				w.awaitWayLeft(130*second, ams, "w2")
			})
		})
	}
}

func TestTestsOfManyLostWaysKeepToTheirShare(t *testing.T) {
	layout := func(p path) string { return fmt.Sprintf("v-ams a1 x-%[1]d|x+%[1]d x1", p.origin()) }
	play(t, setup{layout: layout, vps: 1, dests: 1000}, func(w *world) {
		w.run(3 * time.Minute)
		for origin := range w.cfg.dests / 10 {
			w.reroute(everywhere, fmt.Sprintf("x-%[1]d|x+%[1]d", origin), fmt.Sprint("x-", origin))
		}
		w.started = nil
		w.run(30 * second)
		checks := 0
		for _, o := range w.started {
			if o.Purpose == probe.Triage && o.Kind == probe.Check && o.TTLs[1] == 0 {
				checks++
			}
		}
		if share := float64(checks) / 30 / float64(w.cfg.budget); share < 0.05 || share > 0.15 {
			w.Errorf("they took %.2f of the budget", share)
		}
	})
}
