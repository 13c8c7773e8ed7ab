package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	second = time.Second
	// warmUp lets the probers get their leases, and the watch hear from the busy hops.
	warmUp = 5 * second
)

// failWest takes the west's link down. The detour is one hop longer.
func (w *world) failWest() (undo func()) { return w.reroute(everywhere, "w1 w2", "d1 d2 d3") }

// westEvent fails the west's link, and waits until that is reported whole.
func (w *world) westEvent() (id event.ID, undo func()) {
	w.Helper()
	w.run(warmUp)
	undo = w.failWest()
	id = w.awaitEvent(5*second, 1)
	w.awaitReach(5*second, id, west)
	return id, undo
}

// awaitTrueRoutes waits until every stored route is the one that packets take, and is served as current.
func (w *world) awaitTrueRoutes(limit time.Duration) {
	w.Helper()
	for end := w.now + limit; ; {
		w.run(second)
		p, wrong := w.first(func(p path) bool {
			_, vp, d := w.locate(p)
			return vp.Staleness(d, w.moment().Time) != shard.Fresh || !w.stored(p).Equal(w.truth(p))
		})
		if !wrong {
			return
		}
		if w.now >= end {
			_, vp, d := w.locate(p)
			w.Fatalf("after %s, the route of %v is %s, with %+v\nstored %s\ntrue   %s\n%s\n%s\n%s",
				limit, p, vp.Staleness(d, w.moment().Time), vp.Question(d), w.spell(w.stored(p).Hops...), w.spell(w.truth(p).Hops...), w.why(p), w.story(p), w)
		}
	}
}

func TestLinkFailureIsReportedWholeBeforeItCanBeVerified(t *testing.T) {
	for name, s := range map[string]setup{"one shard": {}, "three shards": {shards: 3}} {
		t.Run(name, func(t *testing.T) {
			play(t, s, func(w *world) {
				id, _ := w.westEvent()
				if c := w.count(id, west); c[ledger.InferredChanged] < c.Total()/3 {
					w.Errorf("too few paths are inferred for the probes that there was time for\n%s", w)
				}
				if suspects := w.event(id).Suspects; len(suspects) == 0 || !slices.Contains(w.hops("w1 w2 d1"), suspects[0]) {
					w.Errorf("the suspects are %v, want one of %v first", suspects, w.hops("w1 w2 d1"))
				}
				w.awaitVerified(40*second, id, west)
				w.awaitReach(0, id, west)
				w.wantEvents(1)
			})
		})
	}
}

func TestRoutesArePredictedFromSiblingsButNeverStoredUnmeasured(t *testing.T) {
	play(t, setup{}, func(w *world) {
		before := map[path]route.Route{}
		for p := range w.paths(west) {
			before[p] = w.truth(p)
		}
		id, _ := w.westEvent()
		predicted := 0
		for p := range w.paths(west) {
			got := w.served(id, p)
			if !got.Old.Route.Equal(before[p]) || !got.New.Route.Equal(w.truth(p)) {
				w.Fatalf("%v went from %s to %s, want from %s to %s", p, got.Old.Route, got.New.Route, before[p], w.truth(p))
			}
			if got.New.Evidence != shard.Predicted {
				continue
			}
			predicted++
			if _, vp, d := w.locate(p); len(w.history(p)) > 0 || vp.Staleness(d, w.moment().Time) == shard.Fresh {
				w.Fatalf("%v was never traced, yet has %d changes and a route that is %s", p, len(w.history(p)), vp.Staleness(d, w.moment().Time))
			}
		}
		if predicted < len(before)/2 {
			w.Errorf("only %d of %d routes are predicted, and there was no time to trace the rest", predicted, len(before))
		}
	})
}

func TestLossHidesNoEventAndMakesNone(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.lossPercent = 3
		w.run(60 * second)
		w.wantEvents(0)
		id, undo := w.westEvent()
		w.run(30 * second)
		w.awaitReach(0, id, west)
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.run(30 * second)
		w.wantEvents(1)
	})
}

// A policy change moves some origins and leaves their neighbours, so nothing may be inferred from the link alone.
func TestPathsThatShareTheLinkButStayAreNotReported(t *testing.T) {
	some := func(p path) bool { return p.origin()%6 == 0 }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(some, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(30*second, id, some)
		w.run(30 * second)
		w.awaitReach(0, id, some)
		if c := w.count(id, west); c[ledger.None] > 0 {
			w.Errorf("%d paths cross the zone and are not accounted for\n%s", c[ledger.None], w)
		}
		w.wantEvents(1)
	})
}

func TestASparseEventIsKeptWholeAndSeenUndoneAfterItsSearch(t *testing.T) {
	some := func(p path) bool { return p.origin()%6 == 0 }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(some, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(10*second, 1)
		w.run(3 * time.Minute)
		w.awaitReach(0, id, some)
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.wantEvents(1)
	})
}

func TestUndoClosesTheEventAndLeavesItsRecord(t *testing.T) {
	for _, lasting := range []time.Duration{second, 10 * second, 60 * second} {
		t.Run(lasting.String(), func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				id, undo := w.westEvent()
				w.run(lasting)
				undo()
				w.awaitStatus(10*second, id, event.Undone)
				w.awaitTrueRoutes(5 * time.Minute)
				w.awaitReach(0, id, west)
				w.wantEvents(1)
				if e := w.event(id); e.Round != 1 || e.Status != event.Undone {
					w.Errorf("the event came back\n%s", w)
				}
			})
		})
	}
}

