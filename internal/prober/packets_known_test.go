//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestAnOutageIsSeenThoughItsPathsSizeIsOverTheProbersMTU(t *testing.T) {
	const mtu = 1400
	for _, size := range []uint16{mtu, mtu + 1} {
		w := warmWorld(t)
		w.answer, w.busy = along(path("A B C")), true
		w.refuse = func(p packet.Probe) bool { return p.Shape != nil && p.Shape.Size > mtu }
		o := trace(path("A B C Z"))
		o.Shape = &probe.Shape{Size: size}
		if got := w.attempt(o).Trace; got == nil || got.Route.Stop != route.Dark {
			t.Errorf("with %d bytes, the trace of a path that is cut off is %v", size, got)
		}
	}
}

// resets answers as the path A B C Z whose end sends resets, and nothing else, with one TTL left. C's replies have another.
func resets(reset, router uint8) answerFunc {
	return func(p packet.Probe) packet.Reply {
		r := along(path("A B C Z"))(p)
		if r.Kind != packet.Arrived {
			r.Stamp.TTL = router
			return r
		} else if !p.Syn && p.Shape == nil {
			return packet.Reply{}
		}
		r.Stamp = packet.Stamp{TTL: reset, Reset: true}
		return r
	}
}

func TestAFirewallsResetIsNoArrivalOnAPathTrackedByTCP(t *testing.T) {
	w := warmWorld(t)
	w.answer = resets(62, 62)
	o := trace(path("A B C Z"))
	o.Shape = &probe.Shape{Protocol: packet.TCP, Port: 443}
	if got := w.measure(o).Route; got.Stop == route.Reached {
		t.Errorf("the last router sends the resets, and the route is %v", got)
	}
}

func TestAHostsOwnResetCountsThoughItsRoutersRepliesTakeALongerWayBack(t *testing.T) {
	for _, router := range []uint8{62, 61} {
		w := warmWorld(t)
		w.answer = func(p packet.Probe) packet.Reply {
			r := along(path("A B C Z"))(p)
			if r.Stamp.TTL = router; r.Kind == packet.Arrived {
				r.Stamp.TTL = 61
			}
			return r
		}
		known := w.measure(trace(path("A B C Z"))).Route
		w.answer = resets(61, router) // it begins to drop pings
		if got := w.measure(trace(known)).Route; got.Stop != route.Reached {
			t.Errorf("where its router's replies have TTL %d, a sound host's route is %v", router, got)
		}
	}
}
