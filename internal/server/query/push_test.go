package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

func TestEventsAreReadWithoutTheShardsWhileTheirCountsAreRecent(t *testing.T) {
	w, holds := newWorld(t), new(atomic.Int64)
	e, ctx := w.westFails(), context.Background()
	s := query.New(counting{w.still(), holds})
	get := func() *api.GetEventResponse { return must(s.GetEvent(ctx, &api.GetEventRequest{Id: uint64(e.ID)})) }
	gathered, cursor := get(), must(s.EventNews(ctx, &api.WatchEventsRequest{})).GetCursor()
	w.push()
	w.pass(time.Second)
	holds.Store(0)
	want(t, "the same answer, of the same age", proto.Equal(get(), gathered), true)
	want(t, "listed", len(must(s.ListEvents(ctx, &api.ListEventsRequest{})).GetEvents()), 1)
	news := must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: cursor}))
	want(t, "recounted", len(news.GetEvents()), 1)
	want(t, "recounted again", len(must(s.EventNews(ctx, &api.WatchEventsRequest{Cursor: news.GetCursor()})).GetEvents()), 0)
	want(t, "holds", holds.Load(), 0)

	w.pass(2 * time.Second)
	want(t, "as of, once the counts are old", get().GetAsOf().AsTime(), w.now.Std())
	want(t, "holds", holds.Load(), shards)
}
