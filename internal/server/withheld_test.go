package server_test

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestTheRecheckBoundGoesByWhatAProberCanSend(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	network := c.Probe("ams")
	for _, withheld := range []int{0, 225, 0} {
		network.Withheld.Store(int64(withheld))
		want := plan.RecheckBound(servertest.Dests, probe.DefaultBudget-withheld).Seconds()
		servertest.Await(t, fmt.Sprint("a bound of ", want, " s"), func() bool {
			status := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{}))
			return status.GetRecheckBoundS() == want && strings.Contains(fmt.Sprint(status.GetProblems()), "225 probes a second fewer") == (withheld > 0)
		})
	}
}
