package query_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAnOldRouteInDoubtIsPredictedAndSaysWhenItWasTraced(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.do(0, shard.Entry{Version: roster.SecondVersion})
		first := w.westFails()
		w.update(0, shard.EventUpdate{ID: first.ID, Round: 1, Incident: true})
		w.pass(time.Minute)
		next := w.sight(via(east, 1), via(bypass, 1), 0)
		w.move(next, 0, ledger.InferredChanged, roaring.BitmapOf(1))
		w.pass(2 * time.Second)
		old := listAll(s, &api.ListPathsRequest{EventId: uint64(next.ID), Routes: true})[0].GetOldRoute()
		want(t, "predicted", old.GetPredicted(), true)
		want(t, "has measured_at", old.GetMeasuredAt() != nil, false)
		want(t, "has last_traced_at", old.GetLastTracedAt() != nil, true)
	})
}
