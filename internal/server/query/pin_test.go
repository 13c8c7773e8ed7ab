package query_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// end undoes a round in the catalog and in every shard.
func (w *world) end(e *event.Event) {
	w.undo(e)
	for vp := range vps {
		w.update(vp, shard.EventUpdate{ID: e.ID, Round: e.Round, Close: event.Undone})
	}
}

func TestAListingKeepsToTheRoundThatItBeganWith(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		w.end(e)
		req := &api.ListPathsRequest{EventId: uint64(e.ID), PageSize: 100}
		first := must(s.ListPaths(t.Context(), req))
		w.pass(time.Second)
		w.move(w.sight(via(west, 0), via(bypass, 0), e.ID), 0, ledger.InferredChanged, roaring.BitmapOf(0))
		want(t, "paths of the second round", len(listAll(s, req)), 1)
		req.PageToken = first.GetNextPageToken()
		want(t, "paths of the first", len(first.GetPaths())+len(listAll(s, req)), 1000)
	})
}

func TestAListingFailsIfItsEventIsMergedMidway(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := *w.westFails()
		req := &api.ListPathsRequest{EventId: uint64(e.ID), PageSize: 100}
		req.PageToken = must(s.ListPaths(t.Context(), req)).GetNextPageToken()
		e.Status, e.Into = event.Merged, w.sight(via(east, 1), via(bypass, 1), 0).ID
		w.pass(2 * time.Second)
		w.put(e)
		_, err := s.ListPaths(t.Context(), req)
		want(t, "the next page", connect.CodeOf(err), connect.CodeNotFound)
	})
}
