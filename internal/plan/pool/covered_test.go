package pool_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// A path that falls silent has left every hop after the hole, and another event may have just found a site at one.
func TestASiteBeyondAHoleDoesNotSpareItARollCall(t *testing.T) {
	d := newDesk()
	d.sight(false, pool.Roll{Paths: 10_000, Count: belief.Count{Moved: 10, Stayed: 5}, Steady: 8}, pool.Votes{})
	old := via(11, 31, 32, 33, 21, 22, 24, 91)
	next := route.Route{Hops: old.Hops[:2], Stop: route.Dark}
	hole := cause.Change{Sighting: event.Sighting{VP: "bos", Dest: addr(91), At: d.now, Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	if calls := d.send(0, pool.Report{Sightings: []pool.Sighting{{Change: hole}}}).Calls; len(d.log) != 1 || len(calls) != 1 {
		t.Errorf("there are %d events and %d calls, want one of each", len(d.log), len(calls))
	}
}
