package server

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
)

func TestAnEditWaitsForTheImportsThatCameBeforeItAndNoOthers(t *testing.T) {
	var l line
	cleared := l.clearance()
	want := func(latest, number uint64) {
		if t.Helper(); cleared(latest) != number {
			t.Errorf("with edit %d the latest, %d is not the last that is cleared", latest, number)
		}
	}
	want(1, 1)
	earlier, leave := context.WithCancel(t.Context())
	l.last = earlier
	want(2, 1)
	l.last = t.Context()
	want(3, 1)
	leave()
	want(3, 2)
	want(3, 2)
}

func TestEditsAreSpareOnceOldOrFarBehind(t *testing.T) {
	small := []*edit.Edit{{Number: 1000}, {Number: 2000}}
	large := append(small, &edit.Edit{Number: 3000, Add: make([]route.Addr, editsKeptSize-(&edit.Edit{}).Size())})
	hourLater := route.Time(1500).Add(time.Hour)
	if young, old, behind := lastSpare(small, 3000), lastSpare(small, hourLater), lastSpare(large, 3000); young != 0 || old != 1000 || behind != 2000 {
		t.Errorf("spare up to %d, %d and %d", young, old, behind)
	}
}
