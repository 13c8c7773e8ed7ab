package query_test

import (
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

func TestOnlyItsOwnPrefixStandsForAnAddress(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		listing := &catalog.Listing{}
		for _, prefix := range []string{"203.0.1.128/25", "198.18.0.0/16", "198.18.0.0/24", "203.0.1.192/28"} {
			listing.Add = append(listing.Add, must(wire.ParseDest(prefix)))
		}
		w.follow(w.cat.Do(&catalog.Entry{Listing: listing}).Edit)
		for address, nearest := range map[string]string{"203.0.1.250": "203.0.1.129", "203.0.1.200": "", "203.0.200.1": ""} {
			found := ""
			for _, p := range listAll(s, &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: "vp0", Prefix: address}}) {
				found += p.GetDestination()
			}
			want(t, address, found, nearest)
			none := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: address}}))
			want(t, address, none.GetCoverage().GetNearest(), "")
		}
		want(t, "a prefix's path", must(s.FindPath(t.Context(), "vp0", "198.18.0.0/16")).Dest.String(), "198.18.1.1")
	})
}

func TestAPrefixNeverNamesThePathOfAnother(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		const wide, narrow = "203.0.1.0/24", "203.0.1.0/25"
		add := func(prefix string) {
			w.follow(w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{must(wire.ParseDest(prefix))}}}).Edit)
		}
		only := func(prefixes ...string) (dests string) {
			req := &api.ListPathsRequest{}
			for _, prefix := range prefixes {
				req.Only = append(req.Only, &api.PathKey{VantagePoint: "vp0", Destination: prefix})
			}
			for _, p := range must(s.ListPaths(t.Context(), req)).GetPaths() {
				dests += p.GetDestination() + " "
			}
			return dests
		}
		add(narrow)
		_, err := s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: wide})
		want(t, "an unlisted prefix's route", connect.CodeOf(err), connect.CodeNotFound)
		want(t, "its paths", only(wide), "")
		want(t, "beside a listed one", only(wide, narrow), "203.0.1.1 ")
		add(wide)
		want(t, "once it is listed", only(wide), "203.0.1.129 ")
	})
}

// follow has every shard count an edit as done, and leaves its paths as they are.
func (w *world) follow(number uint64) {
	for index := range w.still().Shards() {
		w.do(index, shard.Entry{Edits: []*edit.Edit{{Number: number}}})
	}
}
