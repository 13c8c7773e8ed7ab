package server_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAnImportedRouteClaimsOnlyWhatItsRepliesShow(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{})
	carried := []*api.Hop{{Evidence: api.Evidence_EVIDENCE_CARRIED}, {Evidence: api.Evidence_EVIDENCE_MEASURED}}
	for i, tc := range []struct {
		last           string
		alias, ownFlow bool
		details        []*api.Hop
		want           string
	}{
		{last: "203.0.113.1", want: "[192.0.2.1 203.0.113.1] STOP_REACHED"},
		{last: "198.51.100.1", want: "[192.0.2.1 198.51.100.1] STOP_GAP"},
		{last: "198.51.100.1", alias: true, want: "[192.0.2.1 198.51.100.1] STOP_REACHED"},
		{last: "203.0.113.1", details: carried, want: "[192.0.2.1 203.0.113.1] STOP_REACHED", ownFlow: true},
	} {
		r := record(fmt.Sprint("vp", i), time.Now().Add(-time.Hour), "192.0.2.1", tc.last)
		r.Alias, r.Route.Details, r.Route.Stop = tc.alias, tc.details, api.Stop_STOP_REACHED
		must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{r}}))
		got := must(c.Client.ListPaths(t.Context(), &api.ListPathsRequest{Routes: true, Filter: &api.PathFilter{VantagePoint: r.GetVantagePoint()}})).GetPaths()[0]
		if text := fmt.Sprint(got.GetRoute().GetHops(), got.GetRoute().GetStop()); text != tc.want || got.GetOwnFlow() != tc.ownFlow {
			t.Errorf("%v is stored as %v, want %s", r, got, tc.want)
		}
	}
}
