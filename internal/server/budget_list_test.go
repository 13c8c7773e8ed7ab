package server_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestTheListShowsANewBudgetBeforeTheProberCallsAgain(t *testing.T) {
	t.Parallel()
	const own = 150
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	p := newIdleProber(c, "vp", 2, own)
	listed := func() *api.VantagePoint {
		return must(c.Client.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{})).GetVantagePoints()[0]
	}
	for _, budget := range []uint32{100, 120, 200, 50} {
		p.callUntil(t, "the prober to be online", func() bool { return listed().GetOnline() })
		must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"vp"}, Budget: &budget}))
		want, vp := budget, listed()
		if vp.GetOnline() { // else its own limit is not known to hold
			want = min(budget, own)
		}
		if vp.GetBudget() != want {
			t.Errorf("after a change to %d the list shows %d, want %d", budget, vp.GetBudget(), want)
		}
	}
}
