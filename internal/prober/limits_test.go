package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestPacketsThatWaitInTheHostCountWhenTheyLeave(t *testing.T) {
	for _, down := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		w := warmWorld(t)
		var wire, queued []sentProbe
		from := w.now + 2*time.Second
		for w.sent = nil; w.now < from+down+4*time.Second; w.sent = nil {
			w.checks(10, probe.Watch, 1)
			w.core.Held(w.now+DefaultStep, len(queued))
			w.step()
			if queued = append(queued, w.sent...); w.now < from || w.now >= from+down {
				for _, p := range queued {
					wire = append(wire, sentProbe{p.Probe, w.now})
				}
				queued = nil
			}
		}
		if most, after := busiestSecond(wire), busiestSecond(wire[len(wire)-400:]); most > probe.DefaultBudget || after < 290 {
			t.Errorf("with the link down for %v: %d packets in a second, and %d once it was back", down, most, after)
		}
	}
}

func TestNoOrderIsLostAtTheHighestBudget(t *testing.T) {
	const orders = 3 * mostFlights
	w := newWorld(t, along(route.Route{}))
	w.busy, w.policy = true, probe.Policy{Version: 2, Budget: 100_000}
	w.checks(orders, probe.Watch, 1)
	if w.run(10 * time.Second); len(w.core.jobs) > 0 || len(w.results) != orders {
		t.Errorf("%d jobs are still waiting, and %d of %d have ended", len(w.core.jobs), len(w.results), orders)
	}
}
