//go:build knownissues

package query_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// The second vantage point reaches one of the lost destinations by the east, so its other flows there are dropped.
func TestABranchThatDropsSomePrefixesExposesTheOtherPathsToThem(t *testing.T) {
	w := newWorld(t)
	w.pass(time.Second)
	w.do(1, shard.Entry{Records: []route.Record{{VP: vpName(1), Dest: dest(0), Trace: route.Trace{Route: via(east, 0), At: w.now}}}})
	e := *w.sight(via(west, 0), route.Route{Hops: via(west, 0).Hops[:2], Stop: route.Dark}, 0)
	e.Leads = []event.Lead{{Hop: west, Hole: true}}
	lost, round := roaring.New(), w.put(e)
	for i := 0; i < 40; i += 2 {
		lost.AddInt(i)
	}
	w.move(round, 0, ledger.InferredChanged, lost)
	lost.Remove(0)
	w.move(round, 1, ledger.InferredChanged, lost)
	w.pass(3 * time.Second)
	want(t, "exposed paths", len(listAll(query.New(w.still()), &api.ListPathsRequest{ExposedBy: uint64(e.ID)})), 1)
}
