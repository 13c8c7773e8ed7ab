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
		"it drops pings":              {packet.ICMP, "A B C Z", "A B C", "A B C Z", route.Reached, true},
		"behind silent routers":       {packet.ICMP, "A B * * Z", "A B", "A B * * Z", route.Reached, true},
		"others take its UDP replies": {packet.UDP, "A B C Z", "A B C", "A B C Z", route.Reached, true},
		"it is dead":                  {packet.ICMP, "A B C Z", "A B C", "A B C", route.Dark, true},
		"a proxy answers for it":      {packet.ICMP, "A B C Z", "A B C", "A Z", route.Dark, true},
		"another branch has no hole":  {packet.ICMP, "A B C Z", "A B", "A B x Z", route.Dark, false},
		"a detour has the hole":       {packet.ICMP, "A B C Z", "A B x", "A B y Z", route.Dark, true},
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
			got, want := w.measure(o).Route, stopped(c.own, c.want)
			if c.want == route.Reached {
				want = path(c.syns)
			}
			if asked := slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.Syn }); !got.Equal(want) || asked != c.asked {
				t.Errorf("%s, order of kind %d: got %v, asked by TCP: %t", name, o.Kind, got, asked)
			}
		}
	}
}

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
		if got := w.measure(trace(known)).Route; !got.Equal(path("A B C Z")) {
			t.Errorf("after %s, its route is %v", name, got)
		}
	}
}

func TestSYNsThatArriveByAnotherWayDoNotEndAnOutage(t *testing.T) {
	for name, syns := range map[string]string{
		"a branch after the break": "A B C y Z", "a silent one": "A B C * Z", "a branch before it": "A B y Z", "a proxy": "A Z", "a dead host": "A B C",
	} {
		for _, known := range []route.Route{stopped("A B C", route.Dark), path("A B D Z")} {
			w := warmWorld(t)
			w.answer = func(p packet.Probe) packet.Reply {
				if p.Syn {
					return along(path(syns))(p)
				}
				return along(path("A B C"))(p)
			}
			if got := w.measure(trace(known)).Route; !got.Equal(stopped("A B C", route.Dark)) {
				t.Errorf("with %s, %v becomes %v", name, known, got)
			}
		}
	}
}

func TestChecksAskByTCPForAWhileIfOnlyThatIsAnswered(t *testing.T) {
	w := warmWorld(t)
	w.answer = func(p packet.Probe) packet.Reply {
		if p.Syn {
			return along(path("A B C Z"))(p)
		}
		return along(path("A B C"))(p)
	}
	check := func(ttl uint8, syn bool, want string) {
		t.Helper()
		w.measure(probe.Order{Purpose: probe.Reach, TTLs: [3]uint8{ttl}})
		if got := w.results[len(w.results)-1].Hop; got != addr(want) || w.sent[0].Syn != syn {
			t.Errorf("TTL %d is answered by %v, and asked by TCP: %t", ttl, got, w.sent[0].Syn)
		}
	}
	check(4, false, "*")
	w.measure(trace(path("A B C Z")))
	check(3, false, "C")
	check(4, true, "Z")
	w.run(tcpOnlyFor)
	check(4, false, "*")
}

func TestAResetFromTheLastRoutersFirewallIsNoSignOfLife(t *testing.T) {
	for answer, want := range map[packet.Stamp]route.Stop{
		{TTL: 62, Reset: true}: route.Dark,
		{TTL: 61, Reset: true}: route.Reached,
		{TTL: 62}:              route.Reached,
	} {
		for _, known := range []route.Route{path("A B C Z"), stopped("A B C", route.Dark)} {
			w := warmWorld(t)
			w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(packet.ICMP)}
			w.answer = func(p packet.Probe) packet.Reply {
				if !p.Syn {
					return along(path("A B C"))(p)
				}
				r := along(path("A B C Z"))(p)
				if r.Stamp.TTL = 62; r.Kind == packet.Arrived {
					r.Stamp = answer
				}
				return r
			}
			if got := w.measure(trace(known)).Route; got.Stop != want {
				t.Errorf("an answer with %+v makes %v of %v", answer, got, known)
			}
		}
	}
}
