package plan_test

import "testing"

// Seven of an origin's ten destinations move, at every vantage point. The first samples follow up on moves, and so all agree.
func TestASmallChangeReportsNoPathThatStayed(t *testing.T) {
	moved := func(p path) bool { return p.dest < 7 }
	play(t, setup{vps: 12, dests: 400, budget: 20, shards: 4}, func(w *world) {
		w.run(warmUp)
		w.reroute(moved, "w1 w2", "d1 d2 d3")
		for range 60 * 4 {
			w.run(second / 4)
			for _, e := range w.events() {
				if p, wrong := w.first(func(p path) bool { return !moved(p) && w.state(e.ID, p).Reported() }); wrong {
					w.Fatalf("%v is reported\n%s", p, w)
				}
			}
		}
		w.awaitReach(0, w.awaitEvent(0, 1), moved)
	})
}

// The west's moves establish the event at once, while the east's first samples may all be moves by luck.
func TestAFewSamplesDoNotSpeakForALargeSiteThatIsStillInUse(t *testing.T) {
	stays := func(p path) bool { return p.origin()%8 == 1 }
	moves := func(p path) bool { return !west(p) && !stays(p) }
	play(t, setup{dests: 2000, budget: 20}, func(w *world) {
		w.run(warmUp)
		w.reroute(west, "w1 w2", "d1 d2 d3")
		w.reroute(moves, "e1 e2", "d1 d2 d4")
		id := w.awaitEvent(30*second, 1)
		for range 60 {
			w.run(second / 4)
			if c := w.count(id, stays); 2*c.Reported() > c.Total() {
				w.Fatalf("%d paths that stayed are reported\n%s", c.Reported(), w)
			}
		}
	})
}
