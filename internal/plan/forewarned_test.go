package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Probes cannot tell these faults from rations. So answers say beforehand that they may not show, which rests on the stored routes.

// wantForewarned checks that some paths are stored as those whose outages are said to be unseen.
func (w *world) wantForewarned(rule func(path) bool) {
	w.Helper()
	for p := range w.paths(rule) {
		if r := w.stored(p); r.Stop != route.Gap {
			w.Fatalf("%v is stored as %v, so nobody is told that its outage would not show", p, r)
		}
	}
}

// eachReported visits the paths that any event reports.
func (w *world) eachReported(visit func(event.ID, path)) {
	for _, e := range w.events() {
		for p := range w.paths(func(p path) bool { return w.account(e.ID, p.vp) != nil && w.state(e.ID, p).Reported() }) {
			visit(e.ID, p)
		}
	}
}

func TestAFaultThatSilentDestinationsMayHideIsForewarned(t *testing.T) {
	hide := func(w *world, hit func(path) bool, from, to string) {
		w.wantForewarned(hit)
		w.reroute(hit, from, to)
		w.run(2 * time.Minute)
		w.eachReported(func(id event.ID, p path) {
			if !hit(p) {
				w.Fatalf("event %d reports %v", id, p)
			}
		})
	}
	t.Run("their routers answer only other shards", func(t *testing.T) {
		s := hundreds(3)
		s.shards = 3
		play(t, s, func(w *world) {
			w.run(65 * second)
			hide(w, func(p path) bool { return firstHundred(p) && p.vp == "bos" }, "b1", "drop")
		})
	})
	t.Run("only some lose their last router", func(t *testing.T) {
		play(t, hundreds(3), func(w *world) {
			w.run(65 * second)
			hide(w, func(p path) bool { return p.dest < 50 }, "b-0", "drop")
		})
	})
	t.Run("a router that has always refused others refuses them", func(t *testing.T) {
		play(t, provider, func(w *world) {
			w.nameOrigins().reroute(func(p path) bool { return p.dest < 10 }, "a2", "a2 a2 deny")
			w.reroute(customer, "a2", "a2 drop")
			w.run(time.Minute)
			w.wantForewarned(customer)
		})
	})
}
