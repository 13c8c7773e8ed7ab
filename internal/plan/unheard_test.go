package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func (w *world) untrueRoutes() (n int) {
	for _, vp := range w.vps {
		state := w.agents[vp].state
		for dest := range w.cfg.dests {
			p := path{vp, dest}
			d, _ := state.Table().DestOf(p.addr())
			if r, _ := state.VP(vp).Routes.Route(d, nil); !r.Equal(w.truth(p)) {
				n++
			}
		}
	}
	return n
}

func TestHopsThatARationHidFromADiscoveryAreAskedAgain(t *testing.T) {
	play(t, setup{dests: 400, budget: 300, discovered: true}, func(w *world) {
		w.quotas[w.hop("w2")] = &quota{perSecond: 12}
		w.run(30 * time.Second)
		hidden := w.untrueRoutes()
		w.run(5 * time.Minute)
		if left := w.untrueRoutes(); hidden < 100 || left > hidden/100 {
			w.Errorf("%d routes lacked a hop after the discovery, and %d five minutes later", hidden, left)
		}
	})
}

func TestASilentRouterBesideOneThatAnswersIsSoonLeftAlone(t *testing.T) {
	layout := func(p path) string {
		if p.dest%2 == 0 {
			return strings.Replace(fork(p), "w2", "*", 1)
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 200, budget: 300, discovered: true}, func(w *world) {
		w.run(15 * time.Second)
		w.started = nil
		w.run(2 * time.Minute)
		traces := 0
		for _, o := range w.started {
			if o.Kind != probe.Check {
				traces++
			}
		}
		if traces > 60 {
			w.Errorf("%d traces were made of the 150 paths behind the silent router", traces)
		}
	})
}
