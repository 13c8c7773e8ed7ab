package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestOtherPacketsDoNotVouchForThoseThatAPathIsTrackedBy(t *testing.T) {
	for _, shape := range []*probe.Shape{{Protocol: packet.TCP, Port: 22}, {Size: 1450}, {Protocol: packet.UDP, Port: 53}, {Protocol: packet.UDP, Port: 4500, Size: 1400}} {
		w := warmWorld(t)
		w.answer = func(p packet.Probe) packet.Reply {
			if p.Shape == shape && !p.Syn && !p.Ping {
				return along(path("A B C"))(p)
			}
			return along(path("A B C Z"))(p)
		}
		o := trace(path("A B C Z"))
		o.Shape = shape
		if got := w.measure(o).Route; !got.Equal(stopped("A B C", route.Dark)) || slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.Shape != shape || p.Syn || p.Ping }) {
			t.Errorf("with %+v the route is %v, after %v", shape, got, w.sent)
		}
	}
}

func TestAOneOffTraceWithOtherPacketsSaysNothingOfTheTrackedPath(t *testing.T) {
	w := warmWorld(t)
	w.answer = func(p packet.Probe) packet.Reply {
		if p.Shape != nil {
			return along(stopped("A x", route.Unreachable))(p)
		}
		return along(path("A B"))(p)
	}
	w.measure(probe.Order{Kind: probe.Trace, OneOff: true, Shape: &probe.Shape{Protocol: packet.TCP, Port: 22}})
	if len(w.core.refusals.byDest) > 0 || len(w.core.shapes) > 0 {
		t.Errorf("it has left %v and %v", w.core.refusals.byDest, w.core.shapes)
	}
	if got := w.measure(trace(path("A B"))).Route; !got.Equal(path("A B")) {
		t.Errorf("the path's own route is then %v", got)
	}
}

// No ping may vouch for the host, so its silence must outlast several steps of a ration that others share.
func TestAHostThatIsBrieflyOutOfRepliesToAPortIsNotDark(t *testing.T) {
	for spent := time.Second; spent <= 3500*time.Millisecond; spent += time.Second / 2 {
		w := warmWorld(t)
		refilled := w.now + spent
		w.answer = func(p packet.Probe) packet.Reply {
			if w.now < refilled {
				return along(path("A B C"))(p)
			}
			return along(path("A B C Z"))(p)
		}
		o := trace(path("A B C Z"))
		o.Shape = &probe.Shape{Protocol: packet.UDP, Port: 53}
		if got := w.measure(o).Route; !got.Equal(path("A B C Z")) {
			t.Errorf("with no reply for %v the route is %v", spent, got)
		}
	}
}
