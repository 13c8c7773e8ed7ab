package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func (f *fixture) answered(ttl uint8, hop string, manner probe.Manner, at int) Verdict {
	return f.result(probe.Result{Dest: addr("x"), At: second(at), TTL: ttl, Hop: addr(hop), Manner: manner}).Verdict
}

func TestAFirstTraceThatHeardNothingOrIsMixedGivesNoRoute(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Now: start, AddVPs: []route.VP{"vp"}, Tracking: &Tracking{Add: reached("x").Hops}})
	f.want(f.traceOf("x", route.Trace{At: second(1)}).Verdict, "no_reply")
	f.want(f.staleness(), "no_route")
	f.traceOf("x", route.Trace{Route: reached("A B A B x"), At: second(2), Mixed: true})
	f.want(f.staleness(), "no_route")
	if f.trace("A B x", 3).Change != nil {
		t.Error("the first true route was a change")
	}
	f.want(f.history("x"), "2: A B A B x (0); 3: A B x (0)")
	f.want(f.staleness(), "fresh")
}

func TestAnAnswerOnAPathWithNoRouteMovesItsCheckedTime(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Now: start, AddVPs: []route.VP{"vp"}, Tracking: &Tracking{Add: reached("x").Hops}})
	f.VP("vp").Stops.Begin(start, start)
	want := func(at int) {
		t.Helper()
		if measured, checked := f.VP("vp").Routes.Times(f.dest("x")); measured != 0 || checked != second(at) {
			t.Errorf("measured at %d and checked at %d, want 0 and %d", measured, checked, second(at))
		}
	}
	f.traceOf("x", route.Trace{Route: reached("A B A B x"), At: second(2), Mixed: true})
	want(2)
	f.check("x", 2, "B", 3)
	f.restart()
	want(3)
}

func TestARouteWhoseProbesCannotBeSentStaysButIsNotCurrent(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.want(f.result(probe.Result{Dest: addr("x"), At: second(1), Unsent: true}).Verdict, "no_reply")
	f.want(f.history("x"), "0: A B x (0)")
	f.want(f.staleness(), "suspected")
	f.trace("A B x", 2)
	f.want(f.staleness(), "fresh")
}

func TestAHopThatBeginsOrCeasesToRefuseIsAMismatch(t *testing.T) {
	for ttl, hop := range map[uint8]string{2: "B", 3: "x", 9: "x"} {
		f := newFixture(t)
		f.load("vp", "A B x")
		f.want(f.answered(ttl, hop, probe.Admitted, 1), "confirmed")
		f.want(f.answered(ttl, hop, probe.Refused, 2), "mismatch")
		f.want(f.staleness(), "doubted")
	}
	f := newFixture(t)
	f.load("vp", "A B x")
	f.refused("A B x", 10)
	f.refused("A B x", 11)
	f.want(f.answered(2, "B", probe.Admitted, 12), "confirmed")
	f.want(f.answered(3, "x", probe.Refused, 12), "confirmed")
	f.want(f.answered(3, "x", probe.Unsaid, 12), "confirmed")
	f.want(f.staleness(), "fresh")
	f.want(f.answered(3, "x", probe.Admitted, 13), "mismatch")
	f.want(f.staleness(), "doubted")
}

func TestARefusalThatATraceOvertookStillRaisesADoubt(t *testing.T) {
	for name, late := range map[string]func(*fixture){
		"a check": func(f *fixture) { f.answered(3, "x", probe.Refused, 19) },
		"a trace": func(f *fixture) { f.refused("A B x", 19) },
	} {
		f := newFixture(t)
		f.load("vp", "A B x")
		f.trace("A B x", 20)
		if late(f); f.staleness() != Doubted {
			t.Errorf("after %s it is %s", name, f.staleness())
		}
	}
}
