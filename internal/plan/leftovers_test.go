package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnUndoIsSeenWhileALaterChangeFurtherAlongLasts(t *testing.T) {
	for size, s := range smallWorlds {
		for name, later := range map[string]string{"a swap": "x9", "a black hole": "drop", "a refusal": "deny"} {
			t.Run(size+"/"+name, func(t *testing.T) {
				play(t, s, func(w *world) {
					first, undo := w.detourWest()
					w.run(25 * second)
					w.reroute(everywhere, "x1", later)
					next := w.awaitEvent(40*second, 2)
					w.run(45 * second)
					w.awaitStatus(0, first, event.Open)
					undo()
					w.awaitStatus(20*second, first, event.Undone)
					w.awaitOpen(0, west)
					w.awaitStatus(0, next, event.Open)
					w.wantEvents(2)
				})
			})
		}
	}
}

func (w *world) openEvents() []*event.Event {
	return slices.DeleteFunc(w.events(), func(e *event.Event) bool { return e.Status != event.Open })
}

// wantLeftOver checks that open events come to report those paths and no others, from their usual routes, and close when they return.
func (w *world) wantLeftOver(limit time.Duration, rule func(path) bool) {
	w.Helper()
	w.awaitOpen(limit, rule)
	for _, e := range w.openEvents() {
		for p := range w.paths(west) {
			if !w.state(e.ID, p).Reported() {
				continue
			}
			if old := w.served(e.ID, p).Old.Route; !rule(p) || !old.Crosses(w.hop("w1")) {
				w.Fatalf("event %d reports %v, from %s\n%s\n%s", e.ID, p, w.spell(old.Hops...), w.story(p), w)
			}
		}
	}
	w.restoreWays()
	w.await(time.Minute, "no event is open", func() bool { return len(w.openEvents()) == 0 })
	w.run(time.Minute)
	if len(w.openEvents()) > 0 {
		w.Fatalf("an event is open although all is well\n%s", w)
	}
}

var lastingFaults = map[string]string{"a black hole": "drop", "a refusal": "deny", "a detour": "d1 d2"}

func TestPathsThatAnUndoLeavesBehindAreReported(t *testing.T) {
	rests := map[string]func(path) bool{
		"one origin":   func(p path) bool { return p.origin() == 0 },
		"a scattering": func(p path) bool { return west(p) && p.dest%10 == 0 && (p.origin() < 12 || p.vp == "ams") },
	}
	for size, s := range smallWorlds {
		for name, fault := range lastingFaults {
			for which, rest := range rests {
				for _, lasts := range []time.Duration{12 * second, time.Minute} {
					if which == "a scattering" && name == "a detour" {
						continue // by themselves they would be no event either
					}
					t.Run(fmt.Sprint(size, "/", name, "/", which, "/", lasts), func(t *testing.T) {
						play(t, s, func(w *world) {
							w.awaitTrueRoutes(2 * time.Minute)
							w.run(warmUp)
							undo := w.reroute(everywhere, "w1", fault)
							first := w.awaitEvent(40*second, 1)
							w.run(lasts)
							undo()
							w.reroute(rest, "w1", fault)
							w.awaitStatus(2*time.Minute, first, event.Undone) // the panel may first see too many away
							w.wantLeftOver(90*second, rest)
						})
					})
				}
			}
		}
	}
}

func TestPathsOfAProberThatMissedAnUndoAreReportedIfTheyAreStillAway(t *testing.T) {
	amsWest := func(p path) bool { return fromAms(p) && west(p) }
	for size, s := range smallWorlds {
		for name, fault := range lastingFaults {
			for _, failover := range []bool{false, true} {
				t.Run(fmt.Sprint(size, "/", name, "/failover ", failover), func(t *testing.T) {
					play(t, s, func(w *world) {
						w.awaitTrueRoutes(2 * time.Minute)
						w.run(warmUp)
						undo := w.reroute(everywhere, "w1", fault)
						first := w.awaitEvent(40*second, 1)
						w.run(40 * second)
						w.agents["ams"].away = true
						w.run(12 * second)
						undo()
						w.reroute(amsWest, "w1", fault)
						w.awaitStatus(30*second, first, event.Undone)
						if w.run(25 * second); failover {
							w.outage(second)
						}
						w.agents["ams"].away = false
						w.wantLeftOver(90*second, amsWest)
					})
				})
			}
		}
	}
}

func TestALinkThatFailsWholeAgainBesideItsLeftoversIsReported(t *testing.T) {
	rest := func(p path) bool { return west(p) && p.dest%10 == 0 }
	for size, s := range smallWorlds {
		for _, fault := range []string{"drop", "deny"} {
			for _, wait := range []time.Duration{0, time.Minute} {
				t.Run(fmt.Sprint(size, "/", fault, "/", wait), func(t *testing.T) {
					play(t, s, func(w *world) {
						w.awaitTrueRoutes(2 * time.Minute)
						w.run(warmUp)
						undo := w.reroute(everywhere, "w1", fault)
						first := w.awaitEvent(40*second, 1)
						w.run(40 * second)
						undo()
						w.reroute(rest, "w1", fault)
						w.awaitStatus(time.Minute, first, event.Undone)
						w.await(time.Minute, "an event is open", func() bool { return len(w.openEvents()) > 0 })
						w.run(wait)
						undo = w.reroute(everywhere, "w1", fault)
						w.awaitOpen(time.Minute, west)
						undo()
						w.run(time.Minute)
						w.wantLeftOver(time.Minute, rest)
					})
				})
			}
		}
	}
}

func TestAFewPathsThatStayOnALargeReroutesDetourAreInAnOpenEvent(t *testing.T) {
	rest := func(p path) bool { return west(p) && p.dest < 60 }
	play(t, setup{dests: 6000, vps: 2, noOrigins: true}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1 w2", "d1 d2")
		id := w.awaitEvent(40*second, 1)
		w.run(30 * second)
		undo()
		w.reroute(rest, "w1 w2", "d1 d2")
		w.run(2*time.Minute + 30*second)
		if w.event(id).Status == event.Undone && len(w.openEvents()) == 0 {
			w.Fatalf("no event is open, though 60 paths are still on the detour\n%s", w)
		}
		w.wantLeftOver(time.Minute, rest)
	})
}
