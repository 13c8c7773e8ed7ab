package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestProbesThatNeverLeftAreNoEvidence(t *testing.T) {
	known := path("A B C Z")
	for name, set := range map[string]func(*world){
		"no source":           func(w *world) { w.core.cfg.Source = packet.Source{V4: addr("me")} },
		"refused by the host": func(w *world) { w.refuse = func(p packet.Probe) bool { return p.Dest == target6 } },
	} {
		for _, o := range []probe.Order{trace(known), remap(known, 2), {Kind: probe.Trace, Purpose: probe.Discover}, {TTLs: [3]uint8{2, 3, 4}}} {
			w := warmWorld(t)
			set(w)
			w.results, w.answer = nil, func(p packet.Probe) packet.Reply {
				if p.Dest == target6 {
					return packet.Reply{}
				}
				return along(known)(p)
			}
			o.Dest = target6
			w.order(o)
			other := target6
			other[len(other)-1]++
			for range 100 {
				w.checks(1, probe.Watch, 1)
				if w.refuse != nil {
					w.order(probe.Order{Dest: other, TTLs: [3]uint8{1}})
				}
				w.run(100 * time.Millisecond)
			}
			got := slices.DeleteFunc(w.results, func(r probe.Result) bool { return r.Dest != target6 })
			if len(got) != 1 || got[0] != (probe.Result{Order: got[0].Order, Dest: target6, At: got[0].At, Unsent: true}) {
				t.Errorf("%s, order %+v: got %+v", name, o, got)
			}
		}
	}
}

func TestACheckSaysHowItWasAnswered(t *testing.T) {
	for _, c := range []struct {
		reply packet.Reply
		want  probe.Manner
	}{
		{packet.Reply{From: addr("A"), Kind: packet.Expired}, probe.Admitted},
		{packet.Reply{From: target, Kind: packet.Arrived}, probe.Admitted},
		{packet.Reply{From: target, Kind: packet.Unreachable, Code: 13}, probe.Refused},
		{packet.Reply{From: addr("A"), Kind: packet.Arrived}, probe.Refused},
	} {
		for _, rtt := range []time.Duration{DefaultStep, 2 * time.Second} { // the second comes after its order has ended
			w := warmWorld(t)
			w.results, w.answer = nil, func(packet.Probe) packet.Reply { return c.reply }
			w.delays = func(packet.Probe) []time.Duration { return []time.Duration{rtt} }
			w.order(probe.Order{TTLs: [3]uint8{4}})
			w.run(3 * time.Second)
			if got := w.results[len(w.results)-1]; got.Hop != c.reply.From || got.Manner != c.want {
				t.Errorf("%+v after %v gave %+v", c.reply, rtt, got)
			}
		}
	}
}

func TestADiscoveryThatStraddlesAChangeIsRealOrMixed(t *testing.T) {
	routes := []route.Route{path("A p q r C D E F Z"), path("A B C D E F Z"), path("A u v w C D E F Z")}
	for _, paths := range []uint32{0, 1000} {
		for _, pair := range [][2]int{{0, 1}, {1, 0}, {0, 2}} {
			old, next := routes[pair[0]], routes[pair[1]]
			for start := 1; start < 12; start++ {
				for after := range 20 {
					w := newWorld(t, nil)
					w.core.atlas = atlas{paths: paths, used: w.now, lastRouter: start}
					w.answer = func(p packet.Probe) packet.Reply {
						if len(w.sent) > after {
							return along(next)(p)
						}
						return along(old)(p)
					}
					got := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Discover})
					if !got.Mixed && !got.Route.Equal(old) && !got.Route.Equal(next) {
						t.Fatalf("from TTL %d, with a change after %d packets and %d paths known: %v", start, after, paths, got.Route)
					}
				}
			}
		}
	}
}
