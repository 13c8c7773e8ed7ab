package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestPathsThatABlackHoleHasCutAreNoPartOfALaterFailureBeyondIt(t *testing.T) {
	cut := func(p path) bool { return p.vp == "cpt" }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(cut, "a1", "drop")
		hole := w.awaitEvent(30*second, 1)
		w.run(20 * second)
		w.failWest()
		failure := w.awaitEvent(10*second, 2)
		w.run(time.Minute)
		w.awaitReach(0, failure, func(p path) bool { return west(p) && !cut(p) })
		w.awaitStatus(0, hole, event.Open)
	})
}

func TestAPathWhoseLastTraceMissedAHopIsReportedWhenThatHopFails(t *testing.T) {
	play(t, setup{}, func(w *world) {
		lone := path{"bos", 1200}
		w.run(warmUp)
		undo := w.reroute(func(p path) bool { return p == lone }, "w1 w2", "f1 f2")
		w.request(lone)
		w.run(2 * time.Minute)
		undo()
		w.quotas[w.hop("w1")] = &quota{}
		w.request(lone)
		w.await(10*second, "the route is stored without its rationed hop", func() bool { return w.stored(lone).Crosses(w.hop("w2")) })
		if clear(w.quotas); w.stored(lone).Crosses(w.hop("w1")) {
			w.Fatal("the trace did not miss the hop")
		}
		w.failWest()
		w.awaitReach(second, w.awaitEvent(5*second, 1), west)
	})
}

func TestALinkIsSeenBackThoughALaterFailureKeepsSomeOfItsPathsAway(t *testing.T) {
	layout := func(p path) string { return strings.Replace(fork(p), "a1", "g-"+string(p.vp)+" a1", 1) }
	play(t, setup{layout: layout}, func(w *world) {
		first, undo := w.westEvent()
		w.run(20 * second)
		// The west is then reached by another way, whether its link is up or not.
		w.reroute(everywhere, "g-cpt a1 d1 d2 d3", "h1 h2 h3")
		w.reroute(everywhere, "g-cpt a1 w1 w2", "h1 h2 h3")
		w.reroute(everywhere, "g-cpt a1", "h1 a2")
		later := w.awaitEvent(20*second, 2)
		w.run(2 * time.Minute)
		undo()
		w.awaitStatus(30*second, first, event.Undone)
		w.awaitStatus(0, later, event.Open)
	})
}
