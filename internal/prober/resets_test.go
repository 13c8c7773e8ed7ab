package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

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

var https = &probe.Shape{Protocol: packet.TCP, Port: 443}

// byTCP answers as A B C Z, where C's replies have one TTL left, and the end answers SYNs and pings with the given stamps.
func byTCP(router uint8, syn, ping packet.Stamp) answerFunc {
	return func(p packet.Probe) packet.Reply {
		r := along(path("A B C Z"))(p)
		switch {
		case r.Kind != packet.Arrived:
			r.Stamp.TTL = router
		case !p.Ping:
			r.Stamp = syn
		case ping.TTL == 0:
			return packet.Reply{}
		default:
			r.Stamp = ping
		}
		return r
	}
}

func TestAClosedPortIsToldFromAFirewallByTheHostsPings(t *testing.T) {
	for ping, want := range map[uint8]route.Route{62: path("A B C Z"), 61: stopped("A B C", route.Dark), 0: stopped("A B C", route.Dark)} {
		for _, o := range []probe.Order{trace(path("A B C Z")), remap(path("A B C Z"), 4), trace(stopped("A B C", route.Dark))} {
			w := warmWorld(t)
			w.answer, o.Shape = byTCP(62, packet.Stamp{TTL: 62, Reset: true}, packet.Stamp{TTL: ping}), https
			if got := w.measure(o); !got.Route.Equal(want) || got.Mixed {
				t.Errorf("where pings have TTL %d, %v becomes %+v", ping, o.Known, got.Trace)
			}
		}
	}
}

func TestChecksByTCPSeeAFirewallBeginAndCeaseToReset(t *testing.T) {
	w, known := warmWorld(t), path("A B C Z")
	check := func(when, want string) {
		t.Helper()
		w.measure(probe.Order{Purpose: probe.Watch, TTLs: [3]uint8{4}, Shape: https})
		if got := w.results[len(w.results)-1].Hop; got != addr(want) {
			t.Errorf("%s, a check is answered by %v", when, got)
		}
	}
	retrace := func(want route.Stop) {
		t.Helper()
		o := trace(known)
		o.Shape = https
		if known = w.measure(o).Route; known.Stop != want {
			t.Fatalf("the route is %v", known)
		}
	}
	w.answer = byTCP(62, packet.Stamp{TTL: 61}, packet.Stamp{})
	check("while the port is open", "Z")
	w.answer = byTCP(62, packet.Stamp{TTL: 62, Reset: true}, packet.Stamp{})
	check("once the firewall resets", "*")
	retrace(route.Dark)
	check("while it goes on", "*")
	w.answer = byTCP(62, packet.Stamp{TTL: 61, Reset: true}, packet.Stamp{})
	check("once the host itself resets", "Z")
	retrace(route.Reached)
	w.answer = byTCP(63, packet.Stamp{TTL: 62, Reset: true}, packet.Stamp{})
	retrace(route.Reached)
	check("when the way back is shorter", "Z")
}
