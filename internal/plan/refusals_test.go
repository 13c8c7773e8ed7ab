package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAPathBehindRationedRefusalsHasOneChange(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny1")
		w.run(70 * second)
		if p, ok := w.first(func(p path) bool { return strings.Count(w.story(p), "in_event") > 1 }); ok {
			w.Errorf("%v has changed more than once\n%s", p, w.story(p))
		}
	})
}

func TestRationedRefusalsThatAreHalfMendedAreOneOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := provider
		s.vps, s.shards, s.budget, s.plan.Seed = 1, 1, 150, seed
		w := newWorld(t, s).discoverProvider()
		mend := w.reroute(func(p path) bool { return p.dest < 50 }, "x1", "x1 deny1")
		w.reroute(func(p path) bool { return p.dest >= 50 && p.dest < 100 }, "x1", "x1 deny1")
		w.run(50 * second)
		mend()
		w.run(90 * second)
		if w.wantEvents(1); w.events()[0].Round > 1 || !w.events()[0].Status.Live() {
			w.Fatalf("on seed %d, half are still refused\n%s", seed, w)
		}
	}
}

// A router with no route refuses at its own TTL. A firewall does so one later, and perhaps from another address.
func TestARoutersRationedRefusalsAndSilencesAreOneOutage(t *testing.T) {
	for _, how := range []string{"x1 deny1", "x1 x1 deny1", "x1 x9 deny1"} {
		for _, dests := range []int{100, 200} {
			t.Run(fmt.Sprint(how, " for ", dests), func(t *testing.T) {
				s := provider
				s.vps, s.shards, s.noOrigins = 1, 1, false
				play(t, s, func(w *world) {
					w.run(50 * second)
					mend := w.reroute(func(p path) bool { return p.dest < dests }, "x1", how)
					w.run(70 * second)
					id := w.awaitEvent(0, 1)
					mend()
					w.awaitStatus(40*second, id, event.Undone)
					w.wantEvents(1)
				})
			})
		}
	}
}

func TestARoutersSecondCustomerThatFailsLaterHasItsOwnOutage(t *testing.T) {
	for _, faults := range [][2]string{{"deny", "drop"}, {"drop", "deny"}, {"deny1", "drop"}, {"drop", "deny1"}, {"a2 deny1", "a2 deny1"}} {
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			layout := func(p path) string { return fmt.Sprintf("v-%s a1 a2 b-%d c-%[2]d", p.vp, p.dest/30) }
			play(t, setup{layout: layout, dests: 150, budget: 60, shards: 2, discovered: true, noOrigins: true}, func(w *world) {
				w.run(50 * second)
				w.reroute(everywhere, "b-0", faults[0])
				w.run(25 * second)
				w.reroute(everywhere, "b-1", faults[1])
				w.run(45 * second)
				w.awaitReach(0, w.awaitEvent(0, 2), func(p path) bool { return p.dest/30 == 1 })
			})
		})
	}
}
