package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// push has every shard push its counts, and logs their sums.
func (w *world) push() {
	adder, entry := lead.NewAdder(shards), &catalog.Entry{Now: w.now}
	for index := range shards {
		adder.Take(must((&query.Counter{Shard: index, Term: 1}).Next(w.still(), w.now)))
	}
	adder.Add(w.cat, entry)
	w.cat.Do(entry)
}

func TestAWatcherAsksTheShardsOnlyWhenRecentTotalsHaveMoved(t *testing.T) {
	w, holds := newWorld(t), new(atomic.Int64)
	w.westFails()
	s, ctx := query.New(counting{w.still(), holds}), context.Background()
	cursor := must(s.EventNews(ctx, &api.WatchEventsRequest{})).GetCursor()
	w.push()
	w.pass(time.Second)
	news := must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: cursor}))
	want(t, "recounted", len(news.GetEvents()), 1)
	holds.Store(0)
	want(t, "recounted again", len(must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: news.GetCursor()})).GetEvents()), 0)
	want(t, "holds", holds.Load(), 0)

	w.pass(2 * time.Second)
	must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: news.GetCursor()}))
	want(t, "the shards are asked once the totals are old", holds.Load() >= shards, true)
}
