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

// These are faults that people have reported of other traceroute tools.

// forkWith returns the fork with one stretch replaced.
func forkWith(from, to string) func(path) string {
	return func(p path) string { return strings.Replace(fork(p), from, to, 1) }
}

// changesSince counts the changes in all histories from a time on.
func (w *world) changesSince(since time.Duration) (n int) {
	for p := range w.paths(everywhere) {
		for _, step := range w.history(p) {
			if step.Trace.At >= dawn.Add(since) {
				n++
			}
		}
	}
	return n
}

// probes counts the probes from a time on that match a rule.
func (w *world) probes(since time.Duration, rule func(sentProbe) bool) (n int) {
	for _, p := range w.sent {
		if p.at >= since && rule(p) {
			n++
		}
	}
	return n
}

// effort estimates the share of the probes from a time on that were not the watch's.
func (w *world) effort(since time.Duration) float64 {
	var all, other int
	for _, o := range w.started {
		if o.at < since {
			continue
		}
		if all += o.Cost(); o.Purpose != probe.Watch {
			other += o.Cost()
		}
	}
	return float64(other) / float64(all)
}

func TestPerPacketBalancerIsLearntAndHidesNoFailure(t *testing.T) {
	play(t, setup{layout: forkWith("w1", "w0 wa|wb|wc|wd|we|wf|wg|wh"), dests: 1000}, func(w *world) {
		const learnt = time.Minute
		w.run(10 * time.Minute)
		w.wantEvents(0)
		if n := w.changesSince(learnt); n > 0 {
			w.Errorf("the balancer made %d changes after the first minute", n)
		}
		if share := w.effort(learnt); share > 0.03 {
			w.Errorf("%.0f%% of the probes went on the balancer after the first minute", 100*share)
		}
		w.reroute(everywhere, "x1", "x2 x3")
		w.awaitReach(10*second, w.awaitEvent(5*second, 1), west)
	})
}

// diamond sends each flow to the west by a branch of two hops or of three.
func diamond(flow int) func(path) string {
	return func(p path) string {
		if (p.dest>>flow)%2 == 0 {
			return forkWith("w1", "w0 wa wb")(p)
		}
		return forkWith("w1", "w0 wc wd we")(p)
	}
}

func TestPerFlowDiamondIsSteadyAcrossAFailover(t *testing.T) {
	play(t, setup{layout: diamond(0), dests: 500}, func(w *world) {
		w.run(30 * second)
		w.elect()
		w.run(30 * second)
		if w.wantEvents(0); w.changesSince(0) > 0 {
			w.Errorf("%d routes changed", w.changesSince(0))
		}
	})
}

func TestImportFromAnotherFlowIsCorrectedToRealBranchesWithoutAnEvent(t *testing.T) {
	play(t, setup{layout: diamond(0), imported: diamond(1), otherFlow: true, dests: 500}, func(w *world) {
		w.awaitTrueRoutes(10 * time.Minute)
		w.wantEvents(0)
	})
}

func TestRationedRouterIsNoEvent(t *testing.T) {
	for _, router := range []string{"a1", "w2", "x1", "x-0"} {
		t.Run(router, func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				hop := w.hop(router)
				w.quotas[hop] = &quota{perSecond: 1}
				w.run(2 * time.Minute)
				if w.wantEvents(0); w.changesSince(0) > 0 {
					w.Errorf("silence was taken for %d changes", w.changesSince(0))
				}
			})
		})
	}
}

// More than 10,000 confirming probes are due to cross a router that answers one a second.
func TestRationedRouterOnTheDetourIsAimedPast(t *testing.T) {
	play(t, setup{dests: 7000, budget: 300}, func(w *world) {
		w.quotas[w.hop("d2")] = &quota{perSecond: 1}
		id, _ := w.westEvent()
		w.await(60*second, "all paths are verified", func() bool {
			c := w.count(id, west)
			if c[ledger.Unchanged] > 0 {
				w.Fatalf("silence was taken for no change\n%s", w)
			}
			return c[ledger.Changed] == c.Total()
		})
		w.wantEvents(1)
	})
}

func TestLoneChangeIsFoundInItsTurnAndCounted(t *testing.T) {
	lone := path{"bos", 421}
	own := func(p path) string {
		if p == lone {
			return fork(p) + " z1"
		}
		return fork(p)
	}
	play(t, setup{layout: own, dests: 500}, func(w *world) {
		// On a quiet network the watch has the whole budget. A turn asks one hop of the far half, so it takes several.
		bound := 12 * time.Duration(float64(w.cfg.dests)/(plan.TurnShare*float64(w.cfg.budget))*float64(second))
		w.run(warmUp)
		w.await(time.Minute, "its hop answers", func() bool { return w.probes(0, func(p sentProbe) bool { return p.hop == w.hop("z1") }) > 0 })
		for n, hop := range []string{"z2", "z3", "z4"} {
			undo := w.reroute(func(p path) bool { return p == lone }, "z1", hop)
			w.await(bound, "the change is found", func() bool { return w.stored(lone).Crosses(w.hop(hop)) })
			w.run(20 * second)
			if steps := w.history(lone); len(steps) != n+1 || steps[n].Fate != shard.NotSpreading {
				w.Fatalf("after %d changes the history is %+v", n+1, steps)
			}
			undo()
		}
		w.wantEvents(0)
	})
}

