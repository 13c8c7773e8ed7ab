package prober

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestAPathsTurnGoesBeforeTheRestOfTheWatch(t *testing.T) {
	w := warmWorld(t)
	w.checks(10*probe.DefaultBudget, probe.Watch, 1)
	w.order(probe.Order{Purpose: probe.Watch, TTLs: [3]uint8{1}, Turn: true})
	w.run(time.Second)
	if !slices.ContainsFunc(w.results, func(r probe.Result) bool { return r.Dest == target }) {
		t.Error("it still waits")
	}
}
