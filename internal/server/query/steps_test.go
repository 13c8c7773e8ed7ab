package query_test

import (
	"maps"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
)

func TestStepsAreCountedAsTheRoutesHaveThem(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.westFails()
		taken := map[route.Step]int{}
		for _, p := range listAll(s, &api.ListPathsRequest{Routes: true}) {
			for _, step := range host.HopsOf(p.GetRoute()).Steps() {
				if step.To == west || step.To == bypass {
					taken[step]++
				}
			}
		}
		if got := must(s.CountSteps(t.Context(), []route.Addr{west, bypass})); len(got) < 2 || !maps.Equal(got, taken) {
			t.Errorf("got %v, want %v", got, taken)
		}
	})
}
