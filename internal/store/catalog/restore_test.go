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
