//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

func TestADestinationThatAnswersOnlyTCPIsNotDarkAfterAnOutageOrAMove(t *testing.T) {
	for name, known := range map[string]route.Route{"an outage": stopped("A B C", route.Dark), "a move": path("A B D Z")} {
		w := warmWorld(t)
		w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(packet.ICMP)}
		w.answer = func(p packet.Probe) packet.Reply {
			if p.Syn {
				return along(path("A B C Z"))(p)
			}
			return along(path("A B C"))(p)
		}
		if got := w.measure(trace(known)).Route; got.Stop == route.Dark {
			t.Errorf("after %s, its route is %v", name, got)
		}
	}
}
