package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
)

// Each origin announces three destinations apart, which only the other shard's routes show. They move in the shard of ams,
// where a probe for each path would take two minutes.
func TestAShardUsesTheClassesThatAnotherHasSeen(t *testing.T) {
	apart := func(p path) bool { return p.dest%10 >= 7 }
	layout := func(p path) string {
		switch {
		case shard.Of(p.vp, 2) == shard.Of("ams", 2):
			return fmt.Sprintf("v-%s a1 w1 w2 x1 x-%d", p.vp, p.origin())
		case apart(p):
			return fmt.Sprintf("v-%s b1 p1", p.vp)
		}
		return fmt.Sprintf("v-%s b1 q1", p.vp)
	}
	moves := func(p path) bool { return shard.Of(p.vp, 2) == shard.Of("ams", 2) && apart(p) }
	for name, fail := range map[string]func(*world){
		"in calm":                func(*world) {},
		"under new leaders":      (*world).elect,
		"under a new pool":       (*world).electPool,
		"when all those are new": func(w *world) { w.electPool(); w.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: layout, dests: 6000, budget: 50, shards: 2}, func(w *world) {
				w.run(2 * second)
				fail(w)
				w.run(warmUp)
				w.reroute(moves, "w1 w2", "d1 d2")
				w.awaitReach(40*second, w.awaitEvent(20*second, 1), moves)
			})
		})
	}
	t.Run("when a new leader gathers the site first", func(t *testing.T) {
		play(t, setup{layout: layout, dests: 6000, budget: 50, shards: 2}, func(w *world) {
			w.run(warmUp)
			w.reroute(moves, "w1 w2", "d1 d2")
			id := w.awaitEvent(20*second, 1)
			w.elect()
			w.awaitReach(40*second, id, moves)
		})
	})
}

// Each origin needs a sample. The new way begins with a silent hop, so each is asked where it had a hop of its own,
// and a test of each such swap would take ten probes.
func TestABacklogOfSamplesGoesBeforeTheTestsOfSwaps(t *testing.T) {
	layout := func(p path) string { return fmt.Sprintf("v-%s a1 w1 w-%d x1", p.vp, p.origin()) }
	moves := func(p path) bool { return uint32(p.origin())*0x9e3779b1>>31 == 0 }
	play(t, setup{layout: layout, vps: 1, dests: 9000, budget: 50}, func(w *world) {
		w.run(warmUp)
		for origin := range 900 {
			w.reroute(func(p path) bool { return p.origin() == origin && moves(p) }, fmt.Sprint("w1 w-", origin), "* d2")
		}
		w.awaitReach(time.Minute, w.awaitEvent(20*second, 1), moves)
	})
}

// Each origin's paths leave the site by five links, so they are five groups. One sample speaks for them all.
func TestAnOriginIsSampledOnce(t *testing.T) {
	layout := func(p path) string { return fmt.Sprintf("v-%s a1 w1 x-%d y-%d", p.vp, p.dest%5, p.origin()) }
	moves := func(p path) bool { return uint32(p.origin())*0x9e3779b1>>31 == 0 }
	play(t, setup{layout: layout, vps: 1, dests: 30000, budget: 200}, func(w *world) {
		w.run(warmUp)
		w.reroute(moves, "w1", "d1")
		w.awaitReach(28*second, w.awaitEvent(20*second, 1), moves)
	})
}
