package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestARoutersAnswerFarBeyondAGapStartsNoTrace(t *testing.T) {
	layout := func(p path) string { return fork(p) + " * * * * * * * z1 z2 loop" }
	play(t, setup{layout: layout, discovered: true, vps: 1, dests: 20}, func(w *world) {
		w.run(time.Minute)
		before := len(w.started)
		w.run(time.Minute)
		for _, o := range w.started[before:] {
			if o.Kind != probe.Check {
				w.Fatalf("%v is traced again, though nothing has changed\n%s", o.path, w.story(o.path))
			}
		}
	})
}

// silentCustomer is the provider's network with a customer that drops all probes.
func silentCustomer(w *world) {
	w.reroute(customer, "a2", "a2 drop")
	w.run(time.Minute)
}

func TestARouterThatBeginsToRefuseSilentDestinationsIsAnEvent(t *testing.T) {
	for _, how := range []string{"a2 deny", "a3 deny", "deny", "loop"} {
		t.Run(how, func(t *testing.T) {
			play(t, provider, func(w *world) {
				silentCustomer(w.nameOrigins())
				undo := w.reroute(customer, "drop", how)
				id := w.awaitEvent(40*second, 1)
				w.awaitReach(time.Minute, id, customer)
				if w.run(time.Minute); w.event(id).Status != event.Open || w.event(id).Round != 1 {
					w.Fatalf("it has ended by itself\n%s", w)
				}
				w.outage(second)
				w.run(10 * second)
				undo()
				w.awaitStatus(40*second, id, event.Undone)
				w.run(30 * second)
				if p, broken := w.first(func(p path) bool { return w.stored(p).Stop.Broken() }); broken {
					w.Fatalf("%v is still stored as cut off\n%s", p, w.story(p))
				}
				w.wantEvents(1)
			})
		})
	}
}

func TestAFirewallThatHasAlwaysRationedItsRefusalsIsNoEvent(t *testing.T) {
	play(t, provider, func(w *world) {
		w.nameOrigins().reroute(func(p path) bool { return p.dest >= 100 }, "a2", "a2 f1 deny1")
		w.run(5 * time.Minute)
		w.wantEvents(0)
	})
}

func TestRefusalsOfSilentDestinationsAreNotOverOnceTheyAreRationed(t *testing.T) {
	play(t, provider, func(w *world) {
		silentCustomer(w.nameOrigins())
		w.reroute(customer, "drop", "a2 deny")
		id := w.awaitEvent(40*second, 1)
		w.awaitReach(time.Minute, id, customer)
		w.reroute(customer, "deny", "deny1")
		if w.run(3 * time.Minute); w.event(id).Status != event.Open || w.event(id).Round != 1 {
			w.Fatalf("it has ended by itself\n%s", w)
		}
	})
}

// refuseSilent has the silent customer refused until that is an event with all its paths.
func (w *world) refuseSilent() (id event.ID, undo func()) {
	silentCustomer(w.nameOrigins())
	undo = w.reroute(customer, "drop", "a2 deny")
	id = w.awaitEvent(40*second, 1)
	w.awaitReach(time.Minute, id, customer)
	return id, undo
}

func TestSilentDestinationsThatAreSoonRefusedAgainAreShownAgain(t *testing.T) {
	play(t, provider, func(w *world) {
		id, undo := w.refuseSilent()
		undo()
		w.awaitStatus(40*second, id, event.Undone)
		w.run(20 * second)
		w.reroute(customer, "drop", "a2 deny")
		w.await(time.Minute, "an open event", func() bool {
			return slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Status == event.Open })
		})
		w.run(30 * second)
		for p := range w.paths(customer) {
			state, vp, d := w.locate(p)
			if steps, _ := state.History(vp, d); steps[len(steps)-1].Fate == shard.Undo {
				w.Fatalf("the refusal of %v is taken for a return\n%s", p, w.story(p))
			}
		}
	})
}

func TestRationedRefusalsOfSilentDestinationsAreAnEvent(t *testing.T) {
	for _, how := range []string{"a2 deny1", "a3 deny1", "deny1"} {
		t.Run(how, func(t *testing.T) {
			play(t, provider, func(w *world) { w.rationSilent(how) })
		})
	}
}

