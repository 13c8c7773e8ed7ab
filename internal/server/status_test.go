package server_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAProberIsGivenTimeForItsFirstResult(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	c.Probe("ams").Mute.Store(route.VP("ams"), true)
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	if problems := must(c.Client.Status(t.Context())).GetProblems(); len(problems) > 0 {
		t.Errorf("status says %q", problems)
	}
}

func TestDiscoveryDoesNotWaitForExcludedDestinations(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1, server.Config{Shards: 1}), t.Context()
	must(c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{
		VantagePoints: []string{"ams", "fra"}, Add: []*api.Destination{{Address: "203.0.113.1"}, {Address: "192.0.2.1"}},
	}))
	wantToGo := func(n uint64) {
		t.Helper()
		if s := must(c.Client.Status(ctx)); s.GetUnroutedPaths() != n || s.GetPaths() != 4 {
			t.Errorf("%d of %d paths are to be discovered, want %d of 4", s.GetUnroutedPaths(), s.GetPaths(), n)
		}
	}
	must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: []string{"192.0.2.0/24"}}))
	wantToGo(2)
	must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Remove: []string{"192.0.2.0/24"}}))
	wantToGo(4)
}
