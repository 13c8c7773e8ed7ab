package query_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

type afterLoss struct{ query.Still }

func (s afterLoss) LostAt(index int) route.Time { return s.States[index].LostAt() }

func TestAnEventThatWasCountedBeforeALossSaysThatItLacksPaths(t *testing.T) {
	w := newWorld(t)
	e := w.put(event.Event{ID: 1, Round: 1, Status: event.Undone, FirstSeen: w.now, Began: w.now, Opened: w.now, Closed: w.now})
	total := event.TotalOf(e, event.Sum{Counts: ledger.Counts{ledger.Changed: 150}})
	total.Final = true
	w.cat.Do(&catalog.Entry{Totals: []event.Total{total}})
	w.do(0, shard.Entry{Lost: w.now + 1})
	want(t, "shards lost", must(query.New(afterLoss{w.still()}).GetEvent(t.Context(), &api.GetEventRequest{Id: 1})).GetEvent().GetTally().GetShardsLost(), 1)
}
