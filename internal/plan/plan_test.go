package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

func TestStaleImportIsACorrection(t *testing.T) {
	stale := func(p path) bool { return west(p) && p.dest%47 == 0 }
	imported := func(p path) string {
		if stale(p) {
			return forkWith("w2", fmt.Sprintf("w-old-%s-%d", p.vp, p.dest))(p)
		}
		return fork(p)
	}
	play(t, setup{imported: imported, dests: 1000}, func(w *world) {
		w.awaitTrueRoutes(10 * time.Minute)
		w.run(second)
		for p := range w.paths(stale) {
			if steps := w.history(p); len(steps) != 1 || steps[0].Fate != shard.Correction {
				w.Fatalf("the history of %v is %+v, want one correction", p, steps)
			}
		}
		w.wantEvents(0)
	})
}

func TestNewLeaderCarriesOnFromTheLedger(t *testing.T) {
	play(t, setup{}, func(w *world) {
		id, undo := w.westEvent()
		w.run(5 * second)
		verified := map[path]bool{}
		for p := range w.paths(west) {
			verified[p] = w.state(id, p) == ledger.Changed
		}
		w.elect()
		w.await(40*second, "all paths are verified", func() bool {
			w.awaitReach(0, id, west)
			c := w.count(id, west)
			return c[ledger.Changed] == c.Total()
		})

		seen := map[string]bool{}
		for _, o := range w.started {
			key := fmt.Sprint(o.vp, o.ID)
			if seen[key] {
				w.Fatalf("order %d of %s was carried out twice", o.ID, o.vp)
			}
			seen[key] = true
			if o.ID >= probe.Term(2).FirstOrder() && o.Purpose == probe.Verify && verified[o.path] {
				w.Fatalf("%v was verified again at %s", o.path, o.at)
			}
		}
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.wantEvents(1)
	})
}

// The election moves through an event's first seconds, and through its undo's.
func TestElectionAtAnyMomentLosesNoEventAndMakesNone(t *testing.T) {
	for delay := time.Duration(0); delay < 4*second; delay += 350 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			play(t, setup{dests: 1000}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				w.run(delay)
				w.elect()
				id := w.awaitEvent(10*second, 1)
				w.awaitReach(10*second, id, west)
				w.run(10 * second)
				undo()
				w.run(delay)
				w.elect()
				w.awaitStatus(15*second, id, event.Undone)
				w.awaitTrueRoutes(2 * time.Minute)
				w.awaitReach(0, id, west)
				w.wantEvents(1)
			})
		})
	}
}

// Every probe that tells these two routes apart ends at one router. The cap is on checks; traces pass by as they must.
func TestChecksAtOneHopStayUnderTheCap(t *testing.T) {
	const limit, window = 30, 10 * second
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{shards: shards, plan: plan.Config{HopCap: limit}}, func(w *world) {
				w.run(warmUp)
				w.reroute(everywhere, "w2", "w3")
				id := w.awaitEvent(10*second, 1)
				w.run(3*window - w.now%window)
				w.awaitReach(0, id, west)

				checks := map[string]int{}
				for _, o := range w.started {
					if o.Kind == probe.Check && o.at >= window {
						checks[fmt.Sprintf("%s from %s on", w.reach(o.path, int(o.TTLs[0])), o.at.Truncate(window))]++
					}
				}
				for where, n := range checks {
					// A second's worth of slack allows for bursts, and for orders that wait at the prober.
					if n > limit*int(window/second+1) {
						w.Errorf("%d checks in %s were aimed at %s, and the cap is %d a second", n, window, where, limit)
					}
				}
			})
		})
	}
}

// hints returns each way to say that the router in front of origin 42 may have changed.
var hints = map[string]func(*world) event.Hint{
	"hop":    func(w *world) event.Hint { return event.Hint{Hops: w.hops("z1")} },
	"link":   func(w *world) event.Hint { return event.Hint{Hops: w.hops("x1 z1")} },
	"AS":     func(*world) event.Hint { return event.Hint{AS: routerAS('z')} },
	"prefix": func(*world) event.Hint { return event.Hint{Prefix: path{dest: 420}.prefix().String()} },
}

func TestHintReportsNothingByItselfButSpeedsUpARealChange(t *testing.T) {
	behind := func(p path) bool { return p.origin() == 42 }
	for name, hint := range hints {
		t.Run(name, func(t *testing.T) {
			// The watch takes minutes to go round this many links.
			play(t, setup{layout: forkWith("x-42", "z1"), dests: 20_000, budget: 20}, func(w *world) {
				w.run(warmUp)
				w.tell(catalog.Entry{Hints: []event.Hint{hint(w)}})
				w.run(10 * second)
				if w.wantEvents(0); w.probes(warmUp, func(p sentProbe) bool { return behind(p.path) }) < 3 {
					w.Errorf("the hint was not probed")
				}
				w.reroute(behind, "z1", "z2 z3")
				w.tell(catalog.Entry{Hints: []event.Hint{hint(w)}})
				w.awaitReach(10*second, w.awaitEvent(8*second, 1), behind)
			})
		})
	}
}

