package query_test

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestADiffSeesAChangeAcrossSilence(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		diff := func(i int, from route.Time) string {
			res := must(s.DiffRoutes(t.Context(), &api.DiffRoutesRequest{VantagePoint: "vp0", Destination: dest(i).String(), From: wire.Stamp(from)}))
			text := fmt.Sprint(res.GetOldRoute().GetDetails()[1].GetEvidence(), res.GetNewRoute().GetDetails()[1].GetEvidence())
			for _, z := range res.GetZones() {
				text += fmt.Sprint(" ", z.GetOldHops(), z.GetNewHops())
			}
			return text
		}
		const moved = " [198.51.100.1] [198.51.100.3]"
		w.do(0, shard.Entry{Records: []route.Record{importOf(0, route.Silent, start-3), importOf(0, bypass, start-2)}})
		want(t, "silence before the change", diff(0, 0), "EVIDENCE_CARRIED EVIDENCE_MEASURED"+moved)
		want(t, "from the time of that silence", diff(0, start-3), "EVIDENCE_CARRIED EVIDENCE_MEASURED"+moved)
		w.do(0, shard.Entry{Records: []route.Record{importOf(0, route.Silent, start-1)}})
		want(t, "silence after it too", diff(0, 0), "EVIDENCE_CARRIED EVIDENCE_CARRIED"+moved)
		want(t, "silence is no change", diff(0, start-2), "EVIDENCE_MEASURED EVIDENCE_UNSPECIFIED")

		w.do(0, shard.Entry{Records: []route.Record{importOf(2, bypass, start), importOf(2, east, start)}})
		res := must(s.DiffRoutes(t.Context(), &api.DiffRoutesRequest{VantagePoint: "vp0", Destination: dest(2).String()}))
		want(t, "zones between two traces of one time", len(res.GetZones()), 1)
	})
}
