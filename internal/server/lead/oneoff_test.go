package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestAOneOffTraceThatCaughtTheRouteChangingIsMadeAgain(t *testing.T) {
	l, p, now := &Leader{}, &Prober{}, route.Time(1e12)
	l.tray.probers = map[route.VP]*Prober{"ams": p}
	for _, mixed := range []bool{true, false} {
		if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}); res != nil || err != nil {
			t.Fatal("it answered with no steady trace:", res, err)
		}
		orders := l.orderOneOff(now, p, 300)
		if len(orders) != 1 {
			t.Fatal("it ordered", orders)
		}
		p.oneOffs.observe([]probe.Batch{{Results: []probe.Result{{Order: orders[0].ID, Trace: &route.Trace{Mixed: mixed}}}}})
		now = now.Add(oneOffKept / 2)
	}
	if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}); err != nil || res == nil || res.Trace.Mixed {
		t.Error(res, err)
	}
}

func TestAOneOffTraceThatOutlastsItsOrderStillAnswers(t *testing.T) {
	l, p, now := &Leader{}, &Prober{}, route.Time(1e12)
	l.tray.probers = map[route.VP]*Prober{"ams": p}
	var orders []probe.Order
	for ; len(orders) < 2; now = now.Add(oneOffKept / 2) {
		if _, err := l.TraceOnce(now, "caller", "ams", route.Addr{}); err != nil {
			t.Fatal(err)
		}
		orders = append(orders, l.orderOneOff(now, p, 300)...)
	}
	p.oneOffs.observe([]probe.Batch{{Results: []probe.Result{{Order: orders[0].ID, Trace: &route.Trace{}}}}})
	if res, err := l.TraceOnce(now, "caller", "ams", route.Addr{}); err != nil || res == nil {
		t.Error("the first order's result was ignored:", err)
	}
}
