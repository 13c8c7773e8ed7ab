package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// foreignTraces traces some paths as another tool would now, and returns the function that imports them.
func (w *world) foreignTraces(rule func(path) bool) (load func()) {
	records := map[*member][]route.Record{}
	for p := range w.paths(rule) {
		m := w.agents[p.vp].member
		records[m] = append(records[m], route.Record{VP: p.vp, Dest: p.addr(), OwnFlow: true, Trace: route.Trace{Route: w.truth(p), At: w.moment().Time}})
	}
	return func() {
		for m, some := range records {
			m.state.Do(&shard.Entry{Now: w.moment().Time, Records: some}, m.rows)
		}
	}
}

func (w *world) current(p path) bool {
	_, vp, d := w.locate(p)
	return vp.Staleness(d, w.moment().Time) == shard.Fresh
}

func (w *world) wantNoWrongCurrent() {
	w.Helper()
	if p, found := w.first(func(p path) bool { return w.current(p) && !w.stored(p).Equal(w.truth(p)) }); found {
		w.Fatalf("%v is current on %s\n%s\n%s", p, w.spell(w.stored(p).Hops...), w.story(p), w)
	}
}

func TestRoutesFromBeforeAFailureThatAreImportedDuringItAreNotCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		dests int
	}{"many": {20 * second, 600}, "a few": {20 * second, 40}, "when the search is over": {200 * second, 600}} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 1000, budget: 40}, func(w *world) {
				w.run(warmUp)
				w.cfg.dests += c.dests
				load := w.foreignTraces(func(p path) bool { return p.dest >= 1000 })
				w.cfg.dests -= c.dests
				w.run(4 * second)
				w.failWest()
				id := w.awaitEvent(10*second, 1)
				w.run(c.after)
				w.cfg.dests += c.dests
				load()
				w.run(2 * second)
				w.wantNoWrongCurrent()
				w.awaitReach(time.Minute, id, west)
				w.wantEvents(1)
			})
		})
	}
}

func TestPathsThatAreStoredOnAnImportedDetourAreInTheNextRound(t *testing.T) {
	for _, when := range []string{"imported during the round", "imported after it", "under a new leader"} {
		t.Run(when, func(t *testing.T) {
			play(t, setup{budget: 40}, func(w *world) {
				id, undo := w.westEvent()
				w.run(5 * second)
				load := w.foreignTraces(func(p path) bool { return west(p) && p.dest < 1500 })
				if when != "imported after it" {
					load()
				}
				w.run(5 * second)
				undo()
				w.awaitStatus(20*second, id, event.Undone)
				load()
				w.run(20 * second)
				w.failWest()
				if w.awaitStatus(20*second, id, event.Open); when == "under a new leader" {
					w.elect()
				}
				w.awaitReach(20*second, id, west)
				w.wantEvents(1)
			})
		})
	}
}

// A few origins leave the hop, and no reply shows whether one of them has.
func TestAnElectionEndsNoPathsWaitForAProbe(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(func(p path) bool { return p.origin()%8 == 0 }, "w1 w2", "d1 d2")
		w.reroute(func(p path) bool { return p.origin()%8 == 0 && p.vp == "cpt" }, "d1 d2", "* *")
		id := w.awaitEvent(30*second, 1)
		w.await(2*time.Minute, "a path gives no answer", func() bool { return w.count(id, everywhere)[ledger.NoAnswer] > 0 })
		before := map[path]ledger.State{}
		for p := range w.paths(everywhere) {
			if s := w.state(id, p); s == ledger.NoAnswer || s == ledger.Budget {
				before[p] = s
			}
		}
		for _, a := range w.agents {
			a.away = true
		}
		w.elect()
		w.run(3 * second)
		for p, was := range before {
			if is := w.state(id, p); is != was && !is.Reported() {
				w.Fatalf("%v was %s, and is %s\n%s", p, was, is, w)
			}
		}
	})
}

func TestAPathThatIsAddedAgainInALaterRoundDoesNotGetTheFailureAsItsOldRoute(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		edit := func(t shard.Tracking) {
			m := w.members[0]
			m.state.Do(&shard.Entry{Now: w.moment().Time, Tracking: &t}, m.rows)
		}
		var some []route.Addr
		for d := range 100 {
			some = append(some, path{dest: d}.addr())
		}
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1 w2", "w1 deny")
		id := w.awaitEvent(10*second, 1)
		w.run(10 * second)
		edit(shard.Tracking{Remove: some})
		w.run(3 * second)
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.run(10 * second)
		w.reroute(everywhere, "w1 w2", "w1 deny")
		w.awaitStatus(20*second, id, event.Open)
		edit(shard.Tracking{Add: some})
		w.run(30 * second)
		for p := range w.paths(west) {
			if got := w.served(id, p); got.State.Reported() && got.Old.Route.Stop.Broken() {
				w.Fatalf("%v is %s, from %s\n%s", p, got.State, w.spell(got.Old.Route.Hops...), w)
			}
		}
	})
}

// A hash moves half the paths, so only its own reply can show that one has moved.
func TestAProberThatReturnsWhenTheSearchIsOverHasItsRepliesBelieved(t *testing.T) {
	play(t, setup{dests: 400, budget: 40}, func(w *world) {
		hashed := func(p path) bool { return west(p) && (uint32(p.dest*7+int(p.vp[0]))*2654435761)>>16%2 == 0 }
		w.agents["cpt"].away = true
		w.run(15 * second)
		w.reroute(hashed, "w2", "w3")
		id := w.awaitEvent(40*second, 1)
		w.run(4 * time.Minute)
		w.agents["cpt"].away = false
		w.await(time.Minute, "its moved paths are reported", func() bool {
			if w.count(id, everywhere)[ledger.NoAnswer] > 0 {
				w.Fatalf("a path that answered is said not to have\n%s", w)
			}
			return w.reports(id, hashed)
		})
	})
}
