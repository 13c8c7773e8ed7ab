package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// These paths come back where a check at the site's TTL cannot show it.

// awaitCalm waits until no event is open, and every route is current and agrees with the one that packets take.
func (w *world) awaitCalm(limit time.Duration) {
	w.Helper()
	w.await(time.Minute, "no event is open", func() bool { return len(w.openEvents()) == 0 })
	for end := w.now + limit; ; w.run(second) {
		p, wrong := w.first(func(p path) bool {
			_, vp, d := w.locate(p)
			return vp.Staleness(d, w.moment().Time) != shard.Fresh || len(route.Diff(w.stored(p), w.truth(p))) > 0
		})
		if !wrong {
			return
		}
		if w.now >= end {
			w.Fatalf("after %s the route of %v is wrong or not current\n%s\n%s", limit, p, w.story(p), w)
		}
	}
}

func TestAFaultThatHealsOntoASilentHopIsUndone(t *testing.T) {
	rules := map[string]func(path) bool{"all": west, "one origin": func(p path) bool { return p.origin() == 0 }}
	for size, s := range smallWorlds {
		for which, rule := range rules {
			for name, fault := range lastingFaults {
				t.Run(size+"/"+which+"/"+name, func(t *testing.T) {
					play(t, s, func(w *world) {
						w.awaitTrueRoutes(2 * time.Minute)
						w.run(warmUp)
						heal := w.reroute(rule, "w2", fault)
						id := w.awaitEvent(90*second, 1)
						w.run(30 * second)
						heal()
						w.reroute(rule, "w2", "*")
						w.awaitStatus(time.Minute, id, event.Undone)
						w.await(90*second, "no path is stored as cut off", func() bool {
							_, cut := w.first(func(p path) bool { return w.stored(p).Stop.Broken() })
							return !cut
						})
						if fault == "drop" { // the others leave paths untraced, whose stored hop cannot answer for itself
							w.awaitCalm(100 * second)
						}
					})
				})
			}
		}
	}
}

// The second link is one hop nearer once the first is mended.
func TestAnUndoIsSeenAtAnotherTTL(t *testing.T) {
	for size, s := range smallWorlds {
		for _, lag := range []time.Duration{0, 30 * second} {
			t.Run(fmt.Sprint(size, "/", lag), func(t *testing.T) {
				play(t, s, func(w *world) {
					first, mend := w.detourWest()
					mendNext := w.reroute(everywhere, "w2", "f1")
					next := w.awaitEvent(20*second, 2)
					w.run(45 * second)
					mend()
					w.run(lag)
					w.awaitStatus(0, next, event.Open)
					mendNext()
					w.awaitStatus(time.Minute, next, event.Undone)
					w.awaitStatus(30*second, first, event.Undone)
					w.awaitCalm(100 * second)
				})
			})
		}
	}
}

func TestRoutesBecomeCurrentAfterALinkAndItsDetourAreMended(t *testing.T) {
	for size, s := range smallWorlds {
		for name, fault := range map[string]string{"another detour": "f1 f2", "a black hole": "drop"} {
			for _, first := range []string{"link", "detour", "both"} {
				t.Run(size+"/"+name+"/"+first, func(t *testing.T) {
					play(t, s, func(w *world) {
						_, mend := w.detourWest()
						mendDetour := w.reroute(everywhere, "d2", fault)
						w.run(50 * second)
						if early := map[string]func(){"link": mend, "detour": mendDetour}[first]; early != nil {
							early()
							w.run(30 * second)
						}
						w.restoreWays()
						w.awaitCalm(100 * second)
					})
				})
			}
		}
	}
}

// The routes end at the link that had failed, so the end of the hole is known by that link.
func TestTheEndOfAHoleBehindAMendedLinkIsNoFailureOfThat(t *testing.T) {
	play(t, smallWorlds["imported"], func(w *world) {
		first, mend := w.detourWest()
		heal := w.reroute(everywhere, "w2", "drop")
		w.run(5 * second)
		mend()
		w.awaitStatus(30*second, first, event.Undone)
		w.run(time.Minute)
		healed := w.moment().Time
		heal()
		w.run(2 * time.Minute)
		for p := range w.paths(west) {
			if steps := w.history(p); steps[len(steps)-1].Trace.At > healed && steps[len(steps)-1].Fate != shard.Undo {
				w.Fatalf("the return of %v is taken for something else\n%s\n%s", p, w.story(p), w)
			}
		}
		if w.event(first).Round > 1 {
			w.Fatalf("the link is said to have failed again\n%s", w)
		}
		w.awaitCalm(0)
	})
}

