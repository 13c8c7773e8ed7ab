package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestAOneOffTraceThatCaughtTheRouteChangingIsMadeAgain(t *testing.T) {
	l, p, now := &Leader{}, &Prober{}, route.Time(1e12)
	l.tray.probers = map[route.VP]*Prober{"ams": p}
	for _, mixed := range []bool{true, false} {
		if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}, nil); res != nil || err != nil {
			t.Fatal("it answered with no steady trace:", res, err)
		}
		orders := l.orderOneOff(now, p, 300)
		if len(orders) != 1 {
			t.Fatal("it ordered", orders)
		}
		p.oneOffs.observe([]probe.Batch{{Results: []probe.Result{{Order: orders[0].ID, Trace: &route.Trace{Mixed: mixed}}}}})
		now = now.Add(oneOffKept / 2)
	}
	if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}, nil); err != nil || res == nil || res.Trace.Mixed {
		t.Error(res, err)
	}
}

func TestAOneOffTraceThatOutlastsItsOrderStillAnswers(t *testing.T) {
	l, p, now := &Leader{}, &Prober{}, route.Time(1e12)
	l.tray.probers = map[route.VP]*Prober{"ams": p}
	var orders []probe.Order
	for ; len(orders) < 2; now = now.Add(oneOffKept / 2) {
		if _, err := l.TraceOnce(now, "caller", "ams", route.Addr{}, nil); err != nil {
			t.Fatal(err)
		}
		orders = append(orders, l.orderOneOff(now, p, 300)...)
	}
	p.oneOffs.observe([]probe.Batch{{Results: []probe.Result{{Order: orders[0].ID, Trace: &route.Trace{}}}}})
	if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}, nil); err != nil || res == nil {
		t.Error("the first order's result was ignored:", err)
	}
}

func TestOneOffTracesAreChargedTheProbesThatTheyTook(t *testing.T) {
	const budget, seconds, hops, unanswered = 300, 30, 24, 26
	l, p, probes := &Leader{}, &Prober{}, 0
	l.tray.probers = map[route.VP]*Prober{"ams": p}
	for now := start; now.Sub(start) < seconds*time.Second; now = now.Add(10 * time.Millisecond) {
		if _, err := l.TraceOnce(now, "caller", "ams", route.Addr{}, nil); err != nil {
			t.Fatal(err)
		}
		for _, o := range l.orderOneOff(now, p, budget) {
			long := &route.Trace{Route: route.Route{Hops: make([]route.Addr, hops)}}
			p.oneOffs.observe([]probe.Batch{{Results: []probe.Result{{Order: o.ID, Trace: long, Unanswered: unanswered}}}})
			probes += hops + unanswered
		}
	}
	if share := float64(probes) / budget / seconds; share < 0.15 || share > 0.21 {
		t.Errorf("they took %.2f of the budget", share)
	}
}

func TestAProberIsToldWhichIPVersionsItHasNoPathsOver(t *testing.T) {
	if r := newCaller(1, "a").sync(newCluster(t)); r.Unwatched != probe.IPv6 {
		t.Errorf("it was told %b", r.Unwatched)
	}
}
