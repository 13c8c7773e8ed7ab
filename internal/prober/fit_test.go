package prober

import (
	"strings"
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
		w.mtu = mtu
		o := trace(path("A B C Z"))
		o.Shape = &probe.Shape{Size: size}
		if got := w.attempt(o).Trace; got == nil || got.Route.Stop != route.Dark {
			t.Errorf("with %d bytes, the trace of a path that is cut off is %v", size, got)
		}
	}
}

func TestTooLongAPacketGoesAtTheLargestSizeThatFitsUnlessItIsAOneOff(t *testing.T) {
	w, o := warmWorld(t), trace(path("A B C Z"))
	o.Shape = &probe.Shape{Size: 1500}
	for _, w.mtu = range []uint16{1400, 1300, 1450} {
		w.answer = func(p packet.Probe) packet.Reply {
			if p.Shape.Size != w.mtu {
				t.Fatalf("%d bytes are sent where %d fit", p.Shape.Size, w.mtu)
			}
			return along(path("A B C Z"))(p)
		}
		if w.measure(o); !strings.Contains(w.requests[len(w.requests)-1].Warning, "cut to that") {
			t.Errorf("with an MTU of %d, the cluster is not told", w.mtu)
		}
		if w.mtu == 1300 {
			w.run(fitLife)
		}
	}
	if o.OneOff = true; w.attempt(o).Trace != nil {
		t.Error("a trace of one size has been made with another")
	}
}
