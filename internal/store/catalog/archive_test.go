package catalog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/event"
)

const dawn = route.Time(1_800_000_000_000)

// finalTotals is what the leader logs once every shard has caught up with the closed events.
func finalTotals(book *event.Book) (totals []event.Total) {
	for _, e := range book.Pick(func(e *event.Event) bool { return e.Closed != 0 && !e.Counted() }) {
		total := event.TotalOf(e, event.Sum{Shards: 1})
		total.Final = true
		totals = append(totals, total)
	}
	return totals
}

func (r replica) list(q Sieve) (ids []event.ID) {
	for next := event.ID(math.MaxUint64); next != 0; {
		events, rest, err := r.List(q, next)
		r.check(err)
		for _, e := range events {
			ids = append(ids, e.ID)
		}
		next = rest
	}
	return ids
}

// aged fills a catalog with three shelves of events of every sort, of which some stay open for long.
// It returns each as it was last stored.
func aged(t rapid.TB) (replica, map[event.ID]*event.Event) {
	r, random, stored := newReplica(t), rand.New(rand.NewPCG(1, 2)), map[event.ID]*event.Event{}
	for now := dawn; r.Events().LastID() < 3*idsPerShelf; now = now.Add(10 * time.Minute) {
		entry := Entry{Now: now, Totals: finalTotals(r.Events())}
		for _, e := range r.Events().Pick(func(e *event.Event) bool { return e.Closed == 0 && random.IntN(1+int(e.ID%7*e.ID%40)) == 0 }) {
			closed := *e
			closed.Status, closed.Closed = event.Settled, now
			entry.Events = append(entry.Events, &closed)
		}
		for i := range event.ID(40) {
			entry.Events = append(entry.Events, &event.Event{
				ID: r.Events().LastID() + 1 + i, Round: 1, Status: event.Open, FirstSeen: now, Began: now,
				Opened: now * route.Time(min(random.IntN(5), 1)), Background: random.IntN(10) > 0, Evidence: []byte("notes"),
			})
		}
		r.log(entry)
		for _, e := range entry.Events {
			stored[e.ID] = r.Events().Get(e.ID)
		}
	}
	return r, stored
}

func TestEventsAreFoundAlikeInMemoryAndInRows(t *testing.T) {
	r, stored := aged(t)
	if held := len(r.Events().All()); held > len(stored)/3 {
		t.Errorf("%d of %d events are in memory", held, len(stored))
	}
	pruned := dawn.Add(4 * time.Hour)
	r.log(Entry{Now: r.Now().Add(time.Minute), Prune: pruned})
	r.stored()
	r.check(r.Load(r.rows))
	kept := func(e *event.Event) bool { return e.Closed == 0 || e.Closed >= pruned }
	for id, want := range stored {
		if e, err := r.Event(id); err != nil || (e != nil) != kept(want) || e != nil && e.Version != want.Version {
			t.Fatalf("event %d is %+v (%v), want %+v", id, e, err, want)
		}
	}
	seeded.Check(t, func(t *rapid.T) {
		moment := rapid.OneOf(rapid.Just(route.Time(0)), rapid.Map(rapid.Int64Range(int64(dawn), int64(r.Now())), func(ms int64) route.Time { return route.Time(ms) }))
		q := Sieve{
			Since: moment.Draw(t, "since"), Until: moment.Draw(t, "until"), After: rapid.Uint64Range(0, r.Events().Version()).Draw(t, "after"),
			Live: rapid.Bool().Draw(t, "live"), Foreground: rapid.Bool().Draw(t, "foreground"),
		}
		var want []event.ID
		for id := r.Events().LastID(); id > 0; id-- {
			e := stored[id]
			if kept(e) && e.Opened != 0 && e.Version > q.After && (!e.Background || !q.Foreground) &&
				(e.Closed == 0 || !q.Live && e.Closed >= q.Since) && (q.Until == 0 || e.FirstSeen < q.Until) {
				want = append(want, id)
			}
		}
		if got := r.list(q); !slices.Equal(got, want) {
			t.Fatalf("listed %d events, want %d", len(got), len(want))
		}
	})
}

func TestPruningFreesTheRows(t *testing.T) {
	r, _ := aged(t)
	r.log(Entry{Now: r.Now().Add(time.Minute), Prune: r.Now()})
	r.check(r.rows.Scan(eventKey(math.MaxUint64), eventKey(0), func(key, _ []byte) bool {
		t.Errorf("row %x is left", key)
		return false
	}))
}

func TestAnEventStaysInMemoryUntilEveryShardHasCaughtUpWithItsEnd(t *testing.T) {
	r := newReplica(t)
	r.log(Entry{Now: dawn, Events: []*event.Event{{ID: 1, Round: 1, Status: event.Undone, Opened: dawn, Closed: dawn}}})
	if r.log(Entry{Now: dawn.Add(24 * time.Hour)}); r.Events().Get(1) == nil {
		t.Fatal("a shard that was down would never hear of its end")
	}
	r.log(Entry{Now: dawn.Add(25 * time.Hour), Totals: finalTotals(r.Events())})
	if e, err := r.Event(1); r.Events().Get(1) != nil || err != nil || !e.Counted() {
		t.Errorf("it should be in a row with its total, and is %+v (%v)", e, err)
	}
}
