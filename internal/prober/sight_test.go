package prober

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

var target6 = route.AddrOf(netip.MustParseAddr("2001:db8::9"))

// work has a route of each IP version traced over and over, and returns the traces that lost their way.
func (w *world) work(d time.Duration) (dark int) {
	w.results = nil
	for end := w.now + d; w.now < end; w.run(100 * time.Millisecond) {
		for _, dest := range []route.Addr{target, numbered(1), target6} {
			o := trace(path("A B C D"))
			o.Dest = dest
			w.order(o)
		}
	}
	for _, r := range w.results {
		if !r.Unsent && (r.Trace.Route.Stop == route.Dark || len(r.Trace.Route.Hops) < 4) {
			dark++
		}
	}
	return dark
}

func (w *world) lastRequest() *probe.SyncRequest { return &w.requests[len(w.requests)-1] }

func TestAProberThatCannotMeasureSaysSoAndRecoversUnasked(t *testing.T) {
	healthy := along(path("A B C D"))
	for name, c := range map[string]struct {
		set  func(w *world, broken bool)
		want string
	}{
		"filtered": {func(w *world, broken bool) { w.refuse = func(packet.Probe) bool { return broken } }, "cannot send IPv4 probes: operation not permitted"},
		"IPv6 filtered": {func(w *world, broken bool) {
			w.refuse = func(p packet.Probe) bool { return broken && p.Dest == target6 }
		}, "cannot send IPv6"},
		"replies filtered": {func(w *world, broken bool) {
			w.answer = map[bool]answerFunc{false: healthy, true: along(route.Route{})}[broken]
		}, "none of its probes is answered"},
		"IPv6 address gone": {func(w *world, broken bool) {
			w.core.SetSourceFault(w.now, target6, map[bool]error{true: errors.New("gone")}[broken])
			w.answer = func(p packet.Probe) packet.Reply {
				if broken && p.Dest == target6 {
					return packet.Reply{}
				}
				return healthy(p)
			}
		}, "over IPv6: gone"},
	} {
		// The fault may begin at any packet of a trace.
		for delay := range 5 {
			w := newWorld(t, healthy)
			w.work(2 * time.Second)
			w.order(probe.Order{Kind: probe.Trace, Known: new(path("A B C D")), Dest: target6})
			w.sync()
			w.run(time.Duration(delay) * DefaultStep)
			c.set(w, true)
			if dark := w.work(2 * time.Second); dark > 0 || w.lastRequest().Measuring() {
				t.Fatalf("%s: %d black holes, and the request %+v", name, dark, w.lastRequest())
			}
			if dark := w.work(3 * time.Second); dark > 0 || !strings.Contains(w.lastRequest().Warning, c.want) {
				t.Fatalf("%s: %d black holes, and the warning %q", name, dark, w.lastRequest().Warning)
			}
			if w.run(time.Minute); w.lastRequest().Measuring() {
				t.Fatalf("%s: with no orders it counts as measuring", name)
			}
			c.set(w, false)
			if w.run(2 * time.Second); !w.lastRequest().Measuring() {
				t.Fatalf("%s: it did not recover: %q", name, w.lastRequest().Warning)
			}
			c.set(w, true)
			dark := w.work(time.Second + time.Duration(delay)*300*time.Millisecond)
			c.set(w, false)
			if dark += w.work(3 * time.Second); dark > 0 {
				t.Fatalf("%s: a short fault left %d black holes", name, dark)
			}
			if slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Order == selfTest }) {
				t.Fatalf("%s: a test of its own gave a result", name)
			}
		}
	}
}

func TestNoRouteIsCutShortByTheProbersOwnDeafness(t *testing.T) {
	whole := path("A B C D E Z")
	for name, o := range map[string]probe.Order{
		"first trace":               {Kind: probe.Trace, Purpose: probe.Request},
		"discovery":                 {Kind: probe.Trace, Purpose: probe.Discover},
		"discovery from too far":    {Kind: probe.Trace, Purpose: probe.Discover, Known: new(path("A B C D E F G H Z"))},
		"trace of a known route":    trace(whole),
		"trace of a changed route":  trace(path("A X Z")),
		"remap of a changed route":  remap(path("A B X Z"), 3),
		"trace of a route of a gap": trace(path("A X")),
	} {
		// The replies are lost from any packet on, for a while or for good.
		for heard := range 12 {
			for _, lasts := range []time.Duration{4 * time.Second, time.Hour} {
				w := newWorld(t, nil)
				var until time.Duration
				w.answer = func(p packet.Probe) packet.Reply {
					if len(w.sent) == heard+1 {
						until = w.now + lasts
					}
					if w.now < until {
						return packet.Reply{}
					}
					return along(whole)(p)
				}
				w.order(o)
				w.run(30 * time.Second)
				for _, r := range w.results {
					if r.Trace == nil { // a reply that was passed on
						if r.Order != 0 || r.Hop != whole.Expect(int(r.TTL)) {
							t.Errorf("%s, deaf for %v after %d packets: %+v", name, lasts, heard, r)
						}
					} else if got := r.Trace.Route; !slices.Equal(got.Hops, whole.Hops) || got.Stop != whole.Stop {
						t.Errorf("%s, deaf for %v after %d packets: %v", name, lasts, heard, got)
					}
				}
			}
		}
	}
}

