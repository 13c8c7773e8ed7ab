package prober

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// stocked returns a world whose planner has ordered 50 checks a second for a minute, each of another path.
func stocked(t *testing.T) *world {
	w := newWorld(t, along(path("A B C D E F G")))
	w.restart(Config{Reserve: true})
	w.amend = func(r *probe.SyncReply) { r.List = 1 }
	for i := range 3000 {
		w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(i), TTLs: [3]uint8{6}})
		w.step()
	}
	return w
}

// sentIn runs for a second, in which the orders at hand are done, and returns how many probes leave in a span after that.
func (w *world) sentIn(span time.Duration) int {
	w.run(time.Second)
	before := len(w.sent)
	w.run(span)
	return len(w.sent) - before
}

func TestAProberWithoutAPlannerWatchesOnAtTheSamePace(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"no leader":         func(w *world) { w.cutOff = true },
		"a stalled planner": func(w *world) { w.amend = func(r *probe.SyncReply) { r.List, r.Unplanned = 1, true } },
	} {
		w := stocked(t)
		fault(w)
		if n := w.sentIn(4 * time.Second); n < 180 || n > 220 {
			t.Errorf("with %s it sent %d probes in 4 s, at 50 a second", name, n)
		}
		if w.run(4 * time.Second); w.sentIn(3*time.Second) > 0 {
			t.Errorf("with %s it goes on for ever", name)
		}
		w.cutOff = false
		w.run(time.Second)
		saved := map[route.Addr]bool{}
		for _, r := range w.results {
			saved[r.Dest] = true
		}
		if len(saved) != len(w.sent) {
			t.Errorf("with %s, %d probes gave results for %d paths", name, len(w.sent), len(saved))
		}
	}
}

func TestTheReserveObeysWhatTheClusterLastSaid(t *testing.T) {
	for name, say := range map[string]func(*world){
		"a removal": func(w *world) { w.amend = func(r *probe.SyncReply) { r.List = 2 } },
		"a pause":   func(w *world) { w.policy = probe.Policy{Version: 2, Paused: true} },
		"an exclusion": func(w *world) {
			w.policy = probe.Policy{Version: 2, Excluded: []netip.Prefix{netip.MustParsePrefix("198.19.0.0/16")}}
		},
		"a new lease": func(w *world) { w.epoch++ },
	} {
		w := stocked(t)
		say(w)
		w.run(time.Second)
		if w.cutOff = true; w.sentIn(4*time.Second) > 0 {
			t.Errorf("it probed after %s", name)
		}
	}
	if n := stocked(t).sentIn(4 * time.Second); n > 0 {
		t.Errorf("it sent %d probes though its planner wanted none", n)
	}
}
