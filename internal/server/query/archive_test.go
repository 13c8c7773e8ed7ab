package query_test

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestEventsInRowsAreAnsweredAsBefore(t *testing.T) {
	const events = 2500
	w, rows, ctx := newWorld(t), shard.NewMemRows(), context.Background()
	want(t, "loading", w.cat.Load(rows), nil)
	s := query.New(w.still())
	cursor := must(s.EventNews(ctx, &api.WatchEventsRequest{})).GetCursor()
	var totals []event.Total
	for id := event.ID(1); id <= events; id++ {
		e := w.put(event.Event{ID: id, Round: 1, Status: event.Undone, FirstSeen: w.now, Began: w.now, Opened: w.now, Closed: w.now})
		totals = append(totals, event.TotalOf(e, event.Sum{Counts: ledger.Counts{ledger.Changed: int(id)}}))
	}
	totals = append(totals, event.TotalOf(w.put(event.Event{ID: events + 1, Round: 1, Status: event.Merged, Into: 7, Closed: w.now}), event.Sum{}))
	for i := range totals {
		totals[i].Final = true
	}
	w.advance(2 * time.Hour)
	must(w.cat.Apply(must(codec.Marshal(catalog.Entry{Now: w.now, Totals: totals})), rows))
	want(t, "events in memory", len(w.cat.Events().All()), 0)

	next := uint64(events)
	for req := (&api.ListEventsRequest{PageSize: 300, MinPaths: 101}); ; {
		page := must(s.ListEvents(ctx, req))
		for _, e := range page.GetEvents() {
			want(t, "the next event", e.GetId(), next)
			next--
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			break
		}
	}
	want(t, "the largest that is not listed", next, 100)
	want(t, "a merged event's paths", must(s.GetEvent(ctx, &api.GetEventRequest{Id: events + 1})).GetEvent().GetTally().GetReported(), 7)
	heard := map[uint64]bool{}
	for more := true; more; {
		news := must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: cursor}))
		for _, e := range news.GetEvents() {
			heard[e.GetId()] = true
		}
		cursor, more = news.GetCursor(), len(news.GetEvents()) > 0
	}
	want(t, "news for a reader who was away", len(heard), events)
}
