package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPagesOfChangesKeepToTheirSize(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		for vp := range 2 {
			var e shard.Entry
			for i := range 3 * 25 {
				trace := route.Trace{Route: via([]route.Addr{bypass, edge}[i/3%2], i%3), At: start.Add(time.Duration(i/3-30) * time.Minute)}
				e.Records = append(e.Records, route.Record{VP: vpName(vp), Dest: dest(i % 3), Trace: trace, OwnFlow: true})
			}
			w.do(vp, e)
		}
		list := func(size uint32) (rows []string) {
			for req := (&api.ListChangesRequest{PageSize: size}); ; {
				page := must(s.ListChanges(t.Context(), req))
				want(t, "the page keeps to its size", len(page.GetChanges()) <= int(size), true)
				for _, c := range page.GetChanges() {
					rows = append(rows, fmt.Sprint(c.GetVantagePoint(), c.GetDestination(), wire.Time(c.GetRoute().GetMeasuredAt())))
				}
				if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
					return rows
				}
			}
		}
		all := list(10_000)
		want(t, "rows", len(all), 150)
		for _, size := range []uint32{1, 10, 25, 75, 149} {
			want(t, fmt.Sprint("the same rows in pages of ", size), slices.Equal(list(size), all), true)
		}
	})
}
