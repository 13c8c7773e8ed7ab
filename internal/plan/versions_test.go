package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestRestingPathsAreToldFromTheSecondVersion(t *testing.T) {
	for version, want := range map[int]int{roster.FirstVersion: 0, roster.SecondVersion: 1} {
		state, rows := shard.NewInMemory()
		state.Do(&shard.Entry{Now: dawn, Version: version, Tracking: &shard.Tracking{VPs: []route.VP{"ams"}, Add: []route.Addr{path{"ams", 1}.addr()}}}, rows)
		state.VP("ams").Heard = dawn
		planner := plan.New(plan.Config{}, state, dawn)
		planner.Decide(dawn)
		if got := planner.Report(dawn).Resting; got != want {
			t.Errorf("at version %d, it tells of %d", version, got)
		}
	}
}
