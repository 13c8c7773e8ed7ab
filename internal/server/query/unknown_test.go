package query_test

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestASilenceWhereOtherPathsHaveAReplyIsServedAsUnknown(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.do(0, shard.Entry{Records: []route.Record{importOf(dests, route.Silent, start)}})
		w.states[shard.Of(vpName(0), shards)].VP(vpName(0)).Routes.Refreeze()
		name := dest(dests).String()
		listed := listAll(s, &api.ListPathsRequest{Only: []*api.PathKey{{VantagePoint: "vp0", Destination: name}}, Routes: true, Details: true})
		alone := must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: name}))
		for _, r := range []*api.Route{listed[0].GetRoute(), alone.GetRoute()} {
			want(t, "evidence", r.GetDetails()[1].GetEvidence(), api.Evidence_EVIDENCE_UNKNOWN)
			want(t, "choices", fmt.Sprint(r.OneOf(2)), fmt.Sprint([]route.Addr{route.Silent, west, east}))
		}
	})
}
