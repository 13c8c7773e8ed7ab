package prober

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// watch keeps the prober busy with checks, has a route traced each second, and returns what the traces found.
func (w *world) watch(known route.Route, seconds int) (found []route.Route) {
	w.results = nil
	for range seconds {
		w.checks(100, probe.Watch, 2, 3, 6)
		w.order(trace(known))
		w.run(time.Second)
	}
	for _, r := range w.results {
		if r.Trace != nil {
			found = append(found, r.Trace.Route)
		}
	}
	return found
}

func TestASiteThatIsCutOffSaysSoAndItsRoutesEndAtItsGateway(t *testing.T) {
	whole, gateway := path("A B C D E Z"), addr("A")
	for name, ration := range map[string]time.Duration{"rationed": time.Second, "seldom": 5 * time.Second, "silent": time.Hour} {
		for _, restarted := range []bool{false, true} {
			w := newWorld(t, along(whole))
			if w.watch(whole, 3); restarted {
				w.restart(Config{})
			}
			last := w.now
			w.answer = func(p packet.Probe) packet.Reply {
				if p.Dest == gateway {
					return packet.Reply{From: gateway, Kind: packet.Arrived}
				} else if w.now-last < ration {
					return packet.Reply{}
				}
				last = w.now
				return packet.Reply{From: gateway, Kind: packet.Unreachable}
			}
			w.watch(whole, 7)
			found := w.watch(whole, 10)
			if req := w.lastRequest(); !req.CutOff || !req.Measuring() || req.Warning == "" {
				t.Errorf("%s, restarted %v: the request is %+v", name, restarted, req)
			}
			if len(found) == 0 || slices.ContainsFunc(found, func(r route.Route) bool { return !r.Equal(stopped("A", route.Dark)) }) {
				t.Errorf("%s, restarted %v: the traces found %v", name, restarted, found)
			}
			w.answer = along(whole)
			if w.watch(whole, 3); w.lastRequest().CutOff {
				t.Errorf("%s, restarted %v: it is still cut off", name, restarted)
			}
		}
	}
}

func TestASiteMayBeCutOffOverOneIPVersion(t *testing.T) {
	whole := path("A B C D E Z")
	var last time.Duration
	w, cut := newWorld(t, nil), false
	w.answer = func(p packet.Probe) packet.Reply {
		switch {
		case p.Dest == target6:
			return packet.Reply{From: target6, Kind: packet.Arrived}
		case !cut:
			return along(whole)(p)
		case w.now-last < time.Second/5:
			return packet.Reply{}
		}
		last = w.now
		return packet.Reply{From: addr("A"), Kind: packet.Unreachable}
	}
	var found []route.Route
	for second := range 20 {
		cut = second >= 3
		w.order(probe.Order{Dest: target6, TTLs: [3]uint8{9}})
		if routes := w.watch(whole, 1); second >= 10 {
			found = append(found, routes...)
		}
	}
	if req := w.lastRequest(); req.CutOff || req.Severed != probe.IPv4 || !strings.Contains(req.Warning, "no IPv4 destination") {
		t.Errorf("the request is %+v", req)
	}
	if len(found) == 0 || slices.ContainsFunc(found, func(r route.Route) bool { return !r.Equal(stopped("A", route.Dark)) }) {
		t.Errorf("the traces found %v", found)
	}
}

func TestASiteWhoseDestinationsAreMostlySilentIsNotCutOff(t *testing.T) {
	w := newWorld(t, func(p packet.Probe) packet.Reply {
		if p.Dest == target {
			return along(path("A B Z"))(p)
		}
		return along(path("A B"))(p)
	})
	w.measure(trace(path("A B Z")))
	for range 100 {
		w.checks(50, probe.Watch, 4, 2)
		w.run(time.Second)
	}
	if slices.ContainsFunc(w.requests, func(r probe.SyncRequest) bool { return r.CutOff }) {
		t.Error("it counted as cut off")
	}
	if slices.ContainsFunc(w.sent, func(p sentProbe) bool { return p.Dest == target && p.at > witnessLife+5*time.Second }) {
		t.Error("it went on testing a destination for which no order comes")
	}
}

func TestAProberWithNoOrdersSaysThatItIsIdle(t *testing.T) {
	w := newWorld(t, along(path("A B Z")))
	if w.run(probe.NoticeWithin); !w.lastRequest().Idle {
		t.Error("it is not idle")
	}
	if w.watch(path("A B Z"), 1); w.lastRequest().Idle {
		t.Error("it is still idle")
	}
}

func TestAProberTellsOfAnIdleSpellThatIsOver(t *testing.T) {
	w := newWorld(t, along(path("A B Z")))
	if w.watch(path("A B Z"), 1); w.lastRequest().Idled != 0 {
		t.Error("its start was taken for one")
	}
	began := w.lastRequest().Now
	w.run(probe.NoticeWithin + time.Second)
	w.watch(path("A B Z"), 1)
	if r := w.lastRequest(); r.Idle || r.Idled <= began || r.Idled > began.Add(probe.NoticeWithin) {
		t.Errorf("it says that it became idle after %v, and that it is so now: %v", r.Idled.Sub(began), r.Idle)
	}
}

func TestAProberSaysHowLongItHasBeenQuiet(t *testing.T) {
	w := newWorld(t, along(path("A B Z")))
	w.watch(path("A B Z"), 1)
	w.run(3 * time.Second)
	if r := w.lastRequest(); r.Idle || r.Quiet < 2*time.Second || r.Quiet >= probe.NoticeWithin {
		t.Errorf("it says that it has been quiet for %v, and that it is idle: %v", r.Quiet, r.Idle)
	}
}
