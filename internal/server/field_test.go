package server_test

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/rival"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// A link fails while one of two vantage points is away, and some destinations are excluded before it is back.
// The other's probes do not speak for it. Where its own show that a path has moved, that inference is the path's reason
// for being deferred, and its explanation says what keeps it from being verified.
func TestDeferredPathsAreListedWithTheirReasonsAndTakenUp(t *testing.T) {
	for strategy, reason := range map[string]struct{ away, excluded api.PathState }{
		"changewatch": {api.PathState_PATH_STATE_VANTAGE_POINT_OFFLINE, api.PathState_PATH_STATE_INFERRED_CHANGED},
		"zones":       {api.PathState_PATH_STATE_VANTAGE_POINT_OFFLINE, api.PathState_PATH_STATE_EXCLUDED},
	} {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			c, ctx := servertest.Start(t, 1, server.Config{Strategy: must(rival.Named(strategy))}), t.Context()
			network := c.Probe("ams", "fra")
			const crossing, excluded = servertest.Dests / 2, 8
			count := func(states ...api.PathState) int {
				n, _ := c.Client.CountPaths(ctx, &api.ListPathsRequest{EventId: 1, States: states, Filter: &api.PathFilter{VantagePoint: "fra"}})
				return int(n.GetPaths())
			}
			await := func(want int, state api.PathState) {
				servertest.Await(t, "paths that are "+api.Name(state), func() bool { return count(state) == want })
				if all := count(); all != crossing {
					t.Errorf("%d paths cross the link, but the ledger holds %d", crossing, all)
				}
			}
			explained := func(cause string) {
				servertest.Await(t, "the explanation to say: "+cause, func() bool {
					why, _ := c.Client.ExplainPath(ctx, &api.ExplainPathRequest{VantagePoint: "fra", Destination: servertest.Dest(0)})
					return strings.Contains(strings.Join(why.GetReasons(), " "), cause)
				})
			}

			back := network.Away("fra")
			defer back()
			network.WestDown.Store(true)
			must(c.Client.Hint(ctx, &api.HintRequest{Hops: []string{servertest.West}}))
			await(crossing, reason.away)
			explained("taken up when it returns")

			must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: []string{"203.0.113.0/28"}}))
			back()
			await(crossing-excluded, api.PathState_PATH_STATE_CHANGED)
			await(excluded, reason.excluded)
			explained("destination is excluded")

			must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Remove: []string{"203.0.113.0/28"}}))
			await(crossing, api.PathState_PATH_STATE_CHANGED)
		})
	}
}
