package query_test

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// outgrown is a server that knows of one shard and no placement, until it brings its catalog up to date.
type outgrown struct {
	query.Still
	fresh atomic.Bool
}

func (*outgrown) FirstShards() int { return 1 }

func (s *outgrown) Shards() int {
	if s.fresh.Load() {
		return s.Still.Shards()
	}
	return 1
}

func (s *outgrown) ConfirmCatalog(ctx context.Context) query.Wait {
	s.fresh.Store(true)
	return s.Still.ConfirmCatalog(ctx)
}

func (s *outgrown) Catalog(read func(*catalog.State)) {
	if s.fresh.Load() {
		s.Still.Catalog(read)
	} else {
		read(catalog.New())
	}
}

func TestAServerThatHasNotHeardOfSomeShardsGivesNoPartForTheWhole(t *testing.T) {
	w, placement, far := newWorld(t), &catalog.Placement{}, route.VP("")
	for index, state := range w.states {
		for _, vp := range state.VPs() {
			placement.Put(vp.Name, index)
			far = vp.Name
		}
	}
	want(t, "the last is in a later shard", shard.Of(far, shards) > 0, true)
	w.cat.Do(&catalog.Entry{Placement: placement})

	must(query.New(&outgrown{Still: w.still()}).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: string(far), Destination: dest(4).String()}))

	s, all := query.New(&outgrown{Still: w.still()}), &api.ListPathsRequest{PageSize: 10_000}
	_, err := s.ListPaths(t.Context(), all)
	want(t, "the first answer", connect.CodeOf(err), connect.CodeUnavailable)
	want(t, "the second", len(listAll(s, all)), len(listAll(query.New(w.still()), &api.ListPathsRequest{})))
}

func TestAServerWithoutTheCatalogDeniesNoVantagePoint(t *testing.T) {
	w := newWorld(t)
	s := query.New(withCatalog{elsewhere{w.still(), w.still()}, 0, query.ErrElsewhere})
	_, err := s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "unplaced", Destination: dest(4).String()})
	want(t, "the refusal", connect.CodeOf(err), connect.CodeUnavailable)
}
