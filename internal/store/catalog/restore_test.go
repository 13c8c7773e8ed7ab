package catalog

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestEventIDsLeapOnceAtEachRestore(t *testing.T) {
	r, later := newReplica(t), dawn.Add(time.Hour)
	enter := func(restore uint64, at route.Time, want event.ID) {
		t.Helper()
		r.log(Entry{Now: at, Restore: restore})
		r.check(r.Checkpoint()(r.rows))
		if r.check(r.Load(r.rows)); r.Events().LastID() != want {
			t.Fatalf("the last id is %d, not %d", r.Events().LastID(), want)
		}
	}
	enter(0, dawn, 0)
	enter(7, dawn, event.ID(dawn/10))
	enter(7, later, event.ID(dawn/10))
	enter(9, dawn, event.ID(later/10)) // with a wall clock that is behind
}

func TestRestoresOfABackupThatIsAheadShareNoEventID(t *testing.T) {
	ahead := dawn.Add(time.Hour)
	for name, c := range map[string]struct {
		backup *Entry
		now    route.Time
	}{
		"its clock": {&Entry{Now: ahead}, ahead},
		"its ids":   {Opening(dawn, dawn.Add(-time.Hour), 5), dawn},
	} {
		var firsts []event.ID
		for _, restore := range []uint64{0, 0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9} { // the first is the lost cluster
			s := New()
			s.Do(c.backup)
			s.Do(Opening(c.now, dawn, restore))
			first := s.Events().LastID()
			for _, other := range firsts {
				if max(first, other)-min(first, other) < 1_000_000 {
					t.Errorf("%s: ids go on from %d and from %d", name, first, other)
				}
			}
			firsts = append(firsts, first)
		}
	}
}