func TestFlapReopensTheSameEvent(t *testing.T) {
	for _, lull := range []time.Duration{0, 10 * second, 60 * second} {
		t.Run(lull.String(), func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				id, undo := w.westEvent()
				for round := 2; round <= 4; round++ {
					w.run(20 * second)
					undo()
					w.awaitStatus(10*second, id, event.Undone)
					w.run(lull)
					undo = w.failWest()
					w.awaitStatus(10*second, id, event.Open)
					w.awaitReach(10*second, id, west)
					if w.wantEvents(1); w.event(id).Round != round {
						w.Fatalf("want round %d\n%s", round, w)
					}
				}
			})
		})
	}
}

func TestFewPathsOnAnOldDetourAreNoFlap(t *testing.T) {
	few := func(p path) bool { return p.origin() == 0 || p.origin() == 2 }
	play(t, setup{dests: 1000}, func(w *world) {
		id, undo := w.westEvent()
		w.run(5 * second)
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.run(time.Minute)
		w.reroute(few, "w1 w2", "d1 d2 d3")
		w.awaitReach(30*second, w.awaitEvent(30*second, 2), few)
		w.awaitStatus(0, id, event.Undone)
	})
}

func TestFailureOnTheDetourIsASecondEvent(t *testing.T) {
	play(t, setup{}, func(w *world) {
		first, _ := w.westEvent()
		w.run(20 * second)
		onDetour := map[path]route.Route{}
		for p := range w.paths(west) {
			onDetour[p] = w.truth(p)
		}
		w.reroute(everywhere, "d2", "f1 f2")
		failed := w.now
		next := w.awaitEvent(10*second, 2)
		w.run(10 * second)
		w.awaitReach(0, first, west)
		w.wantEvents(2)
		// A trace of new ground that straddles the failure cannot tell that it does.
		var straddlers []path
		for _, o := range w.started {
			if o.Kind != probe.Check && o.at <= failed && o.at > failed-second/2 && west(o.path) {
				straddlers = append(straddlers, o.path)
				delete(onDetour, o.path)
			}
		}
		if most := w.count(first, west).Total() / 100; len(straddlers) > most {
			w.Fatalf("%d traces straddle the failure, want at most %d", len(straddlers), most)
		}
		// Nor can the first trace of a path that comes before the second event is known.
		for _, o := range w.started {
			if o.Kind != probe.Check && o.at > failed && dawn.Add(o.at) < w.event(next).Opened {
				delete(onDetour, o.path)
			}
		}
		if least := w.count(first, west).Total() * 98 / 100; len(onDetour) < least {
			w.Fatalf("%d paths are left to judge by, want at least %d", len(onDetour), least)
		}
		for p := range onDetour {
			got := w.served(next, p)
			if !got.State.Reported() || got.Old.Evidence == shard.Measured && (!got.Old.Route.Equal(onDetour[p]) || !got.New.Route.Equal(w.truth(p))) {
				w.Fatalf("%v went from %s to %s, want from %s to %s", p, got.Old.Route, got.New.Route, onDetour[p], w.truth(p))
			}
		}
	})
}

func TestUnrelatedFailuresAtOneMomentAreTwoEvents(t *testing.T) {
	east := func(p path) bool { return !west(p) }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w2", "w3 w4")
		undo := w.reroute(everywhere, "e2", "e3 e4")
		w.awaitEvent(10*second, 1)
		eastern := w.awaitEvent(5*second, 2)
		western := w.awaitEvent(0, 1)
		if !west(path{dest: numberOf(w.event(western).Example.Dest)}) {
			western, eastern = eastern, western
		}
		w.awaitReach(10*second, western, west)
		w.awaitReach(10*second, eastern, east)
		undo()
		w.awaitStatus(10*second, eastern, event.Undone)
		w.awaitStatus(0, western, event.Open)
		w.wantEvents(2)
	})
}

func TestBrokenRoutesAreEvents(t *testing.T) {
	for word, stop := range map[string]route.Stop{"drop": route.Dark, "loop": route.Loop} {
		t.Run(word, func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				w.run(warmUp)
				undo := w.reroute(everywhere, "w2", word)
				id := w.awaitEvent(20*second, 1)
				w.awaitReach(20*second, id, west)
				if got := w.event(id).Example.New; got.Stop != stop {
					w.Errorf("the event's example is %s, want one that ends in %s", got, stop)
				}
				w.run(10 * second)
				undo()
				w.awaitStatus(30*second, id, event.Undone)
				w.awaitTrueRoutes(5 * time.Minute)
				w.wantEvents(1)
			})
		})
	}
}

func TestLastingEventSettlesAndItsEndIsNews(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.run(event.SettleAfter)
		w.now += event.HomeKeptFor
		w.run(time.Minute)
		w.awaitStatus(0, id, event.Settled)
		w.awaitReach(0, id, west)
		w.awaitTrueRoutes(30 * second)
		w.wantEvents(1)

		undo()
		w.layout = func(p path) string { return strings.Replace(fork(p), "w1 w2", "d1 d2 d3", 1) }
		w.reroute(everywhere, "d1 d2 d3", "w1 w2")
		w.awaitReach(20*second, w.awaitEvent(10*second, 2), west)
	})
}

func TestALongFailureIsUndoneByItsRepairAndTheNextIsItsNextRound(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.run(time.Minute)
		w.now += 5 * time.Hour
		w.electPool()
		w.elect()
		w.run(6 * time.Minute)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(50 * second)
		w.failWest()
		w.awaitStatus(20*second, id, event.Open)
		w.awaitReach(20*second, id, west)
		w.wantEvents(1)
	})
}

func TestALongOutageWhosePathsWereNeverTracedStaysOneEvent(t *testing.T) {
	play(t, setup{budget: 30}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w2", "drop")
		id := w.awaitEvent(30*second, 1)
		w.run(30 * second)
		w.now += event.SettleAfter
		w.run(2 * time.Minute)
		w.awaitStatus(0, id, event.Open)
		w.wantEvents(1)
	})
}
