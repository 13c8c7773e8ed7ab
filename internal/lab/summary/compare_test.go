package summary

import (
	"math"
	"testing"

	"changewatch.dev/changewatch/internal/lab/score"
)

// reaching returns 40 runs of 10 events, of which so many are reached.
func reaching(events func(run int) int) (runs []*score.Result) {
	for run := range 40 {
		r := &score.Result{Seed: uint64(run), Events: make([]score.EventScore, 10)}
		for i := range events(run) {
			r.Events[i].Reach = new(10.0)
		}
		runs = append(runs, r)
	}
	return runs
}

func TestPairsShowASteadyGainAndNotALuckyRun(t *testing.T) {
	before := reaching(func(run int) int { return run % 10 })
	for name, c := range map[string]struct {
		after func(run int) int
		clear bool
	}{
		"one event in ten runs": {func(run int) int { return run%10 + run/30 }, true},
		"ten events in one run": {func(run int) int { return max(run%10, 10-10*run) }, false},
	} {
		got, err := Compare(before, reaching(c.after))
		if err != nil {
			t.Fatal(err)
		}
		if d := got.Differences[0]; math.Abs(d.New-d.Old-0.025) > 1e-9 || d.Low > 0 != c.clear || len(got.Won) != 10 || len(got.Lost) != 0 {
			t.Errorf("winning %s gives %+v, with %d won and %d lost", name, d, len(got.Won), len(got.Lost))
		}
	}
}

func TestRunsOfOtherEventsAreNotPaired(t *testing.T) {
	none := func(int) int { return 0 }
	after := reaching(none)
	after[3].Events[0].Affected++
	if _, err := Compare(reaching(none), after); err == nil {
		t.Error("they were compared")
	}
}
