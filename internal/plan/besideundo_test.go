package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// awaitOpen waits until open events report all those paths, and checks that they go on doing so.
func (w *world) awaitOpen(limit time.Duration, rule func(path) bool) {
	w.Helper()
	wrong := func() (path, bool) {
		open := slices.DeleteFunc(w.events(), func(e *event.Event) bool { return e.Status != event.Open })
		return w.first(func(p path) bool {
			return rule(p) && !slices.ContainsFunc(open, func(e *event.Event) bool { return w.state(e.ID, p).Reported() })
		})
	}
	for end := w.now + limit; w.now < end; w.run(second) {
		if _, ok := wrong(); !ok {
			break
		}
	}
	w.run(45 * second)
	if p, ok := wrong(); ok {
		w.Fatalf("the open events have %v wrong\n%s\n%s", p, w.story(p), w)
	}
}

var smallWorlds = map[string]setup{
	"discovered": {dests: 120, budget: 150, shards: 3, discovered: true, noOrigins: true},
	"imported":   {dests: 400, shards: 2},
}

// detourWest takes the link into w1 down until every path has been traced round it.
func (w *world) detourWest() (id event.ID, undo func()) {
	w.Helper()
	w.awaitTrueRoutes(2 * time.Minute)
	w.run(warmUp)
	undo = w.reroute(everywhere, "w1", "d1 d2")
	id = w.awaitEvent(40*second, 1)
	w.awaitTrueRoutes(2 * time.Minute)
	w.run(20 * second)
	return id, undo
}

func TestALastingFaultBesideAnUndoIsReportedWhole(t *testing.T) {
	faults := map[string][2]string{
		"the repaired router refuses":       {"w2", "deny"},
		"it answers and then refuses":       {"w2", "w1 deny"},
		"it drops packets":                  {"w2", "drop"},
		"it loops":                          {"w2", "loop"},
		"a later router refuses":            {"x1", "deny"},
		"a later one answers, then refuses": {"x1", "w2 deny"},
		"a later one drops packets":         {"x1", "drop"},
		"a later one loops":                 {"x1", "loop"},
		"a hop is added":                    {"x1", "x0 x1"},
	}
	for size, s := range smallWorlds {
		for name, fault := range faults {
			for _, wait := range []time.Duration{0, 5 * second, 45 * second} {
				t.Run(fmt.Sprint(size, "/", name, "/", wait), func(t *testing.T) {
					play(t, s, func(w *world) {
						first, undo := w.detourWest()
						undo()
						w.run(wait)
						w.reroute(everywhere, fault[0], fault[1])
						w.awaitOpen(75*second, west)
						w.awaitStatus(0, first, event.Undone)
						w.wantEvents(2)
						next := w.awaitEvent(0, 2)
						w.awaitReach(0, next, west)
						for p := range w.paths(west) {
							if got := w.served(first, p).New; !got.Route.Crosses(w.hop("d1")) {
								w.Fatalf("the first event took %v to %s\n%s", p, w.spell(got.Route.Hops...), w.story(p))
							}
							got := w.served(next, p)
							if got.Old.Route.Stop.Broken() || got.Old.Route.Crosses(w.hop("x0")) || w.stored(p).Stop.Broken() && len(route.Diff(got.New.Route, w.stored(p))) > 0 {
								w.Fatalf("the second event took %v from %s to %s\n%s", p, w.spell(got.Old.Route.Hops...), w.spell(got.New.Route.Hops...), w.story(p))
							}
						}
					})
				})
			}
		}
	}
}

// The first event is still young enough to take some of the second's paths, and so is never seen to end.
func TestAFailureThatPassesToAnotherVantagePointStaysReported(t *testing.T) {
	fromBos := func(p path) bool { return p.vp == "bos" && west(p) }
	for _, shards := range []int{1, 3} {
		for _, lasts := range []time.Duration{34 * second, 36 * second, 38 * second, time.Minute} {
			t.Run(fmt.Sprint(shards, " shards, ", lasts), func(t *testing.T) {
				play(t, setup{dests: 120, budget: 150, shards: shards, discovered: true, noOrigins: true}, func(w *world) {
					w.awaitTrueRoutes(time.Minute)
					w.run(20 * second)
					undo := w.reroute(fromAms, "w1", "d1 d2")
					w.run(lasts)
					undo()
					w.reroute(fromBos, "w1", "d1 d2")
					w.awaitOpen(75*second, fromBos)
					if events := w.events(); len(events) > 1 {
						w.awaitStatus(0, events[0].ID, event.Undone)
						w.awaitTrueRoutes(30 * second)
					}
				})
			})
		}
	}
}

func TestAFaultThatComesWithAnUndoOutlivesAnElection(t *testing.T) {
	for _, fault := range []string{"w2 deny", "drop", "x0 x1"} {
		for _, wait := range []time.Duration{second, 2 * second, 4 * second} {
			t.Run(fmt.Sprint(fault, "/", wait), func(t *testing.T) {
				play(t, smallWorlds["discovered"], func(w *world) {
					_, undo := w.detourWest()
					undo()
					w.reroute(everywhere, "x1", fault)
					w.run(wait)
					w.elect()
					w.awaitOpen(75*second, west)
				})
			})
		}
	}
}

// The stored routes end at the first cut, so they do not say that anything beyond it should answer.
func TestABlackHoleBehindACutIsFoundWhenTheCutEnds(t *testing.T) {
	for _, cut := range []string{"a1 deny", "drop", "loop"} {
		t.Run(cut, func(t *testing.T) {
			play(t, smallWorlds["discovered"], func(w *world) {
				w.awaitTrueRoutes(time.Minute)
				w.run(warmUp)
				undo := w.reroute(everywhere, "w1", cut)
				w.run(time.Minute)
				undo()
				w.reroute(everywhere, "x1", "drop")
				w.run(20 * second)
				w.awaitOpen(75*second, west)
			})
		})
	}
}

// A hop that the prober takes on trust, and that the stored route lacks, would have every trace of the return set aside.
func TestATraceOfACutPathAsksEveryHopFromTheCutOn(t *testing.T) {
	play(t, smallWorlds["discovered"], func(w *world) {
		w.awaitTrueRoutes(time.Minute)
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1", "a1 deny")
		w.run(time.Minute)
		undo()
		w.started = nil
		w.run(20 * second)
		asked := 0
		for _, o := range w.started {
			if o.Kind == probe.Trace && o.Known != nil && !o.Known.Stop.Broken() && o.Afresh != 0 {
				asked++
			}
		}
		if asked == 0 {
			w.Fatalf("none of %d orders makes the prober ask the hops behind the cut", len(w.started))
		}
	})
}
