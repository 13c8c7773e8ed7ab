//go:build knownissues

package query_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/target"
)

// Of the three destinations that the event cuts off, the last is tracked only for a foreign route.
func TestAnEventsTotalLeavesOutAForeignRoutesTarget(t *testing.T) {
	w := newWorld(t)
	w.follow(w.cat.Do(&catalog.Entry{Wants: true, Guard: catalog.GuardOf(catalog.AlertKey, nil), Listing: &catalog.Listing{Add: []target.Row{target.BareRow(dest(6))}}}).Edit)
	e := w.sight(via(west, 2), route.Route{Hops: via(west, 2).Hops[:2], Stop: route.Dark}, 0)
	w.move(e, 0, ledger.InferredChanged, roaring.BitmapOf(2, 4, 6))
	w.pass(3 * time.Second)
	res := must(query.New(w.still()).GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)}))
	want(t, "paths reported", res.GetEvent().GetTally().GetReported(), 2)
}
