package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// wantTurns runs while requests take all the budget that they may, and holds every path to the recheck bound.
func (w *world) wantTurns() {
	w.Helper()
	since, bound := w.now, plan.RecheckBound(w.cfg.dests, w.cfg.budget)
	for n := 0; w.now < since+3*bound; n++ {
		w.request(path{"ams", n % 40})
		w.run(2 * tick)
	}
	last := slices.Repeat([]time.Duration{since}, w.cfg.dests)
	for _, p := range w.sent {
		if p.at > since && p.at-last[p.dest] <= bound {
			last[p.dest] = p.at
		}
	}
	if d := slices.Index(last, slices.Min(last)); w.now-last[d] > bound {
		w.Fatalf("path %d had no probe in the %v after %v", d, bound, last[d])
	}
}

func TestEveryPathIsProbedWithinTheRecheckBound(t *testing.T) {
	for name, c := range map[string]struct {
		layout func(path) string
		before func(*world)
	}{
		"steady":      {fork, func(*world) {}},
		"balanced":    {func(p path) string { return strings.Replace(fork(p), "x1", "x1|x2", 1) }, func(w *world) { w.run(time.Minute) }},
		"in an event": {fork, func(w *world) { w.failWest(); w.awaitEvent(20*second, 1) }},
		"gone silent": {fork, func(w *world) { w.reroute(everywhere, "a1", "a1 drop") }},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: c.layout, vps: 1, dests: 300}, func(w *world) {
				w.run(warmUp)
				c.before(w)
				w.wantTurns()
			})
		})
	}
}

func TestADarkRouteBehindSilentHopsHealsInItsTurn(t *testing.T) {
	hit, hidden := path{"ams", 4}, func(p path) string { return fork(p) + " * *" }
	play(t, setup{layout: hidden, vps: 1, dests: 60}, func(w *world) {
		undo := w.reroute(func(p path) bool { return p == hit }, "* *", "* * drop")
		w.await(time.Minute, "it goes dark", func() bool { return w.stored(hit).Stop == route.Dark })
		w.run(20 * time.Minute)
		// Its retrials are minutes apart by now.
		before := len(w.started)
		w.await(10*time.Minute, "it is tried again", func() bool {
			return slices.ContainsFunc(w.started[before:], func(o startedOrder) bool { return o.path == hit && o.Kind != probe.Check })
		})
		w.run(5 * second)
		undo()
		w.await(2*plan.RecheckBound(w.cfg.dests, w.cfg.budget), "it heals", func() bool { return w.stored(hit).Stop == route.Reached })
	})
}
