//go:build knownissues

package prober

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Others take nine in ten of its replies.
func TestABusyHostThatIsTrackedByAPortIsNeverDark(t *testing.T) {
	w, rng, dark := warmWorld(t), rand.New(rand.NewPCG(1, 1)), 0
	w.answer = func(p packet.Probe) packet.Reply {
		if p.Shape != nil && !p.Ping && rng.IntN(10) > 0 {
			return along(path("A B C"))(p)
		}
		return along(path("A B C Z"))(p)
	}
	for range 100 {
		o := trace(path("A B C Z"))
		o.Shape = &probe.Shape{Protocol: packet.UDP, Port: 53}
		if got := w.attempt(o); got.Trace != nil && got.Route.Stop == route.Dark {
			dark++
		}
	}
	if dark > 0 {
		t.Errorf("%d of 100 traces are dark", dark)
	}
}
