package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A few paths meet w2 as one of a balancer's choices. All the others cross it steadily, until it is swapped for w3.
func TestSwapOfAHopThatABalancerAlsoUsesIsFound(t *testing.T) {
	balanced := func(p path) bool { return p.vp == "cpt" && west(p) && p.origin() < 40 }
	steady := func(p path) bool { return west(p) && !balanced(p) }
	layout := func(p path) string {
		if balanced(p) {
			return strings.Replace(fork(p), "w2", "w2|w9", 1)
		}
		return fork(p)
	}
	play(t, setup{layout: layout}, func(w *world) {
		w.await(3*time.Minute, "w2 is known to vary", func() bool { return w.members[0].state.Varies(w.hop("w2")) })
		w.reroute(steady, "w2", "w3")
		id := w.awaitEvent(20*second, 1)
		w.await(10*second, "the steady paths are reported", func() bool { return w.count(id, steady).Reported() == 9000/2-200 })
	})
}

func TestADetourThatBeginsAtABalancerIsAnEvent(t *testing.T) {
	play(t, setup{dests: 100}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1 w2", "d1|d2 d3 d4")
		w.awaitReach(time.Minute, w.awaitEvent(time.Minute, 1), west)
	})
}

// One path in twenty keeps the hop, and nothing in its route or origin says which.
func TestAHopThatSomePathsKeepIsNotTakenForEmpty(t *testing.T) {
	keeps := func(p path) bool { return west(p) && p.dest*7919%20 == 3 }
	play(t, setup{dests: 600, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.reroute(func(p path) bool { return !keeps(p) }, "w2", "w3")
		id := w.awaitEvent(20*second, 1)
		w.awaitReach(time.Minute, id, w.moved)
	})
}

// While a link fails or returns, a trace can hear two routers at one TTL, just as it does at a balancer.
func TestRoutersThatDisagreeForAMomentAreNoBalancer(t *testing.T) {
	wavering := func(p path) bool { return p == path{"ams", 0} }
	play(t, setup{dests: 1000, budget: 300}, func(w *world) {
		w.run(warmUp)
		for range 10 {
			w.request(path{"ams", 0})
			asked, undo := w.moment().Time, w.reroute(wavering, "x-0", "x-0|x-9")
			for traced := false; !traced; {
				w.step()
				_, traced = w.first(func(p path) bool {
					_, vp, d := w.locate(p)
					measured, _ := vp.Routes.Times(d)
					return measured > asked
				})
			}
			undo()
			if w.run(5 * second); w.members[0].state.Varies(w.hop("x-0")) {
				w.Fatalf("at %s a steady hop was taken for a balancer", w.now)
			}
		}
	})
}

// A way of a per-packet balancer is taken out, or falls silent. Each reply from the other way is one that the balancer explains.
func TestTheLossOfABalancersWayIsFound(t *testing.T) {
	layout := forkWith("w2", "w2|w9")
	for name, c := range map[string]struct {
		left  string
		elect bool
	}{"by the planner that learnt it": {"w9", false}, "by the next one": {"w9", true}, "when it falls silent": {"*|w9", false}} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: layout, dests: 200, shards: 3}, func(w *world) {
				w.await(3*time.Minute, "w2 is known to vary", func() bool { return w.members[0].state.Varies(w.hop("w2")) })
				if w.run(time.Minute); !w.members[0].state.Varies(w.hop("w2")) {
					w.Fatal("a way that packets still take was given up")
				}
				if w.wantEvents(0); c.elect {
					w.elect()
				}
				w.reroute(everywhere, "w2|w9", c.left)
				w.await(time.Minute, "no route through w2 is current", func() bool {
					_, found := w.first(func(p path) bool {
						_, vp, d := w.locate(p)
						return w.stored(p).Crosses(w.hop("w2")) && vp.Staleness(d, w.moment().Time) == shard.Fresh
					})
					return !found
				})
			})
		})
	}
}

func TestTheLossOfABalancersWayIsUndoneWhenItIsChosenAgain(t *testing.T) {
	play(t, setup{layout: forkWith("w2", "w2|w9"), dests: 1000}, func(w *world) {
		w.run(2 * time.Minute)
		undo := w.reroute(everywhere, "w2|w9", "w9")
		id := w.awaitEvent(time.Minute, 1)
		w.run(30 * second)
		undo()
		w.awaitStatus(time.Minute, id, event.Undone)
	})
}
