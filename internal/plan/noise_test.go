package plan_test

import (
	"testing"
	"time"
)

// The old hop's silence hides every packet that goes its way, so all replies come from the new one.
func TestBalancerWhoseOldHopIsOutOfRepliesIsNoEvent(t *testing.T) {
	play(t, setup{layout: forkWith("w1", "w0 wa|wb"), imported: forkWith("w1", "w0 wa"), dests: 1000}, func(w *world) {
		w.quotas[w.hop("wa")] = &quota{}
		w.run(2 * time.Minute)
		w.wantEvents(0)
	})
}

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

// The other destinations of the origin go by turns over the hop that the moved one left and the one that it joined.
func TestBalancerBesideASmallEventAddsNoPaths(t *testing.T) {
	shifted := func(p path) bool { return p.dest == 420 || p.dest == 421 }
	layout := func(p path) string {
		switch {
		case shifted(p):
			return forkWith("x-42", "x-42 xa")(p)
		case p.origin() == 42:
			return forkWith("x-42", "x-42 xa|xb")(p)
		}
		return fork(p)
	}
	play(t, setup{layout: layout}, func(w *world) {
		w.reroute(shifted, "x-42 xa", "xc xb")
		w.retrace(path{"ams", 420})
		id := w.awaitEvent(time.Minute, 1)
		for range 60 {
			if n := w.count(id, func(p path) bool { return !shifted(p) }).Reported(); n > 0 {
				w.Fatalf("%d paths that stayed are reported\n%s", n, w)
			}
			w.run(second / 2)
		}
		w.awaitReach(0, id, shifted)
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
		w.awaitReach(15*second, w.awaitEvent(25*second, 1), func(p path) bool { return west(p) && p.dest >= 20 })
	})
}
