package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The target answers nothing, while the watch checks other destinations with UDP.
func TestASilentHostIsDarkUnlessItsOtherAddressesAreShortOfReplies(t *testing.T) {
	for _, c := range []struct {
		others   string
		rationed bool
		want     route.Stop
	}{{"A B C", true, route.Gap}, {"A B C", false, route.Dark}, {"A B D", true, route.Dark}} {
		for start := 10; start < 20; start++ {
			w, refilled := warmWorld(t), time.Duration(0)
			w.core.cfg.Source = packet.Source{V4: addr("vp"), Flow: packet.DefaultFlow(packet.UDP)}
			w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
				switch {
				case p.Dest == target:
					return along(path("A B C"))(p)
				case p.TTL < 4 || c.rationed && w.now < refilled:
					return along(path(c.others))(p)
				}
				refilled = w.now + time.Second
				return packet.Reply{From: p.Dest, Kind: packet.Arrived}
			}
			for i := range 80 {
				if w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(i), TTLs: [3]uint8{4, 1}}); i == start {
					w.order(trace(path("A B C Z")))
				}
				w.run(100 * time.Millisecond)
			}
			i := slices.IndexFunc(w.results, func(r probe.Result) bool { return r.Trace != nil })
			if i < 0 || !w.results[i].Trace.Route.Equal(stopped("A B C", c.want)) {
				t.Errorf("%+v, from step %d: no such trace came", c, start)
			}
		}
	}
}

// From C on, routers and the one host of all destinations have a reply a second, which the watch takes. Echo replies have no limit.
func TestUDPBehindRationsIsDarkJustIfItIsCutOff(t *testing.T) {
	whole := path("A B C D Z")
	for name, c := range map[string]struct {
		udp, pings string
		rationed   bool
		dark       bool
	}{
		"sound":                    {"A B C D Z", "A B C D Z", true, false},
		"a hole":                   {"A B", "A B", true, true},
		"a dead address":           {"A B C D", "A B C D", true, true},
		"a filter, and no rations": {"A B", "A B C D Z", false, true},
	} {
		for start := 20; start < 30; start++ {
			w, refilled, o := warmWorld(t), map[uint8]time.Duration{}, trace(whole)
			if c.rationed && start%2 == 0 { // the rations are known already
				w.core.hosts = hosts{addr("D"): {ignored: 8}}
				o.Spare.Add(3)
				o.Spare.Add(4)
			}
			w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(packet.UDP)}
			w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
				truth := route.Route{Hops: append(whole.Hops[:4:4], p.Dest), Stop: route.Reached}
				if p.Dest == target {
					truth = path(map[bool]string{false: c.udp, true: c.pings}[p.Ping || p.Syn])
				}
				r, at := along(truth)(p), min(p.TTL, 5)
				if c.rationed && at > 2 && r.From.Answers() && !p.Ping {
					if w.now < refilled[at] || p.Dest == target {
						return packet.Reply{}
					}
					refilled[at] = w.now + time.Second
				}
				return r
			}
			for i := range 150 {
				for ttl := range uint8(3) {
					w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(i), TTLs: [3]uint8{3 + ttl, 1}})
				}
				if i == start {
					w.order(o)
				}
				w.run(100 * time.Millisecond)
			}
			i := slices.IndexFunc(w.results, func(r probe.Result) bool { return r.Trace != nil })
			if i < 0 {
				t.Fatalf("%s, from step %d: no trace came", name, start)
			} else if got := w.results[i].Trace.Route; got.Stop == route.Dark != c.dark {
				t.Errorf("%s, from step %d: the route is %v", name, start, got)
			}
		}
	}
}

func TestASilentDestinationIsNotDarkWhenOtherProbesTakeItsLastRoutersReplies(t *testing.T) {
	for others, want := range map[string]route.Stop{"A B C": route.Gap, "A B": route.Dark} {
		w, refilled := warmWorld(t), time.Duration(0)
		w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
			if p.TTL == 3 && (p.Dest == target || w.now < refilled) {
				return packet.Reply{}
			} else if p.TTL == 3 {
				refilled = w.now + time.Second
			}
			return along(path(others))(p)
		}
		for i := range 80 {
			if w.order(probe.Order{Purpose: probe.Watch, Dest: numbered(i), TTLs: [3]uint8{3, 1}}); i == 20 {
				w.order(trace(path("A B C")))
			}
			w.run(100 * time.Millisecond)
		}
		if i := slices.IndexFunc(w.results, func(r probe.Result) bool { return r.Trace != nil }); i < 0 || w.results[i].Trace.Route.Stop != want {
			t.Errorf("where other paths are %s, no trace ends %v", others, want)
		}
	}
}

func TestPingsEndAnOutageOnlyIfItHadTakenThem(t *testing.T) {
	for during, want := range map[string]route.Stop{"A B": route.Reached, "A B C Z": route.Gap} {
		w, pings := warmWorld(t), during
		w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(packet.UDP)}
		w.answer = func(p packet.Probe) packet.Reply {
			return along(path(map[bool]string{false: "A B", true: pings}[p.Ping]))(p)
		}
		o := trace(path("A B C Z"))
		o.Spare.Add(3)
		w.measure(o)
		pings = "A B C Z"
		if got := w.measure(o).Route; got.Stop != want || want == route.Reached && !got.Equal(path("A B * Z")) {
			t.Errorf("where pings had gone %s, the route is %v", during, got)
		}
	}
}

// Where the routers are short of replies, the datagrams show nothing.
func TestThreeLostPingsMakeNoBlackHole(t *testing.T) {
	w, pings := warmWorld(t), 0
	w.core.cfg.Source = packet.Source{V4: route.Addr{10: 0xff, 11: 0xff, 12: 11, 15: 1}, Flow: packet.DefaultFlow(packet.UDP)}
	w.answer = func(p packet.Probe) packet.Reply {
		if p.Ping {
			pings++
		}
		return along(path(map[bool]string{false: "A B", true: "A B C Z"}[p.Ping && pings > 3]))(p)
	}
	o := trace(path("A B C Z"))
	o.Spare.Add(3)
	if got := w.measure(o).Route; got.Stop == route.Dark {
		t.Errorf("after %d pings the route is %v", pings, got)
	}
}
