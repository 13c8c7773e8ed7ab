package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Faster paths chart the new links while a discovery is under way, so that each link of a spliced route is in the atlas.
func TestADiscoveryThatStraddlesAChangeOfTwoZonesIsRealOrMixed(t *testing.T) {
	old, next := path("A B C D E F G H Z"), path("A b C D E f G H Z")
	for name, charted := range map[string][2][]route.Route{
		"the same change":    {{old}, {next}},
		"only the near zone": {{old}, {path("A b C D Z")}},
		"before it began":    {{old, path("A b C D Z")}, nil},
		"no fork":            {{path("A u v D E F G H Z")}, {path("A b C w Z")}},
	} {
		for start := 1; start < 11; start++ {
			for after := range 16 {
				w := newWorld(t, nil)
				for _, r := range charted[0] {
					w.chart(r)
				}
				w.core.atlas.used, w.core.atlas.lastRouter = w.now, start
				w.answer = func(p packet.Probe) packet.Reply {
					if len(w.sent) <= after {
						return along(old)(p)
					}
					for i := 0; len(w.sent) == after+1 && i < len(charted[1]); i++ {
						w.chart(charted[1][i])
					}
					return along(next)(p)
				}
				got := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Discover})
				if !got.Mixed && !got.Route.Equal(old) && !got.Route.Equal(next) {
					t.Errorf("%s, from TTL %d, with a change after %d packets: %v", name, start, after, got.Route)
				}
			}
		}
	}
}

// chart adds a route to the atlas, as another path's discovery would.
func (w *world) chart(r route.Route) {
	t := tracer{atlas: &w.core.atlas, last: len(r.Hops), ended: true}
	for i, addr := range r.Hops {
		t.hops[i+1] = hop{addr: addr, replies: 1}
	}
	t.chart()
}
