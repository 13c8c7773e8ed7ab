package plan_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// threeWays spreads the west's flows over an equal-cost set.
func threeWays(p path) string {
	return strings.Replace(fork(p), "w1 w2", fmt.Sprintf("w1 w%d w2", 3+p.dest%3), 1)
}

// When one way fails, the hash moves a few flows between the other two. They cross no hop that the failure took.
func TestFlowsThatAreRehashedBetweenTheOtherWaysAreFound(t *testing.T) {
	lost := func(p path) bool { return west(p) && p.dest%3 == 0 }
	rehashed := func(p path) bool { return west(p) && p.dest%3 == 1 && p.dest%23 == 0 }
	play(t, setup{layout: threeWays, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.reroute(lost, "w3", "w4")
		w.reroute(rehashed, "w4", "w5")
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(time.Minute, id, func(p path) bool { return lost(p) || rehashed(p) })
	})
}

// A vantage point that never crossed the failed link is drawn onto the detour, for a few of the same origins.
func TestPathsThatFollowAMovedOriginFromElsewhereAreFound(t *testing.T) {
	follows := func(p path) bool { return p.vp == "cpt" && p.origin()%60 == 0 }
	play(t, setup{layout: aside, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		w.reroute(follows, "s2", "d3")
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(40*second, id, func(p path) bool { return west(p) && p.vp != "cpt" || follows(p) })
	})
}

// The zone is w1 w2 w3. On their way east, the paths of bos cross its last two hops or its last.
func TestWhyGivesACandidatesRankAndHowMuchOfTheZoneItCrosses(t *testing.T) {
	layout := func(p path) string {
		switch {
		case p.vp != "bos":
			return strings.Replace(fork(p), "w1 w2", "w1 w2 w3", 1)
		case p.origin()%4 == 1:
			return strings.Replace(fork(p), "e1 e2", "e1 w2 w3", 1)
		case p.origin()%4 == 3:
			return strings.Replace(fork(p), "e1 e2", "e1 e2 w3", 1)
		}
		return strings.Replace(fork(p), "w1 w2", "s1 s2", 1)
	}
	play(t, setup{layout: layout, vps: 6}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1 w2 w3", "d1 d2 d3")
		w.awaitStatus(0, w.awaitEvent(20*second, 1), event.Open)
		w.run(time.Second)
		for p, crossed := range map[path]int{{"bos", 2010}: 2, {"bos", 2030}: 1} {
			if why := w.why(p); !strings.Contains(why, fmt.Sprintf("because it crosses %d of the 3 hops", crossed)) || !regexp.MustCompile(`rank \d+ of`).MatchString(why) {
				w.Fatalf("%v crosses %d hops, but:\n%s", p, crossed, why)
			}
		}
		if why := w.why(path{"ams", 2010}); strings.Contains(why, "candidate") {
			w.Fatalf("a path in the east is a candidate:\n%s", why)
		}
	})
}

// A balancer that seldom takes its other way passes a burst of checks. Its path goes to and fro whatever the event does.
func TestAPathThatOnlyGoesBackToItsEarlierWayJoinsNoEvent(t *testing.T) {
	lost := func(p path) bool { return west(p) && p.dest%3 == 0 }
	odd := path{"ams", 1}
	play(t, setup{layout: threeWays, dests: 900}, func(w *world) {
		w.run(warmUp)
		back := w.reroute(func(p path) bool { return p == odd }, "w4", "w5")
		w.request(odd)
		w.run(70 * second)
		w.reroute(lost, "w3", "w4")
		id := w.awaitEvent(10*second, 1)
		w.run(5 * second)
		back()
		w.request(odd)
		if w.run(15 * second); w.state(id, odd).Reported() {
			w.Fatalf("%v is reported\n%s\n%s", odd, w.story(odd), w)
		}
	})
}

// A later round is shown at once, so a shard hears of it before it has a ledger.
func TestAPathIsExplainedWhileARoundHasNoLedger(t *testing.T) {
	play(t, setup{dests: 200, shards: 2}, func(w *world) {
		id, mend := w.detourWest()
		mend()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(10 * second)
		w.reroute(west, "w1 w2", "d1 d2")
		w.await(30*second, "the second round", func() bool { return w.event(id).Round > 1 })
		for _, vp := range w.vps {
			w.agents[vp].leader.Brief(w.catalog)
			if w.why(path{vp, 10}) == "" {
				w.Fatalf("nothing is said of a path from %s\n%s", vp, w)
			}
		}
	})
}
