package query_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

func importOf(i int, core route.Addr, at route.Time) route.Record {
	return route.Record{VP: vpName(0), Dest: dest(i), Trace: route.Trace{Route: via(core, i), At: at}, OwnFlow: true}
}

func TestRemovalsChangeNoListOfThePast(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.pass(time.Second)
		changed := wire.Stamp(w.now)
		w.trace(0, 0, bypass, shard.NotSpreading, 0)
		zones := &api.ChangeKey{VantagePoint: "vp0", Destination: dest(0).String(), At: changed}
		answers := func() string {
			var sizes []int
			for _, req := range []*api.ListPathsRequest{{At: changed}, {At: changed, Through: west.String()}, {ZonesOf: zones}} {
				req.PageSize = 70
				sizes = append(sizes, len(listAll(s, req)), int(must(s.CountPaths(t.Context(), req)).GetPaths()))
			}
			rows := must(s.ListChanges(t.Context(), &api.ListChangesRequest{FirstRoutes: true, PageSize: 10_000}))
			return fmt.Sprint(sizes, len(rows.GetChanges()))
		}
		const all = "[2000 2000 999 999 1000 1000] 2001"
		want(t, "before", answers(), all)
		w.pass(48 * time.Hour)
		some := []route.Addr{dest(0), dest(1), dest(2), dest(300)}
		w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: []route.VP{vpName(0)}, Remove: some}})
		w.do(1, shard.Entry{RemoveVPs: []route.VP{vpName(1)}})
		want(t, "after the removals", answers(), all)
		w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: []route.VP{vpName(0)}, Add: some}})
		want(t, "once added again", answers(), all)

		w.pass(time.Second)
		w.trace(0, 4, bypass, shard.NotSpreading, 0)
		later := &api.ListPathsRequest{ZonesOf: &api.ChangeKey{VantagePoint: "vp0", Destination: dest(4).String(), At: wire.Stamp(w.now)}}
		want(t, "the account of a later change", len(listAll(s, later)), 1000-200-3)
	})
}

func TestChangesHaveAMixedTraceThatIsNewerThanTheRoute(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		routed, alone := importOf(0, bypass, start), importOf(dests, bypass, start)
		routed.Trace.Mixed, alone.Trace.Mixed = true, true
		w.do(0, shard.Entry{Records: []route.Record{routed, alone}})
		rows := must(s.ListChanges(t.Context(), &api.ListChangesRequest{Since: wire.Stamp(start), FirstRoutes: true}))
		want(t, "rows", len(rows.GetChanges()), 2)
	})
}

func TestPagesOfAHistoryNeverPartRowsOfOneTime(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		for i := range 12 {
			w.do(0, shard.Entry{Records: []route.Record{importOf(0, addr(fmt.Sprint("192.0.2.", i+1)), start-route.Time(i/3))}})
		}
		for limit := range uint32(14) {
			req, rows := &api.GetHistoryRequest{VantagePoint: "vp0", Destination: dest(0).String(), Limit: limit + 1}, 0
			for more := true; more; {
				page := must(s.GetHistory(t.Context(), req))
				want(t, "the page is no longer than it must be", len(page.GetChanges()) <= int(max(req.GetLimit(), 3)), true)
				rows, more, req.Until = rows+len(page.GetChanges()), page.GetTruncated(), page.GetChanges()[0].GetRoute().GetMeasuredAt()
			}
			want(t, fmt.Sprint("rows in pages of ", req.GetLimit()), rows, 13)
		}
	})
}

// countedRows counts the rows that are read.
type countedRows struct {
	kv.Reader
	read atomic.Int64
}

func (c *countedRows) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	return c.Reader.Scan(lo, hi, func(key, value []byte) bool {
		c.read.Add(1)
		return visit(key, value)
	})
}

func TestPagesOfAPastTimeDoNotEachReadEveryPath(t *testing.T) {
	const paths = 10_000
	w := newWorld(t)
	for _, at := range []route.Time{start.Add(-time.Minute), start} {
		var e shard.Entry
		for i := range paths {
			e.Records = append(e.Records, importOf(i, bypass, at))
		}
		w.do(0, e)
	}
	index := shard.Of(vpName(0), shards)
	rows := &countedRows{Reader: w.rows[index]}
	want(t, "the checkpoint", w.states[index].Checkpoint()(w.rows[index]), nil)
	want(t, "loading", w.states[index].Load(rows), nil)
	for _, through := range []string{"", bypass.String()} {
		rows.read.Store(0)
		req := &api.ListPathsRequest{At: wire.Stamp(start - 1), Through: through, PageSize: 250, Filter: &api.PathFilter{VantagePoint: "vp0"}}
		var names []string
		for _, p := range listAll(query.New(w.still()), req) {
			names = append(names, p.GetDestination())
		}
		want(t, "paths", fmt.Sprint(len(names), len(slices.Compact(names))), fmt.Sprint(paths, paths))
		if n := rows.read.Load(); n > 4*paths {
			t.Fatalf("listing %d paths read %d rows", paths, n)
		}
	}
}
