package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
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
			if o.ID >= probe.Term(2).FirstOrder() && o.Purpose == probe.Verify && o.Kind == probe.Check && verified[o.path] {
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

// Every probe that tells these two routes apart ends at one router. The cap is on an event's checks: traces pass by as
// they must, and the watch is spread thin.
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
					if o.Kind == probe.Check && o.Purpose != probe.Watch && o.at >= window {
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
			ledger.None:            {"The watch checks"},
			ledger.Changed:         {"crossed " + w.event(id).Leads[0].Hop.String(), "this very path showed that it moved"},
			ledger.InferredChanged: {"crossed " + w.event(id).Leads[0].Hop.String(), "samples have moved", "inferred to have moved"},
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

// Three paths are too few for an event that nobody has asked about.
func TestHintGetsASinglePrefixReported(t *testing.T) {
	shifted := func(p path) bool { return p.dest == 420 }
	play(t, setup{dests: 20_000, budget: 20, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.reroute(shifted, "w2", "w3")
		hinted := w.now
		w.hint(event.Hint{Prefix: netip.PrefixFrom(path{dest: 420}.addr().IP(), 32).String()})
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(hinted+10*second-w.now, id, shifted)
	})
}

func TestANewLeaderLeavesAloneThePathsThatAProberHasInHand(t *testing.T) {
	w := newWorld(t, setup{vps: 1, dests: 10})
	state, vp, _ := w.locate(path{vp: "ams"})
	planner, held := plan.New(plan.Config{}, state, dawn), path{dest: 3}.addr()
	planner.Adopt(dawn, vp, []route.Addr{held})
	probes := func(now route.Time) (found bool) {
		planner.Decide(now)
		for range 20 {
			found = found || slices.ContainsFunc(planner.Orders(now, vp, 100, probe.Backlog{}), func(o probe.Order) bool { return o.Dest == held })
		}
		return found
	}
	if probes(dawn) || !probes(dawn.Add(3*second)) {
		t.Error("the path is probed while it is in hand, or never again")
	}
}
