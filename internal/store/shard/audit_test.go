package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAnAuditOutlastsARestartAndItsRoundsEnd(t *testing.T) {
	f, _ := failB(t)
	want := ledger.Audit{Stride: 2.5}
	for i, n := range want.Counts() {
		*n = i + 1
	}
	for _, u := range []EventUpdate{{Round: 1, Audit: &want}, {Round: 1, Close: event.Undone}, {Round: 2}} {
		u.ID = 1
		f.update(u)
		f.apply(Entry{Now: second(1000 * u.Round)})
		f.restart()
		l, err := f.Summary(1, 1)
		if f.ok(err); l.Audit != want || l.format1 || l.Closed != (u.Audit == nil) {
			t.Errorf("after %+v, the ledger is %+v", u, l)
		}
	}
}
