package prober

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestADestinationThatStillAnswersTCPIsNotDark(t *testing.T) {
	for name, c := range map[string]struct {
		protocol         packet.Protocol
		known, own, syns string
		want             route.Stop
		asked            bool
	}{
		"it drops pings":              {packet.ICMP, "A B C Z", "A B C", "A B C Z", route.Gap, true},
		"behind silent routers":       {packet.ICMP, "A B * * Z", "A B", "A B * * Z", route.Gap, true},
		"others take its UDP replies": {packet.UDP, "A B C Z", "A B C", "A B C Z", route.Gap, true},
		"it is dead":                  {packet.ICMP, "A B C Z", "A B C", "A B C", route.Dark, true},
		"a proxy answers for it":      {packet.ICMP, "A B C Z", "A B C", "A Z", route.Dark, true},
		"another branch has no hole":  {packet.ICMP, "A B C Z", "A B", "A B x Z", route.Dark, false},
		"a detour has the hole":       {packet.ICMP, "A B C Z", "A B x", "A B y Z", route.Dark, false},
		"its port is filtered":        {packet.TCP, "A B C Z", "A B C", "A B C Z", route.Dark, false},
	} {
		for _, o := range []probe.Order{trace(path(c.known)), remap(path(c.known), len(path(c.own).Hops))} {
			w := warmWorld(t)
			w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(c.protocol)}
			w.answer = func(p packet.Probe) packet.Reply {
				if !p.Syn {
					return along(path(c.own))(p)
				} else if r := along(path(c.syns))(p); r.Kind == packet.Arrived {
					return r
				}
				return packet.Reply{}
			}
			got := w.measure(o).Route
			if asked := slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.Syn }); !got.Equal(stopped(c.own, c.want)) || asked != c.asked {
				t.Errorf("%s, order of kind %d: got %v, asked by TCP: %t", name, o.Kind, got, asked)
			}
		}
	}
}
