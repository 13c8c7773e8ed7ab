package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// oddities make routes that no network has out of the hops of a true one.
var oddities = map[string]func(*rand.Rand, []route.Addr) []route.Addr{
	"no hops":       func(*rand.Rand, []route.Addr) []route.Addr { return nil },
	"only the last": func(_ *rand.Rand, hops []route.Addr) []route.Addr { return hops[len(hops)-1:] },
	"cut short":     func(rng *rand.Rand, hops []route.Addr) []route.Addr { return hops[:rng.IntN(len(hops))] },
	"repeated": func(_ *rand.Rand, hops []route.Addr) []route.Addr {
		return slices.Repeat(hops, route.MaxHops)[:route.MaxHops]
	},
	"silent": func(rng *rand.Rand, hops []route.Addr) []route.Addr {
		clear(hops[:rng.IntN(len(hops))])
		return hops
	},
}

// Format 1 stored whatever a bulk file held, so no check at the entrance can spare the planner such routes.
func TestNoStoredRouteCrashesAPlanner(t *testing.T) {
	for name, oddity := range oddities {
		t.Run(name, func(t *testing.T) { play(t, setup{dests: 400}, func(w *world) { w.retraceOddRoutes(oddity) }) })
	}
}

// retraceOddRoutes stores some, with any ending, and has them traced through a failure and an election.
func (w *world) retraceOddRoutes(oddity func(*rand.Rand, []route.Addr) []route.Addr) {
	rng := rand.New(rand.NewPCG(w.cfg.plan.Seed, 1))
	var odd []path
	for _, name := range w.vps {
		for _, dest := range rng.Perm(w.cfg.dests)[:w.cfg.dests/3] {
			p := path{name, dest}
			r := route.Route{Hops: route.Trim(oddity(rng, w.truth(p).Hops)), Stop: route.Stop(rng.IntN(int(route.TooLong) + 1))}
			_, vp, d := w.locate(p)
			vp.Routes.Put(d, r, dawn-1, routeset.Source(rng.IntN(3)))
			odd, w.probedAway[p] = append(odd, p), time.Hour // any probe of it may meet a change
		}
	}
	w.members[0].state.VP(w.vps[0]).Routes.Refreeze()
	w.elect()
	rng.Shuffle(len(odd), func(i, j int) { odd[i], odd[j] = odd[j], odd[i] })
	undo := func() {}
	for i := 0; i < 40 || len(odd) > 0; i++ {
		switch i {
		case 8:
			undo = w.reroute(everywhere, "w1 w2", []string{"d1 d2 d3", "drop", "deny", "w1 loop"}[rng.IntN(4)])
		case 16:
			w.elect()
		case 30:
			undo()
		case 300:
			w.Fatalf("%v and %d more have not been traced\n%s", odd[0], len(odd)-1, w)
		}
		for _, p := range odd[:min(len(odd), 10)] {
			w.request(p)
		}
		w.run(second)
		odd = slices.DeleteFunc(odd, func(p path) bool {
			_, vp, d := w.locate(p)
			measured, _ := vp.Routes.Times(d)
			return measured >= dawn
		})
	}
}
