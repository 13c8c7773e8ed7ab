package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// rationedEnd answers along a route whose end ignores its first packets, and then has one reply a second, as Linux does.
func rationedEnd(w *world, r route.Route, ignored int) answerFunc {
	var refilled time.Duration
	return func(p packet.Probe) packet.Reply {
		if int(p.TTL) >= len(r.Hops) {
			if ignored--; ignored >= 0 || w.now < refilled {
				return packet.Reply{}
			}
			refilled = w.now + time.Second
		}
		return along(r)(p)
	}
}

func TestAnEndThatRationsItsRepliesAddsNoSilentHop(t *testing.T) {
	refused := stopped("A B C", route.Unreachable)
	for name, c := range map[string]struct {
		order probe.Order
		truth route.Route
	}{
		"a router begins to refuse":         {trace(path("A B C D E Z")), refused},
		"it goes on refusing":               {trace(refused), refused},
		"it refuses behind a silent router": {trace(path("A * C D E Z")), stopped("A * C", route.Unreachable)},
		"a refusal is discovered":           {probe.Order{Kind: probe.Trace, Purpose: probe.Discover}, refused},
		"a destination is discovered":       {probe.Order{Kind: probe.Trace, Purpose: probe.Discover}, path("A B Z")},
		"a destination is traced again":     {trace(path("A B Z")), path("A B Z")},
	} {
		ended := 0
		for ignored := range 12 {
			w := warmWorld(t)
			w.answer, w.busy = rationedEnd(w, c.truth, ignored), true
			got := w.measure(c.order).Route
			if got.Stop != c.truth.Stop {
				continue // it never answered
			}
			if ended++; !got.Equal(c.truth) {
				t.Errorf("%s, after ignoring %d packets: %v was found as %v", name, ignored, c.truth, got)
			}
		}
		if ended < 4 {
			t.Errorf("%s: the end was heard in only %d traces", name, ended)
		}
	}
}

func TestANewSilentRouterBeforeTheEndIsKept(t *testing.T) {
	for _, truth := range []route.Route{path("A B * Z"), stopped("A * B", route.Unreachable)} {
		w := warmWorld(t)
		w.answer = along(truth)
		if got := w.measure(trace(path("A B Z"))).Route; !got.Equal(truth) {
			t.Errorf("%v was found as %v", truth, got)
		}
	}
}

func TestAHostThatRationsItsRepliesIsNoBlackHole(t *testing.T) {
	truth, w := path("A B C Z"), warmWorld(t)
	w.answer, w.busy = rationedEnd(w, truth, 0), true
	for range 6 {
		w.run(3 * time.Second)
		w.measure(trace(path("A B C")))
	}
	for hops, want := range map[string]route.Stop{"A B C": route.Gap, "A B": route.Dark} {
		w.answer = along(path(hops))
		if got := w.measure(trace(truth)).Route; !got.Equal(stopped(hops, want)) {
			t.Errorf("with replies from only %s, the route is %v", hops, got)
		}
	}
}

func TestARefusalOfOnlyTheFarthestPacketEndsTheRoute(t *testing.T) {
	truth, w := stopped("A B C", route.Unreachable), warmWorld(t)
	w.answer, w.busy = func(p packet.Probe) packet.Reply {
		if p.TTL >= 3 && p.TTL < route.MaxHops {
			return packet.Reply{}
		}
		return along(truth)(p)
	}, true
	if got := w.measure(trace(path("A B C D Z"))).Route; !got.Equal(truth) {
		t.Errorf("%v was found as %v", truth, got)
	}
}

// firstSilence traces, with UDP, a host that has just begun to ignore all datagrams.
func firstSilence(t *testing.T, answersPings bool) route.Route {
	truth, w := path("A B C Z"), warmWorld(t)
	w.core.cfg.Source, w.busy = packet.Source{V4: addr("vp"), Flow: packet.DefaultFlow(packet.UDP)}, true
	w.answer = func(p packet.Probe) packet.Reply {
		if int(p.TTL) >= len(truth.Hops) && (!p.Ping || !answersPings) {
			return packet.Reply{}
		}
		return along(truth)(p)
	}
	return w.measure(trace(truth)).Route
}

func TestAHostThatIgnoresUDPIsDarkOnlyIfItIgnoresPingsToo(t *testing.T) {
	for answers, want := range map[bool]route.Stop{true: route.Gap, false: route.Dark} {
		if got := firstSilence(t, answers); !got.Equal(stopped("A B C", want)) {
			t.Errorf("it answers pings: %t, and the route is %v", answers, got)
		}
	}
}
