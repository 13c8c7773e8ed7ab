package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The target answers nothing, while the watch checks other destinations with UDP.
func TestASilentHostIsDarkUnlessItsOtherAddressesAreShortOfReplies(t *testing.T) {
	for _, c := range []struct {
		others   string
		rationed bool
		want     route.Stop
	}{{"A B C", true, route.Gap}, {"A B C", false, route.Dark}, {"A B D", true, route.Dark}} {
		for start := 10; start < 20; start++ {
			w, refilled := warmWorld(t), time.Duration(0)
			w.core.cfg.Source = packet.Source{V4: addr("vp"), Flow: packet.DefaultFlow(packet.UDP)}
			w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
				switch {
				case p.Dest == target:
					return along(path("A B C"))(p)
				case p.TTL < 4 || c.rationed && w.now < refilled:
					return along(path(c.others))(p)
				}
				refilled = w.now + time.Second
				return packet.Reply{From: p.Dest, Kind: packet.Arrived}
			}
			for i := range 80 {
				if w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(i), TTLs: [3]uint8{4, 1}}); i == start {
					w.order(trace(path("A B C Z")))
				}
				w.run(100 * time.Millisecond)
			}
			i := slices.IndexFunc(w.results, func(r probe.Result) bool { return r.Trace != nil })
			if i < 0 || !w.results[i].Trace.Route.Equal(stopped("A B C", c.want)) {
				t.Errorf("%+v, from step %d: no such trace came", c, start)
			}
		}
	}
}
