package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// withNeighbour is a fork in which some of the east's paths cross another link of the west's AS.
func withNeighbour(crosses func(path) bool) func(path) string {
	return func(p path) string {
		if crosses(p) {
			return strings.Replace(fork(p), "e1", "w7 w8 e1", 1)
		}
		return fork(p)
	}
}

// failNeighbours has the west's link fail for a while, and another of its AS for good, some time later.
func failNeighbours(t *testing.T, gap time.Duration) {
	play(t, setup{layout: withNeighbour(func(p path) bool { return p.origin()%4 == 1 }), dests: 1000}, func(w *world) {
		w.run(warmUp)
		mend := w.failWest()
		w.run(gap)
		w.reroute(everywhere, "w8", "w9")
		w.run(40 * second)
		mend()
		w.run(40 * second)
		w.wantEvents(2)
		w.awaitStatus(0, w.events()[0].ID, event.Undone)
		w.awaitStatus(0, w.events()[1].ID, event.Open)
		w.awaitReach(0, w.events()[1].ID, w.moved)
	})
}

func TestALinkThatFailsSecondsAfterItsNeighbourIsAnEventOfItsOwn(t *testing.T) {
	failNeighbours(t, 2500*time.Millisecond)
}

// Nothing tells the two apart until one is mended.
func TestALinkThatFailsWithItsNeighbourOutlastsIt(t *testing.T) { failNeighbours(t, 0) }

func TestAFaultThatOutlastsItsNeighbourIsNeverWithoutAnOpenEvent(t *testing.T) {
	lesser := func(p path) bool { return p.origin()%10 == 1 }
	for name, to := range map[string][2]string{"reroutes": {"w3", "w9"}, "black holes": {"drop", "drop"}, "refusals": {"deny", "deny"}} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: withNeighbour(lesser), dests: 600, shards: 2}, func(w *world) {
				w.run(warmUp)
				mend, mendLesser := w.reroute(everywhere, "w2", to[0]), w.reroute(everywhere, "w8", to[1])
				w.run(40 * second)
				mend()
				for range 90 {
					if w.run(second); !slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Status == event.Open }) {
						w.Fatalf("no event is open\n%s", w)
					}
				}
				w.wantEvents(2)
				w.awaitStatus(0, w.events()[0].ID, event.Undone)
				first, rest := w.events()[0].ID, w.events()[1].ID
				w.awaitPaths(0, first, func(p path) bool { return !west(p) || w.state(first, p).Reported() })
				w.awaitReach(0, rest, lesser)
				for p := range w.paths(lesser) {
					if old := w.served(rest, p).Old.Route; !old.Crosses(w.hop("w8")) {
						w.Fatalf("the old route of %v is %s", p, w.spell(old.Hops...))
					}
				}
				mendLesser()
				w.awaitStatus(20*second, rest, event.Undone)
				w.awaitTrueRoutes(2 * time.Minute)
				w.wantEvents(2)
			})
		})
	}
}

func TestTheSmallerOfTwoLinksThatFailTogetherIsSeenMended(t *testing.T) {
	lesser := func(p path) bool { return p.origin()%4 == 1 }
	play(t, setup{layout: withNeighbour(lesser), dests: 1000}, func(w *world) {
		w.run(warmUp)
		mendWest := w.failWest()
		mend := w.reroute(everywhere, "w8", "w9")
		w.run(40 * second)
		mend()
		w.run(40 * second)
		w.wantEvents(2)
		first, part := w.events()[0].ID, w.events()[1].ID
		w.awaitStatus(0, first, event.Open)
		w.awaitReach(0, first, west)
		w.awaitStatus(0, part, event.Undone)
		w.awaitReach(0, part, lesser)
		mendWest()
		if w.awaitStatus(20*second, first, event.Undone); w.event(first).RepairUnseen || w.event(part).RepairUnseen {
			w.Fatalf("a repair was not seen\n%s", w)
		}
		w.run(time.Minute)
		w.wantEvents(2)
	})
}
