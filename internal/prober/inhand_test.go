package prober

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestANewLeaderHearsOfTheRequestsThatMayStillWait(t *testing.T) {
	w := newWorld(t, plain)
	w.amend = func(r *probe.SyncReply) { r.WantInHand = true }
	w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Routes})
	at := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Request}).At
	w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Request})
	w.sync()
	w.sync()
	want := []probe.Requested{{Order: w.lastID - 1, Dest: target, Ended: at}, {Order: w.lastID, Dest: target}}
	if got := w.lastRequest().InHand.Requested; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if w.run(2 * probe.RequestWait); len(w.lastRequest().InHand.Requested) != 0 {
		t.Errorf("long after: %+v", w.lastRequest().InHand)
	}
}

func TestANewLeaderHearsOfAnEarlierOnesTraceUntilItHasTheResult(t *testing.T) {
	w := newWorld(t, plain)
	w.lastID = probe.Term(1).FirstOrder()
	w.checks(1200, probe.Reach, 3)
	w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Routes})
	w.sync()
	w.term, w.lastID = 2, probe.Term(2).FirstOrder()
	w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Discover})
	w.sync()
	for elected := w.now; w.now-elected < probe.OrderLife; w.run(probe.SyncEvery) {
		w.sync()
		want := []route.Addr{target}
		if slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Trace != nil }) {
			want = nil
		}
		if got := w.lastRequest().Inherited; !slices.Equal(got, want) {
			t.Fatalf("%v after the election it names %v, want %v", w.now-elected, got, want)
		}
	}
	if len(w.lastRequest().Inherited) > 0 {
		t.Error("the trace never ended")
	}
}

func TestARequestIsNamedUntilItsResultIsSent(t *testing.T) {
	w := newWorld(t, plain)
	w.checks(1200, probe.Reach, 3)
	w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Request})
	w.order(probe.Order{Kind: probe.Trace, Purpose: probe.Request})
	unanswered := []probe.OrderID{w.lastID - 1, w.lastID}
	w.sync()
	for ordered := w.now; w.now-ordered < probe.OrderLife; w.run(DefaultStep) {
		w.sync()
		unanswered = slices.DeleteFunc(unanswered, func(id probe.OrderID) bool {
			return slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Order == id })
		})
		if got := slices.Sorted(slices.Values(w.lastRequest().Unanswered)); !slices.Equal(got, unanswered) {
			t.Fatalf("after %v it names %v, want %v", w.now-ordered, got, unanswered)
		}
	}
	if len(unanswered) > 0 {
		t.Error("the traces never ended")
	}
}
