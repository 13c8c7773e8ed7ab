package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestNoAnswerComesFromACatalogThatLags(t *testing.T) {
	w := newWorld(t)
	path := &api.GetRouteRequest{VantagePoint: string(vpName(0)), Destination: dest(4).String()}
	for name, answer := range map[string]func(*query.Service) uint64{
		"by label": func(s *query.Service) uint64 {
			return uint64(must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: &api.PathFilter{Labels: map[string]string{"customer": "acme"}}})).GetPaths())
		},
		"by AS": func(s *query.Service) uint64 {
			return uint64(len(listAll(s, &api.ListPathsRequest{Filter: &api.PathFilter{Asn: 2}})))
		},
		"a hop's AS": func(s *query.Service) uint64 {
			details := must(s.GetRoute(t.Context(), path)).GetRoute().GetDetails()
			return uint64(details[len(details)-1].GetAsn())
		},
	} {
		right := answer(query.New(w.still()))
		if right == 0 {
			t.Fatalf("%s: an empty catalog would give the same", name)
		}
		want(t, name, answer(query.New(lagging{w.still(), new(atomic.Bool)})), right)
		want(t, name+", forwarded", answer(query.New(elsewhere{w.still(), lagging{w.still(), new(atomic.Bool)}})), right)
	}
}

// withCatalog is a server whose catalog was confirmed at a time, or cannot be.
type withCatalog struct {
	query.Store
	asOf route.Time
	err  error
}

func (s withCatalog) ConfirmCatalog(context.Context) query.Wait { return query.Settled(s.asOf, s.err) }

func TestAnAnswerIsAsOldAsItsCatalogAndRefusedWithoutOne(t *testing.T) {
	w := newWorld(t)
	path, then := &api.GetRouteRequest{VantagePoint: string(vpName(0)), Destination: dest(4).String()}, start.Add(-time.Second)
	for name, store := range map[string]func(route.Time, error) query.Store{
		"held": func(at route.Time, err error) query.Store { return withCatalog{w.still(), at, err} },
		"forwarding": func(at route.Time, err error) query.Store {
			return withCatalog{elsewhere{w.still(), w.still()}, at, err}
		},
		"asked": func(at route.Time, err error) query.Store {
			return elsewhere{w.still(), withCatalog{w.still(), at, err}}
		},
	} {
		want(t, name, wire.Time(must(query.New(store(then, nil)).GetRoute(t.Context(), path)).GetAsOf()), then)
		_, err := query.New(store(0, query.ErrElsewhere)).GetRoute(t.Context(), path)
		want(t, name, connect.CodeOf(err), connect.CodeUnavailable)
	}
}