func TestLongerTunnelShiftsLaterHopsButTheZoneStaysAtTheTunnel(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1 w2", "w1 wt w2")
		id := w.awaitEvent(5*second, 1)
		w.awaitReach(10*second, id, west)
		e := w.event(id)
		zones := route.Diff(e.Example.Old, e.Example.New)
		if len(zones) != 1 || zones[0].Branch != w.hop("w1") || zones[0].Join != w.hop("w2") {
			w.Errorf("the zones are %v, want one between w1 and w2", zones)
		}
		for _, hop := range e.Suspects {
			if !slices.Contains(w.hops("w1 wt w2"), hop) {
				w.Errorf("%s is suspected, though it only shifted", hop)
			}
		}
	})
}

func TestRepeatedHopIsNoLoopAndItsPathsCountOnce(t *testing.T) {
	play(t, setup{layout: forkWith("w2", "w2 w2")}, func(w *world) {
		w.run(30 * second)
		if w.wantEvents(0); w.changesSince(0) > 0 {
			w.Errorf("the repeat made %d changes", w.changesSince(0))
		}
		w.reroute(everywhere, "w2 w2", "d1")
		id := w.awaitEvent(5*second, 1)
		w.awaitReach(5*second, id, west)
		if n := w.account(id, "ams").Counts().Total(); n != w.cfg.dests/2 {
			w.Errorf("the account holds %d paths, want %d", n, w.cfg.dests/2)
		}
	})
}

func TestPrivateHopConcernsOneVantagePoint(t *testing.T) {
	at := func(vp route.VP) func(path) bool { return func(p path) bool { return p.vp == vp } }
	play(t, setup{layout: func(p path) string { return "192.168.1.1 10.0.0.1 " + fork(p) }}, func(w *world) {
		w.run(warmUp)
		for n, vp := range []route.VP{"ams", "bos"} {
			w.reroute(at(vp), "10.0.0.1", "10.0.0.2")
			id := w.awaitEvent(10*second, n+1)
			w.awaitReach(10*second, id, at(vp))
			w.run(10 * second)
			for _, other := range w.vps {
				if other != vp && w.account(id, other).Counts().Total() > 0 {
					w.Fatalf("a change at %s pulled in the paths of %s\n%s", vp, other, w)
				}
			}
		}
		w.wantEvents(2)
	})
}

func TestAbsentVantagePointIsDeferredAndTakenUpOnItsReturn(t *testing.T) {
	absent := func(p path) bool { return p.vp == "cpt" && west(p) }
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{shards: shards}, func(w *world) {
				w.run(warmUp)
				w.agents["cpt"].away = true
				w.run(3 * second)
				w.failWest()
				id := w.awaitEvent(5*second, 1)
				w.run(40 * second)
				if c := w.count(id, absent); c[ledger.Offline]+c[ledger.InferredChanged] != c.Total() {
					w.Fatalf("the absent paths are not all deferred for that reason, or inferred\n%s", w)
				}
				if why := w.why(path{"cpt", 0}); !strings.Contains(why, "taken up when it returns") {
					w.Errorf("the explanation is %q", why)
				}
				w.agents["cpt"].away = false
				w.awaitVerified(45*second, id, west)
				w.wantEvents(1)
			})
		})
	}
}

func TestUndoIsSeenWhileAVantagePointIsAway(t *testing.T) {
	play(t, setup{shards: 3}, func(w *world) {
		id, undo := w.westEvent()
		w.agents["cpt"].away = true
		w.run(15 * second)
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.run(30 * second)
		w.agents["cpt"].away = false
		w.awaitTrueRoutes(5 * time.Minute)
		if w.wantEvents(1); w.event(id).Round != 1 {
			w.Errorf("old news reopened the event\n%s", w)
		}
	})
}

func TestExclusionStopsQueuedWorkAndDefersItsPaths(t *testing.T) {
	prefix := []netip.Prefix{netip.MustParsePrefix("241.0.0.0/18")}
	barred := func(p path) bool { return west(p) && prefix[0].Contains(p.addr().IP()) }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		id := w.awaitEvent(5*second, 1)
		w.tell(catalog.Entry{Rules: &catalog.RuleChange{Exclude: prefix}})
		told := w.now + probe.SyncEvery + 2*tick
		w.run(40 * second)
		if n := w.probes(told, func(p sentProbe) bool { return prefix[0].Contains(p.addr().IP()) }); n > 0 {
			w.Errorf("the prefix got %d more probes", n)
		}
		c := w.count(id, barred)
		if deferred := c[ledger.Excluded] + c[ledger.InferredChanged]; deferred+c[ledger.Changed] != c.Total() || deferred < c.Total()/2 {
			w.Errorf("its unverified paths are not all excluded or inferred: %v\n%s", c, w)
		}
		w.tell(catalog.Entry{Rules: &catalog.RuleChange{Allow: prefix}})
		w.awaitVerified(30*second, id, west)
	})
}
