package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func firstHundred(p path) bool { return p.dest < 100 }

// hundreds has a last router for each hundred destinations. The first hundred never answer.
func hundreds(vps int) setup {
	return setup{dests: 400, vps: vps, budget: 150, discovered: true, noOrigins: true, layout: func(p path) string {
		way := fmt.Sprintf("v-%s a1 a2 a3 a4 b1 b-%d", p.vp, p.dest/100)
		if firstHundred(p) {
			return way + " drop"
		}
		return way
	}}
}

func TestABlackHoleThatTakesRoutersFromSilentDestinationsIsAnEvent(t *testing.T) {
	for _, vps := range []int{1, 3} {
		for _, dests := range []int{100, 200} {
			t.Run(fmt.Sprint(vps, "x", dests), func(t *testing.T) {
				play(t, hundreds(vps), func(w *world) {
					cut := func(p path) bool { return p.dest < dests }
					w.run(time.Minute)
					undo := w.reroute(cut, "b1", "drop")
					id := w.awaitEvent(time.Minute, 1)
					w.awaitReach(time.Minute, id, cut)
					if w.run(time.Minute); w.event(id).Status != event.Open || w.event(id).Round != 1 {
						w.Fatalf("it has ended by itself\n%s", w)
					}
					undo()
					w.awaitStatus(40*second, id, event.Undone)
					w.run(30 * second)
					w.wantEvents(1)
				})
			})
		}
	}
}

func TestABlackHoleOfSilentDestinationsWhoseRoutersAnswerOthersIsAnEvent(t *testing.T) {
	for _, hop := range []string{"a4", "b1"} {
		t.Run(hop, func(t *testing.T) {
			play(t, hundreds(3), func(w *world) {
				cut := func(p path) bool { return p.dest < 50 }
				w.run(time.Minute)
				undo := w.reroute(cut, hop, "drop")
				id := w.awaitEvent(time.Minute, 1)
				w.awaitReach(time.Minute, id, cut)
				undo()
				w.awaitStatus(40*second, id, event.Undone)
			})
		})
	}
}

func TestARehashOfSilentDestinationsOntoAMuteLastRouterIsNoEvent(t *testing.T) {
	play(t, hundreds(3), func(w *world) {
		w.run(time.Minute)
		w.reroute(func(p path) bool { return p.dest%2 == 0 }, "b-0", "*")
		w.run(time.Minute)
		w.wantEvents(0)
	})
}

// wantNoEventOfRations has some routers begin to answer only so many probes a second.
func wantNoEventOfRations(t *testing.T, shards, perSecond int, routers string) {
	t.Run(fmt.Sprintf("%d shards, %d from %s", shards, perSecond, routers), func(t *testing.T) {
		s := hundreds(3)
		s.shards = shards
		play(t, s, func(w *world) {
			w.run(time.Minute)
			for _, hop := range w.hops(routers) {
				w.quotas[hop] = &quota{perSecond: perSecond}
			}
			w.run(3 * time.Minute)
			w.wantEvents(0)
		})
	})
}

func TestRoutersThatAreShortOfRepliesBeforeSilentDestinationsAreNoEvent(t *testing.T) {
	wantNoEventOfRations(t, 1, 1, "b-0")
	wantNoEventOfRations(t, 1, 1, "b1 b-0")
	wantNoEventOfRations(t, 1, 1, "a4 b1 b-0")
	wantNoEventOfRations(t, 1, 5, "b1 b-0")
	wantNoEventOfRations(t, 1, 15, "b1 b-0")
	wantNoEventOfRations(t, 3, 5, "b1 b-0")
	wantNoEventOfRations(t, 3, 1, "b-0")
	wantNoEventOfRations(t, 3, 1, "b1 b-0")
	wantNoEventOfRations(t, 3, 1, "a4 b1 b-0")
}