func TestRoutesFirstFoundInAHoleAreNotCurrentOnceItHeals(t *testing.T) {
	late := func(p path) bool { return p.dest >= 200 }
	play(t, setup{dests: 400, shards: 2}, func(w *world) {
		w.track(late, false)
		w.run(warmUp)
		heal := w.reroute(everywhere, "w2", "drop")
		id := w.awaitEvent(40*second, 1)
		w.track(late, true)
		w.run(time.Minute)
		heal()
		w.awaitStatus(30*second, id, event.Undone)
		for range 100 {
			w.run(second)
			for p := range w.paths(west) {
				if _, vp, d := w.locate(p); w.stored(p).Stop != route.Reached && vp.Staleness(d, w.moment().Time) == shard.Fresh {
					w.Fatalf("%v is served as current, and cut off\n%s", p, w.story(p))
				}
			}
		}
		w.awaitCalm(time.Minute)
	})
}

func TestAGapIsNotCurrentOnceItsDestinationHasAnswered(t *testing.T) {
	play(t, setup{layout: func(p path) string { return fork(p) + " drop" }, discovered: true, vps: 1, dests: 10}, func(w *world) {
		w.run(time.Minute)
		w.reroute(everywhere, "drop", "")
		w.sent = nil
		for range 200 {
			w.run(tick)
			for _, s := range w.sent {
				_, vp, d := w.locate(s.path)
				if _, checked := vp.Routes.Times(d); s.hop == s.addr() && checked >= dawn.Add(s.at) && w.stored(s.path).Stop == route.Gap && vp.Staleness(d, w.moment().Time) == shard.Fresh {
					w.Fatalf("%v is served as current with its gap\n%s", s.path, w.story(s.path))
				}
			}
		}
		w.awaitCalm(time.Minute)
	})
}

// There is no budget to trace the paths back, so most are still stored as the first round left them.
func TestPathsStoredOnTheLastRoundsCutMakeNoSecondEvent(t *testing.T) {
	for _, cut := range []string{"deny", "drop"} {
		t.Run(cut, func(t *testing.T) {
			play(t, setup{vps: 1, dests: 1200, budget: 300, discovered: true, noOrigins: true}, func(w *world) {
				w.awaitTrueRoutes(3 * time.Minute)
				heal := w.reroute(everywhere, "w2", cut)
				id := w.awaitEvent(30*second, 1)
				w.run(50 * second)
				w.cfg.budget = 40
				w.elect()
				heal()
				w.awaitStatus(time.Minute, id, event.Undone)
				w.run(13 * second)
				w.reroute(everywhere, "w2", cut)
				w.run(2 * time.Minute)
				w.wantEvents(1)
				w.awaitReach(0, id, west)
			})
		})
	}
}

// With no path to ask, nothing could show its undo.
func TestARoundThatHasNoPathsEnds(t *testing.T) {
	play(t, smallWorlds["discovered"], func(w *world) {
		id, mend := w.detourWest()
		mend()
		w.awaitCalm(time.Minute)
		w.amend(id, func(e *event.Event) {
			e.Rounds = append(e.Rounds, event.Round{Began: e.Began, Opened: e.Opened, Closed: e.Closed, Leads: e.Leads})
			e.Round, e.Status, e.Began, e.Opened, e.Closed, e.Evidence = 2, event.Open, w.moment().Time, w.moment().Time, 0, nil
		})
		w.run(10 * second)
		w.awaitStatus(0, id, event.Open)
		w.awaitCalm(time.Minute)
	})
}

// The link from w1 to w2 fails for good. Packets go back to a1 until that has learnt the way round.
func TestALoopWhileRoutersConvergeIsNotCalledMended(t *testing.T) {
	play(t, setup{dests: 300}, func(w *world) {
		w.run(warmUp)
		converge := w.reroute(everywhere, "w2", "loop")
		w.run(8 * second)
		converge()
		w.reroute(everywhere, "w1", "d1")
		w.run(time.Minute)
		for _, e := range w.events() {
			if e.Status == event.Undone && !e.RepairUnseen {
				w.Fatalf("event %d is undone, though no path is back\n%s", e.ID, w)
			}
		}
	})
}
