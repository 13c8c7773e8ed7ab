package quality_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/shard"
)

// traceAll stores a trace of every path from after the coming minute's checks, as the watchlist would.
func (w *world) traceAll(amend func(*route.Route)) {
	e := &shard.Entry{Now: w.minute.Start().Add(50 * time.Second)}
	for _, vp := range vps {
		e.Grants = append(e.Grants, lease.Grant{VP: vp, Epoch: 1})
		save := shard.Save{VP: vp, Batch: probe.Batch{Epoch: 1, Seq: 1}}
		for i := range dests {
			_, r := routeOf(vp, i)
			amend(&r)
			save.Batch.Results = append(save.Batch.Results, probe.Result{Dest: dest(i), At: e.Now, Trace: &route.Trace{Route: r, At: e.Now}})
		}
		e.Saves = append(e.Saves, save)
	}
	if out := w.shard.Do(e, w.rows); len(out.Findings) != len(vps)*dests {
		w.t.Fatalf("%d traces were stored", len(out.Findings))
	}
}

func TestLossIsFoundOnPathsThatAreTracedOften(t *testing.T) {
	w := newWorld(t)
	w.loss = shares{'p': 0.25}
	w.traceAll(func(*route.Route) {})
	w.run(1).expect("p")
}

func TestChecksFromBeforeAMoveAreNotChargedToTheNewRoute(t *testing.T) {
	w := newWorld(t)
	w.loss = shares{'m': 0.25}
	w.traceAll(func(r *route.Route) { r.Hops[1] = routetest.Hop('k') })
	w.run(1).expect("")
}