func (w *world) rationSilent(how string) {
	silentCustomer(w.nameOrigins())
	undo := w.reroute(customer, "drop", how)
	id := w.awaitEvent(time.Minute, 1)
	w.run(90 * second)
	if n := w.count(id, customer); n[ledger.Changed]+n[ledger.InferredChanged] < 40 || n[ledger.Unchanged]+n[ledger.InferredUnchanged] > 0 || w.event(id).Status != event.Open {
		w.Fatalf("all 60 paths are being refused\n%s", w)
	}
	w.outage(second)
	w.run(10 * second)
	undo()
	w.awaitStatus(40*second, id, event.Undone)
	w.awaitMended(40*second, id, customer)
	w.wantEvents(1)
}

// providerOn is for stories that take a rare turn on some seeds.
func providerOn(t *testing.T, seed uint64) *world {
	s := provider
	s.plan.Seed = seed
	return newWorld(t, s)
}

func TestSilentDestinationsJoinAnOutageThoughTheirLastHopAnswers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{8, 16, 43} {
		providerOn(t, seed).rationSilent("a3 deny1")
	}
}

func TestPathsWhoseSilenceIsBeingTestedAreSeenMended(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7, 8, 9, 10, 16, 45} {
		providerOn(t, seed).rationSilent("deny1")
	}
}

func TestALoopBeyondAGapThatNoRollCallFindsIsShown(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{28, 29} {
		w := providerOn(t, seed)
		silentCustomer(w.nameOrigins())
		w.reroute(customer, "drop", "loop")
		w.awaitEvent(40*second, 1)
	}
}

func (w *world) awaitMended(limit time.Duration, id event.ID, rule func(path) bool) {
	w.Helper()
	w.awaitPaths(limit, id, func(p path) bool { return !rule(p) || !w.stored(p).Stop.Broken() })
}

func TestSilentDestinationsAreBackThoughOthersAreStillRefused(t *testing.T) {
	for _, how := range []string{"deny", "deny1"} {
		t.Run(how, func(t *testing.T) {
			play(t, provider, func(w *world) {
				id, undo := w.refuseSilent()
				mended := func(p path) bool { return p.dest >= 202 }
				w.reroute(mended, "a2 deny", "drop")
				w.reroute(customer, "deny", how)
				w.awaitMended(2*time.Minute, id, mended)
				if p, back := w.first(func(p path) bool { return customer(p) && !mended(p) && !w.stored(p).Stop.Broken() }); back {
					w.Fatalf("%v is still refused\n%s", p, w.story(p))
				}
				undo()
				w.awaitStatus(40*second, id, event.Undone)
				w.awaitMended(time.Minute, id, customer)
			})
		})
	}
}

func TestARerouteBeforeAFirewallThatHasAlwaysRationedItsRefusalsCutsNothingOff(t *testing.T) {
	s := provider
	s.layout = func(p path) string { return provider.layout(p) + map[bool]string{true: " f1 deny1"}[p.dest < 150] }
	play(t, s, func(w *world) {
		w.nameOrigins().run(time.Minute)
		w.reroute(everywhere, "w1", "d1")
		id := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		var cut []path
		for p := range w.paths(everywhere) {
			state, vp, d := w.locate(p)
			err := state.Trails(vp, []routeset.Dest{d}, w.event(id).Began, 0, func(t route.Trail) {
				if len(t.Usual.Hops) > 0 && t.Usual.Stop == route.Gap && w.stored(p).Stop == route.Unreachable {
					cut = append(cut, p)
				}
			})
			if err != nil {
				w.Fatal(err)
			}
		}
		if len(cut) > len(w.vps) { // each may draw one refusal as the event begins
			w.Errorf("these seem to have been cut off: %v", cut)
		}
	})
}

func TestAStandstillIsNoRepairOfRationedRefusals(t *testing.T) {
	play(t, provider, func(w *world) {
		w.refuseSilent()
		w.run(30 * second)
		w.reroute(customer, "deny", "deny1")
		for range 4 {
			w.run(20 * second)
			for _, a := range w.agents {
				a.away = true
			}
			w.outage(second)
			w.run(12 * second)
			for _, a := range w.agents {
				a.away = false
			}
			for range 20 {
				w.run(second / 2)
				if p, back := w.first(func(p path) bool { return customer(p) && !w.stored(p).Stop.Broken() }); back {
					w.Fatalf("%v is still refused\n%s", p, w.story(p))
				}
			}
		}
	})
}

func TestLoopsBeyondAGapAreFoundOnSixtySeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays 60 stories")
	}
	usual := *seeds
	*seeds = 60
	t.Cleanup(func() { *seeds = usual })
	t.Run("loop", func(t *testing.T) {
		play(t, provider, func(w *world) {
			silentCustomer(w.nameOrigins())
			w.reroute(customer, "drop", "loop")
			w.awaitEvent(40*second, 1)
		})
	})
}
