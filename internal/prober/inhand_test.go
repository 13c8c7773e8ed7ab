package prober

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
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
