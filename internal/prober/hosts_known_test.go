//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestTheFirstSilenceOfARationingHostIsNoBlackHole(t *testing.T) {
	truth, w := path("A B C Z"), warmWorld(t)
	w.core.cfg.Source = packet.Source{V4: addr("vp"), Flow: packet.DefaultFlow(packet.UDP)}
	w.answer, w.busy = rationedEnd(w, truth, 0), true
	found := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Discover}).Route
	rationed := rationedEnd(w, truth, 20) // other sources take the replies
	w.answer = func(p packet.Probe) packet.Reply {
		if p.Ping {
			return packet.Reply{}
		}
		return rationed(p)
	}
	if got := w.measure(trace(found)).Route; got.Stop == route.Dark {
		t.Errorf("%v was found as %v", truth, got)
	}
}
