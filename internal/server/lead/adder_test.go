package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPushIsTakenOnlyInTurn(t *testing.T) {
	a := NewAdder(1)
	for i, step := range []struct {
		Push
		taken bool
	}{
		{Push{Term: 2, Number: 1}, false},
		{Push{Term: 2, Number: 2, Whole: true}, true},
		{Push{Term: 2, Number: 3}, true},
		{Push{Term: 2, Number: 3}, false},
		{Push{Term: 2, Number: 2, Whole: true}, false},
		{Push{Term: 2, Number: 5}, false},
		{Push{Term: 1, Number: 9, Whole: true}, false},
		{Push{Term: 3, Number: 1, Whole: true}, true},
		{Push{Shard: 1, Term: 3, Number: 1, Whole: true}, false},
	} {
		if a.Take(&step.Push) != step.taken {
			t.Errorf("push %d: taken should be %v", i, step.taken)
		}
	}
}

func TestATotalIsAsOldAsItsOldestPartAndFinalOnlyOnceAllHaveCaughtUp(t *testing.T) {
	a, cat, now := NewAdder(2), catalog.New(), start
	put := func(e event.Event) { cat.Do(&catalog.Entry{Now: now, Events: []*event.Event{&e}}) }
	push := func(shard int, asOf route.Time, of *event.Event, changed int) {
		sum := event.Sum{Shards: 1, Counts: ledger.Counts{ledger.Changed: changed}}
		a.Take(&Push{Shard: shard, Term: 1, Number: uint64(asOf), Whole: true, AsOf: asOf, Totals: []event.Total{event.TotalOf(of, sum)}})
	}
	add := func() *event.Event {
		now = now.Add(time.Minute)
		if e := (&catalog.Entry{Now: now}); a.Add(cat, e) {
			cat.Do(e)
		}
		return cat.Events().Get(1)
	}
	put(event.Event{ID: 1, Round: 1, Status: event.Open})
	open := add()
	if push(0, now, open, 3); add().Total != nil {
		t.Fatal("a total was logged without one of the shards")
	}
	first := now.Add(-time.Minute)
	if push(1, now, open, 4); add().Total.Sum.Counts.Reported() != 7 || cat.CountedAt() != first {
		t.Fatalf("the total is %+v, as of %v", add().Total, cat.CountedAt())
	}
	put(event.Event{ID: 1, Round: 1, Status: event.Undone, Closed: now})
	add()
	closed := add()
	push(0, now, closed, 3)
	if push(1, now, open, 4); add().Counted() || add().Total.Sum.Behind != 1 {
		t.Fatalf("one shard has not heard of the end, and the total is %+v", add().Total)
	}
	if push(1, now, closed, 5); !add().Counted() || add().Total.Sum.Counts.Reported() != 8 || len(a.shards[0].totals) > 0 {
		t.Errorf("the total is %+v, and %d parts are kept", add().Total, len(a.shards[0].totals))
	}
}
