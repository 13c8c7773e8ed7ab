package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
)

// One origin leaves a stretch in which a router balances packet by packet. Half the samples of that hop's other paths differ too.
func TestAChangeThatLeavesABalancerMakesNoSiteOfIt(t *testing.T) {
	moves := func(p path) bool { return p.origin() == 2 }
	for name, before := range map[string]func(*world){
		"not known yet":         func(*world) {},
		"known":                 func(w *world) { w.run(time.Minute) },
		"known to earlier ones": func(w *world) { w.run(time.Minute); w.electPool(); w.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: forkWith("w2", "w2|w9"), dests: 600, shards: 3}, func(w *world) {
				before(w)
				w.reroute(moves, "w1 w2|w9 x1", "d1 d2 e3 y1")
				w.request(path{"ams", 20})
				w.awaitReach(time.Minute, w.awaitEvent(time.Minute, 1), moves)
				w.run(10 * second)
				for _, e := range w.catalog.Events().All() {
					for _, q := range cause.SitesOf(e) {
						if q.Cell.Wide() {
							w.Errorf("all the paths of %s are a site\n%s", w.spell(q.Cell.Hop), w)
						}
					}
				}
			})
		})
	}
}

// The shard would take the other vantage point's next choice of that way for a change.
func TestAWayThatOneVantagePointLosesStillVariesForTheOthers(t *testing.T) {
	play(t, setup{layout: forkWith("w2", "w2|w9"), vps: 2, dests: 200}, func(w *world) {
		w.run(time.Minute)
		w.reroute(func(p path) bool { return p.vp == "bos" }, "w2|w9", "w9")
		state, bos, _ := w.locate(path{"bos", 0})
		w.await(3*time.Minute, "bos has lost the way", func() bool {
			if !state.Varies(w.hop("w2")) {
				w.Fatalf("at %s it has ceased to vary", w.now)
			}
			return state.Lost(bos, w.hop("w2"))
		})
	})
}
