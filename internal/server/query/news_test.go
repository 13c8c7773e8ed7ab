package query_test

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// The catalog closes an event before the shards have committed their last findings.
func TestAWatcherGetsTheFinalCountOfAClosedEvent(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		news := must(s.EventNews(t.Context(), &api.WatchEventsRequest{}))
		next := func() []*api.Event {
			news = must(s.EventNews(t.Context(), &api.WatchEventsRequest{Cursor: news.GetCursor()}))
			return news.GetEvents()
		}
		w.undo(e)
		want(t, "paths at its close", next()[0].GetTally().GetReported(), 999)
		w.move(e, 4, ledger.Changed, roaring.BitmapOf(1))
		again := next()
		want(t, "events recounted", len(again), 1)
		want(t, "status", again[0].GetStatus(), api.EventStatus_EVENT_STATUS_UNDONE)
		want(t, "paths in the end", again[0].GetTally().GetReported(), 1000)
		want(t, "events after that", len(next()), 0)
	})
}

func TestSilenceIsWeighedWithoutAFilterOnlyOnRequest(t *testing.T) {
	both(t, func(t *testing.T, _ *world, s *query.Service) {
		want(t, "not asked for", must(s.ListEvents(t.Context(), &api.ListEventsRequest{})).GetCoverage(), nil)
		want(t, "paths", must(s.ListEvents(t.Context(), &api.ListEventsRequest{Coverage: true})).GetCoverage().GetPaths(), vps*dests)
	})
}
