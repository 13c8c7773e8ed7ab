package summary

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/lab/score"
)

// run has an occurrence for each time, of which a negative one is a miss.
func run(seed uint64, reaches ...float64) *score.Result {
	r := &score.Result{Scenario: "test", Seed: seed, Strategy: "changewatch", Probes: 100, ICMPDropped: int(seed), FalseEvents: int(seed)}
	hits := 0.0
	for _, reach := range reaches {
		e := score.EventScore{Kind: "depeer", Affected: 1000}
		if reach >= 0 {
			e.Reach, e.Kind = &reach, "link_down"
			hits++
		}
		r.Events = append(r.Events, e)
	}
	r.ReachedShare = new(hits / float64(len(reaches)))
	return r
}

func figure(s *Summary, name string) Figure {
	return s.Figures[slices.IndexFunc(s.Figures, func(f Figure) bool { return f.Name == name })]
}

func TestMissesCountAsEndless(t *testing.T) {
	s := Of([]*score.Result{run(1, 4, 8, 200), run(3, 6, -1)})
	for name, want := range map[string]float64{"reached_share": 0.6, "median reach_s": 8, "reached_share of depeer": 0, "reached_share of link_down": 0.75} {
		if got := figure(s, name); got.Value == nil || *got.Value != want {
			t.Errorf("%s is %s, want %v", name, number(got.Value), want)
		}
	}
	if high := figure(s, "median reach_s").High; high != nil {
		t.Errorf("the median is at most %v, though it may be a miss", *high)
	}
	if s.Runs[0].Seed != 3 || s.Counts[0] != (Count{"false_events", 4, 3, "test, seed 3"}) {
		t.Errorf("the worst run has seed %d, and the first count is %v", s.Runs[0].Seed, s.Counts[0])
	}
}

func TestWilsonMatchesAPublishedCase(t *testing.T) {
	// Newcombe, Statistics in Medicine 17 (1998): 81 of 263.
	low, high := wilson(append(slices.Repeat([]float64{1}, 81), make([]float64, 263-81)...))
	if math.Abs(low-0.2553) > 1e-4 || math.Abs(high-0.3662) > 1e-4 {
		t.Errorf("the interval is %.4f to %.4f", low, high)
	}
}

func TestIntervalsHoldTheTruthWhenARunsEventsFailTogether(t *testing.T) {
	const trials, truth = 100, 0.7
	random, held := rand.New(rand.NewPCG(1, 2)), 0
	for range trials {
		byRun := make([][]float64, 24)
		for i := range byRun {
			if byRun[i] = make([]float64, 6); random.Float64() < truth {
				byRun[i] = slices.Repeat([]float64{1}, 6)
			}
		}
		if low, high := share.interval(byRun); low <= truth && truth <= high {
			held++
		}
	}
	if held < 88 {
		t.Errorf("%d of %d intervals held the true share", held, trials)
	}
}

func TestSavedResultsAndSummariesReadBack(t *testing.T) {
	runs := []*score.Result{run(1, 4), run(2, -1), run(3, 5, -1)}
	var saved bytes.Buffer
	for _, v := range []any{runs[0], Of(runs[1:])} {
		if err := json.NewEncoder(&saved).Encode(v); err != nil {
			t.Fatal(err)
		}
	}
	if again, err := Read(&saved); err != nil || !reflect.DeepEqual(Of(again), Of(runs)) {
		t.Errorf("read back %d runs, and %v", len(again), err)
	}
	for _, bad := range []string{"", "{}", "[1]", `{"strategy": "zones"} {`, `{"runs": [null]}`} {
		if _, err := Read(strings.NewReader(bad)); err == nil {
			t.Errorf("%q was taken for results", bad)
		}
	}
}
