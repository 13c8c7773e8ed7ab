package horizon

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyEntriesCommittedWithinTheSpanAreRecent(t *testing.T) {
	h := Horizon{Span: 9 * time.Second}
	const stuck route.Time = 100_000 // a clock that resumed from the log's last entry
	recent := func(date route.Time, now time.Duration) bool { return h.Now(now, stuck).Sub(date) < h.Span }
	if recent(stuck, 0) {
		t.Error("an entry is recent before any read")
	}
	h.Note(time.Second, stuck)
	if recent(stuck, 2*time.Second) || !recent(stuck+1, 2*time.Second) {
		t.Error("just the entries after the first read should be recent")
	}
	h.Note(3*time.Second, stuck+1)
	if !recent(stuck+1, 10*time.Second) || recent(stuck+1, 11*time.Second) {
		t.Error("an entry should be recent until the read that preceded it is a span old")
	}
}
