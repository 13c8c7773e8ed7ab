package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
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

// The first event's paths are not traced yet when the second moves a few of them again, further on and not all alike.
func TestAPathThatTwoEventsMoveIsInBoth(t *testing.T) {
	layout := func(p path) string { return fork(p) + fmt.Sprintf(" x-%d-a x-%d-%d", p.origin(), p.origin(), p.dest%2) }
	again := func(p path) bool { return p.origin() == 10 }
	play(t, setup{layout: layout}, func(w *world) {
		w.run(warmUp)
		w.reroute(func(p path) bool { return p.vp != "cpt" }, "w1 w2", "d1 d2")
		w.awaitEvent(10*second, 1)
		w.run(event.Hindsight)
		w.reroute(again, "x-10-0", "x-10-2")
		w.reroute(again, "x-10-1", "x-10-0")
		w.tell(catalog.Entry{Now: w.moment().Time, Hints: []event.Hint{{Prefix: path{dest: 100}.prefix().String()}}})
		w.await(time.Minute, "the later events report all its paths", func() bool {
			reported := 0
			for _, e := range w.events()[1:] {
				reported += w.count(e.ID, again).Reported()
			}
			return reported == 30
		})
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
