package prober

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func sparing(o probe.Order, ttls ...int) probe.Order {
	for _, ttl := range ttls {
		o.Spare.Add(ttl)
	}
	return o
}

func TestSparedHopsAreCarriedUnlessTheRouteChangedThere(t *testing.T) {
	known := path("A B C D E F G Z")
	w := warmWorld(t)
	w.answer = along(known)
	got := w.measure(sparing(trace(known), 3, 4))
	asked := slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.TTL == 3 || p.TTL == 4 })
	if !got.Route.Equal(known) || asked || !got.Details[2].Carried || !got.Details[3].Carried {
		t.Errorf("got %v with %+v; asked the spared hops: %t", got.Route, got.Details, asked)
	}
	for _, truth := range []route.Route{path("A B x y z F G Z"), path("A B x C D E F G Z"), path("A B E F G Z")} {
		w.answer = along(truth)
		if got := w.measure(sparing(trace(known), 3, 4)); !got.Route.Equal(truth) {
			t.Errorf("got %v, want %v", got.Route, truth)
		}
	}
}

func TestSilenceOfSparedHopsIsNoBlackHole(t *testing.T) {
	w := warmWorld(t)
	w.answer = along(path("A B"))
	if got := w.measure(sparing(trace(path("A B C D")), 3, 4)); got.Route.Stop == route.Dark {
		t.Errorf("got %v", got.Route)
	}
}

func TestATraceSaysWhichHopsMissedAProbe(t *testing.T) {
	w, known, dropped := warmWorld(t), path("A B C D Z"), false
	w.answer = func(p packet.Probe) packet.Reply {
		if p.TTL == 3 && !dropped {
			dropped = true
			return packet.Reply{}
		}
		return along(known)(p)
	}
	var want probe.TTLSet
	want.Add(3)
	if got := w.measure(trace(known)); got.missed != want {
		t.Errorf("missed %b, want %b", got.missed, want)
	}
}

func TestAnOrderMayAskForFewerTries(t *testing.T) {
	for tries, want := range map[uint8]int{0: 3, 2: 2, 200: 3} {
		w, o := warmWorld(t), trace(path("A B C D Z"))
		w.answer, o.Tries = along(path("A B * D Z")), tries
		w.measure(o)
		if asked := len(slices.DeleteFunc(w.sent, func(p sentProbe) bool { return p.TTL != 3 })); asked != want {
			t.Errorf("with %d tries, a silent hop was asked %d times, want %d", tries, asked, want)
		}
	}
}
