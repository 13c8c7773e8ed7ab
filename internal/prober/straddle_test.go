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

// The probes for the destination's own TTL are lost in the hole, and the next TTL's is sent after the repair.
func TestATraceThatStraddlesARepairInventsNoSilentHop(t *testing.T) {
	whole, dark := path("A B C Z"), route.Route{Hops: path("A B C Z").Hops[:3], Stop: route.Dark}
	for _, o := range []probe.Order{trace(dark), remap(dark, 3), {Kind: probe.Trace, Purpose: probe.Discover}} {
		for after := range 16 {
			w := newWorld(t, nil)
			w.answer = func(p packet.Probe) packet.Reply {
				if len(w.sent) <= after {
					return along(dark)(p)
				}
				return along(whole)(p)
			}
			if got := w.measure(o); !got.Mixed && len(got.Route.Hops) > len(whole.Hops) {
				t.Errorf("%v, with a repair after %d packets: %v", o.Purpose, after, got.Route)
			}
		}
	}
}

func TestAFewLostRepliesOfTheDestinationInventNoSilentHop(t *testing.T) {
	whole := path("A B C Z")
	for _, o := range []probe.Order{trace(whole), trace(path("A E F C Z")), {Kind: probe.Trace, Purpose: probe.Discover}} {
		for _, o.Tries = range []uint8{1, 3} {
			w, lost := newWorld(t, nil), 0
			w.answer = func(p packet.Probe) packet.Reply {
				if p.TTL == 4 && lost < 4 {
					lost++
					return packet.Reply{}
				}
				return along(whole)(p)
			}
			if got := w.measure(o); !got.Route.Equal(whole) {
				t.Errorf("from %v, with %d tries: %v", o.Known, o.Tries, got.Route)
			}
		}
	}
}

// The detour ends just before the TTL of its silent hop is asked, and the reply that would show it is lost.
func TestASecondLookIsNotPassedByALostReply(t *testing.T) {
	detour, home := path("A E F G * Z"), path("A B C Z")
	w, lost := newWorld(t, nil), false
	w.answer = func(p packet.Probe) packet.Reply {
		switch {
		case len(w.sent) <= 4:
			return along(detour)(p)
		case p.TTL == 4 && !lost:
			lost = true
			return packet.Reply{}
		}
		return along(home)(p)
	}
	if got := w.measure(trace(detour)); !got.Mixed && !got.Route.Equal(home) {
		t.Errorf("got %v", got.Route)
	}
}

// The hop beside the change has no second reply to give, since the route that the path is back on is silent at its TTL.
func TestASecondLookThatMeetsSilenceGoesFurtherBack(t *testing.T) {
	detour, home := path("A E F C * Z"), path("A B C * Z")
	for _, o := range []probe.Order{trace(detour), remap(detour, 2), remap(detour, 4), trace(home), remap(home, 2)} {
		for after := range 20 {
			w := newWorld(t, nil)
			w.answer = func(p packet.Probe) packet.Reply {
				if len(w.sent) <= after {
					return along(detour)(p)
				}
				return along(home)(p)
			}
			if got := w.measure(o); !got.Mixed && len(route.Diff(got.Route, detour)) > 0 && len(route.Diff(got.Route, home)) > 0 {
				t.Errorf("from TTL %d of %v, with an undo after %d packets: %v", o.TTLs[0], o.Known, after, got.Route)
			}
		}
	}
}

// The hops that answered before the hole began lie beyond it. One alone may only be out of replies.
func TestATraceThatStraddlesAHolesBeginningIsMixed(t *testing.T) {
	whole, dark := path("A B C D E F G H Z"), stopped("A B", route.Dark)
	for _, o := range []probe.Order{trace(whole), remap(whole, 6)} {
		for after := range 12 {
			w := warmWorld(t)
			w.answer = func(p packet.Probe) packet.Reply {
				if len(w.sent) <= after {
					return along(whole)(p)
				}
				return along(dark)(p)
			}
			w.busy = true
			if got := w.measure(o); !got.Mixed && got.Route.Stop == route.Dark && len(got.Route.Hops) > len(dark.Hops)+1 {
				t.Errorf("from TTL %d, with a hole after %d packets: %v", o.TTLs[0], after, got.Route)
			}
		}
	}
}
