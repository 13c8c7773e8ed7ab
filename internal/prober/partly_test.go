package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// With no result at all, a path whose packets are refused now and then would keep its route, as current, for ever.
func TestAnOrderThatWasPartlyRefusedSaysSo(t *testing.T) {
	known := path("A B C Z")
	for _, o := range []probe.Order{trace(known), remap(known, 2), {TTLs: [3]uint8{2, 3, 4}}} {
		for refused := 1; refused <= 3; refused++ {
			w, tried := warmWorld(t), 0
			w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
				if p.Dest == target {
					return packet.Reply{}
				}
				return along(known)(p)
			}
			w.refuse = func(p packet.Probe) bool {
				if p.Dest == target {
					tried++
				}
				return p.Dest == target && tried == refused
			}
			w.order(o)
			for range 100 {
				w.checks(1, probe.Watch, 1)
				w.run(100 * time.Millisecond)
			}
			got := slices.DeleteFunc(w.results, func(r probe.Result) bool { return r.Dest != target })
			if len(got) != 1 || got[0] != (probe.Result{Order: got[0].Order, Dest: target, At: got[0].At, Unsent: true}) {
				t.Errorf("order %+v with packet %d refused: got %+v", o, refused, got)
			}
		}
	}
}
