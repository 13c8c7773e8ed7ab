package plan_test

import (
	"testing"
	"time"
)

// cpt really takes the hop that the stale imports of the others have, so it does answer.
func TestStaleImportsThatShareADetourAreNoEvent(t *testing.T) {
	layout := func(p path) string {
		if p.vp == "cpt" {
			return forkWith("w1 w2", "w3 z1")(p)
		}
		if p.dest%3 == 0 {
			return forkWith("w2", "wa")(p)
		}
		return forkWith("w2", []string{"w2", "wb", "wc", "wd"}[p.dest%4])(p)
	}
	imported := func(p path) string {
		if p.vp != "cpt" && p.dest%13 == 0 {
			return forkWith("w2", "z1")(p)
		}
		return layout(p)
	}
	play(t, setup{layout: layout, imported: imported}, func(w *world) {
		w.run(3 * time.Minute)
		if w.wantEvents(0); w.changesSince(0) < 20 {
			w.Errorf("only %d imports were put right", w.changesSince(0))
		}
	})
}

// One link of several is as rare among the imports as a stale detour, but it has answered and now no path keeps it.
func TestFailureOfOneOfManyEqualLinksIsAnEvent(t *testing.T) {
	branch := func(p path) string { return "w" + string(rune('a'+p.dest%10)) }
	play(t, setup{layout: func(p path) string { return forkWith("w2", branch(p))(p) }}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "wa", "wb")
		w.awaitReach(10*second, w.awaitEvent(10*second, 1), func(p path) bool { return west(p) && branch(p) == "wa" })
	})
}

// The one router that tells the detour from the old route answers a few probes a second, of hundreds.
func TestFailureIsFoundThoughItsDetourIsSwamped(t *testing.T) {
	layout := func(p path) string {
		if p.dest < 20 {
			return forkWith("w2", "w3")(p)
		}
		return fork(p)
	}
	play(t, setup{layout: layout}, func(w *world) {
		w.run(warmUp)
		w.quotas[w.hop("w3")] = &quota{perSecond: 10}
		w.reroute(everywhere, "w2", "w3")
		w.await(40*second, "99 in 100 of the paths are reported", func() bool {
			found := 0
			for _, e := range w.events() {
				found += w.count(e.ID, w.moved).Reported()
			}
			return found >= 4470*99/100
		})
	})
}

// In each origin a few imports have a link that is in use, and the rest the one that all of its paths really take.
func TestStaleImportsThatTheirSiblingsContradictAreNoEvent(t *testing.T) {
	layout := func(p path) string {
		if p.origin() == 0 {
			return forkWith("w2", "z1")(p)
		}
		return fork(p)
	}
	imported := func(p path) string {
		if p.origin() < 20 && p.dest%10 < 3 {
			return forkWith("w2", "z1")(p)
		}
		return layout(p)
	}
	play(t, setup{layout: layout, imported: imported, dests: 600}, func(w *world) {
		w.run(2 * time.Minute)
		if w.wantEvents(0); w.changesSince(0) < 20 {
			w.Errorf("only %d imports were put right", w.changesSince(0))
		}
	})
}
