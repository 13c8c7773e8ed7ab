package query_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// meddling is a store in which something happens just before a shard is held.
type meddling struct {
	query.Still
	meddle func()
}

func (m meddling) Shard(index int, read func(*shard.State) error) error {
	m.meddle()
	return m.Still.Shard(index, read)
}

func TestNoPageOrCountIsTornByAnEdit(t *testing.T) {
	labels := map[string]string{"customer": "globex"}
	for _, filter := range []*api.PathFilter{{Prefix: "203.0.8.0/21"}, {Labels: labels}} {
		for every := 1; every < 12; every++ {
			w, last, holds := newWorld(t), 2048, 0
			swap := func() {
				row := target.BareRow(dest(last + 1))
				row.Labels = labels
				w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{row}, Remove: []target.Row{target.BareRow(dest(last))}}})
				w.do(0, shard.Entry{Edits: w.cat.Edits()})
				last++
			}
			swap()
			s := query.New(meddling{w.still(), func() {
				if holds++; holds%every == 0 {
					swap()
				}
			}})
			filter.VantagePoint = "vp0"
			for range 5 {
				want(t, "listed", len(listAll(s, &api.ListPathsRequest{Filter: filter})), 1)
				want(t, "counted", must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths(), 1)
			}
		}
	}
}
