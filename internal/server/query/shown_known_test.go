//go:build knownissues

package query_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

func TestAnAddressInsideATrackedPrefixGetsThatPrefixsAnswer(t *testing.T) {
	w := newWorld(t)
	w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{must(wire.ParseDest("203.0.1.128/25"))}}})
	count := func(address string) uint32 {
		return must(query.New(w.still()).CountPaths(t.Context(), &api.ListPathsRequest{Filter: &api.PathFilter{Prefix: address}})).GetPaths()
	}
	want(t, "paths", count("203.0.1.250"), count("203.0.1.129"))
}

func TestAnImpactThatLeavesRowsOutSaysSo(t *testing.T) {
	s := query.New(newWorld(t).still())
	impact := func(top uint32) *api.GetImpactResponse {
		return must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{edge}}, &api.GetImpactRequest{Top: top}))
	}
	if cut, whole := impact(1), impact(1000); len(cut.TopVantagePoints) < len(whole.TopVantagePoints) && len(cut.Warnings) == len(whole.Warnings) {
		t.Errorf("it lists %d of %d vantage points, and does not say so", len(cut.TopVantagePoints), len(whole.TopVantagePoints))
	}
}