func (w *world) why(p path) string {
	_, vp, d := w.locate(p)
	return strings.Join(w.agents[p.vp].leader.Planner().Why(vp, d), "\n")
}

func TestWhyGivesTheGroundsOfEachState(t *testing.T) {
	play(t, setup{}, func(w *world) {
		id, _ := w.westEvent()
		w.await(5*second, "a path is verified", func() bool { return w.count(id, west)[ledger.Changed] > 0 })
		for state, words := range map[ledger.State][]string{
			ledger.None:            {"No open event"},
			ledger.Changed:         {w.hop("w2").String(), " ranks ", "this very path showed that it moved"},
			ledger.InferredChanged: {w.hop("w2").String(), " ranks ", "inferred to have moved", "were seen to move"},
		} {
			paths := slices.Collect(w.paths(func(p path) bool {
				return w.state(id, p) == state && (state == ledger.Changed || !slices.ContainsFunc(w.started[len(w.started)-500:], func(o startedOrder) bool { return o.path == p }))
			}))
			why := w.why(paths[0])
			for _, want := range words {
				if !strings.Contains(why, want) {
					w.Errorf("a path that is %s has no %q in its explanation:\n%s", state, want, why)
				}
			}
		}
	})
}

func TestRequestedTraceGoesAheadOfAnEvent(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.westEvent()
		p, asked := path{"bos", 15}, w.moment().Time
		_, vp, d := w.locate(p)
		w.agents[p.vp].leader.Planner().Request(asked, vp, d)
		w.await(2*second, "the path is traced", func() bool {
			measured, _ := vp.Routes.Times(d)
			return measured > asked
		})
	})
}

// The method of Fazzion et al. (SIGCOMM 2016) probes the paths that intersect a change zone, those that cross more
// of it first. We depart from it in deferring, with a reason, what the budget has not reached.
func TestZonesStrategyRanksByShareOfTheZoneAndNeverInfers(t *testing.T) {
	// The east crosses half of the west's zone, and stays.
	play(t, setup{layout: forkWith("e2", "w2"), plan: plan.Config{Strategy: "zones"}}, func(w *world) {
		east := func(p path) bool { return !west(p) }
		w.run(warmUp)
		w.failWest()
		probed, seen := map[path]bool{}, len(w.sent)
		id := w.awaitEvent(5*second, 1)
		w.await(90*second, "every path is verified", func() bool {
			whole, half := w.count(id, west), w.count(id, east)
			for _, sent := range w.sent[seen:] {
				probed[sent.path] = true
			}
			seen = len(w.sent)
			for p := range w.paths(everywhere) {
				if state := w.state(id, p); !probed[p] && (state == ledger.InferredChanged || state == ledger.InferredUnchanged) {
					w.Fatalf("%v is %s, and was never probed\n%s", p, state, w)
				}
			}
			if whole[ledger.Changed] < whole.Total()*9/10 && half[ledger.Unchanged] > half.Total()/10 {
				w.Fatalf("paths that cross half of the zone did not wait for those that cross it all\n%s", w)
			}
			return whole[ledger.Changed] == whole.Total() && half[ledger.Unchanged] == half.Total()
		})
	})
}

// The claim of DTRACK (Cunha et al., SIGCOMM 2011): on one budget, checking with single probes and remapping what
// changed finds more changes than tracing each path in turn. Ours weighs links, and predicts no route's lifetime.
func TestDTRACKStrategyFindsMoreChangesThanASweep(t *testing.T) {
	found := map[string]int{}
	for _, strategy := range []string{"dtrack", "sweep"} {
		w := newWorld(t, setup{plan: plan.Config{Strategy: strategy}})
		w.run(warmUp)
		w.reroute(func(p path) bool { return p.dest%30 == 0 }, "a1", "a2 a3")
		w.run(60 * second)
		found[strategy] = w.changesSince(0)
	}
	if found["dtrack"] <= found["sweep"] || found["sweep"] == 0 {
		t.Errorf("changes found: %v", found)
	}
}

func TestASeedReplaysEveryProbe(t *testing.T) {
	record := func(seed uint64) []sentProbe {
		w := newWorld(t, setup{shards: 2, plan: plan.Config{Seed: seed}})
		w.lossPercent = 2
		w.run(warmUp)
		undo := w.reroute(func(p path) bool { return p.origin()%6 == 0 }, "w1 w2", "d1 d2 d3")
		w.run(15 * second)
		w.elect()
		undo()
		w.run(15 * second)
		return w.sent
	}
	if first := record(1); !slices.Equal(first, record(1)) || slices.Equal(first, record(2)) {
		t.Error("the probes do not follow from the seed")
	}
}

func TestUnknownNamesAreRefusedWithTheChoices(t *testing.T) {
	for want, cfg := range map[string]plan.Config{
		`"zone": choose from changewatch, zones`: {Strategy: "zone"},
		`"guess": choose from ` + plan.Ideas[0]:  {Off: []string{"guess"}},
	} {
		if _, err := plan.New(cfg, shard.New(), route.Time(1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %s", err, want)
		}
	}
}