func TestOneRefusedDestinationDoesNotBlindTheProber(t *testing.T) {
	w := newWorld(t, along(path("A B C D")))
	w.work(time.Second)
	w.refuse = func(p packet.Probe) bool { return p.Dest == target }
	if w.work(5*time.Second) > 0 || !slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Unsent }) ||
		!strings.Contains(w.lastRequest().Warning, "the last to "+target.String()) {
		t.Errorf("its route went dark, its probes were not said to be unsent, or the warning is %q", w.lastRequest().Warning)
	}
	if slices.ContainsFunc(w.requests, func(r probe.SyncRequest) bool { return !r.Measuring() }) {
		t.Error("it counted as blind")
	}
}

func TestNoOneOffTraceBlindsTheProber(t *testing.T) {
	for _, refused := range []bool{true, false} {
		w := newWorld(t, along(path("A B C D")))
		w.refuse = func(p packet.Probe) bool { return refused && p.Dest == target6 }
		w.order(probe.Order{Kind: probe.Trace, Dest: target6, OneOff: true})
		w.run(10 * time.Second)
		w.core.SetSourceFault(w.now, target6, errors.New("gone"))
		w.run(10 * time.Second)
		if slices.ContainsFunc(w.requests, func(r probe.SyncRequest) bool { return !r.Measuring() || !r.Idle }) {
			t.Errorf("refused %v: it counted as blind, or as watching", refused)
		}
		if len(w.results) != 1 || w.results[0].Unsent != refused {
			t.Errorf("refused %v: the results are %+v", refused, w.results)
		}
	}
}

func TestAnIPVersionThatNoPathUsesAnyMoreDoesNotBlindTheProber(t *testing.T) {
	w := newWorld(t, along(path("A B C D")))
	w.refuse = func(p packet.Probe) bool { return p.Dest == target6 }
	if w.work(3 * time.Second); w.lastRequest().Measuring() {
		t.Fatal("it is not blind to begin with")
	}
	w.amend = func(r *probe.SyncReply) { r.Unwatched = probe.IPv6 }
	if w.run(10 * time.Second); !w.lastRequest().Measuring() {
		t.Error(w.lastRequest().Warning)
	}
}

func TestOneRefusalOverASeldomUsedIPVersionDoesNotBlindTheProber(t *testing.T) {
	w := newWorld(t, along(path("A B C D")))
	w.refuse = func(p packet.Probe) bool { return p.Dest == target }
	for _, dest := range []route.Addr{numbered(1), target} {
		w.order(probe.Order{Purpose: probe.Watch, Dest: dest, TTLs: [3]uint8{2}})
		w.run(5 * time.Second)
	}
	if slices.ContainsFunc(w.requests, func(r probe.SyncRequest) bool { return !r.Measuring() }) {
		t.Error("it counted as blind")
	}
}

func TestAProcessIsIdleUntilItsFirstProbe(t *testing.T) {
	w := newWorld(t, along(path("A B C D")))
	if slices.ContainsFunc(w.requests, func(r probe.SyncRequest) bool { return !r.Idle }) {
		t.Error("it counted as watching, having sent nothing")
	}
	if w.work(time.Second); w.lastRequest().Idle {
		t.Error("it is idle though it probes")
	}
}

func TestASilentGatewayGetsTwoTestsASecond(t *testing.T) {
	whole := path("A B Z")
	w := newWorld(t, along(whole))
	w.measure(trace(whole))
	w.answer = func(p packet.Probe) (r packet.Reply) {
		if p.Dest == addr("A") {
			r = packet.Reply{From: p.Dest, Kind: packet.Arrived}
		}
		return r
	}
	w.checks(20, probe.Watch, 3)
	w.run(20 * time.Second)
	w.answer, w.sent = along(route.Route{}), nil
	w.run(20 * time.Second)
	if n := len(slices.DeleteFunc(w.sent, func(p sentProbe) bool { return p.Dest != addr("A") })); n == 0 || n > 40 {
		t.Errorf("it got %d in 20 s", n)
	}
}
