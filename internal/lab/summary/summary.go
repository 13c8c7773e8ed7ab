// Package summary pools the scores of many runs, and says how sure each figure is.
package summary

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/lab/score"
)

// Summary is what many runs show together. Its JSON can be read again as its runs.
type Summary struct {
	Occurrences int      `json:"occurrences"`
	Figures     []Figure `json:"figures"`
	Counts      []Count  `json:"counts"`
	// Runs is worst first: by the share reached, then by the median time.
	Runs []*score.Result `json:"runs"`
}

// Figure is a share or a median over occurrences. A nil value is endless.
type Figure struct {
	Name  string   `json:"name"`
	Value *float64 `json:"value"`
	// Low and High bound its 95% interval, and Of is how many occurrences it rests on.
	Low  *float64 `json:"low"`
	High *float64 `json:"high"`
	Of   int      `json:"of"`
}

// Count is a score of whole runs: over all of them, and in the worst.
type Count struct {
	Name     string  `json:"name"`
	Value    float64 `json:"value"`
	Worst    float64 `json:"worst"`
	WorstRun string  `json:"worst_run"`
}

type occurrence = score.EventScore

// measure is one way of judging occurrences. Those for which when is false are left out.
type measure struct {
	name  string
	pool  statistic
	value func(occurrence) float64
	when  func(occurrence) bool
}

func shareOf(name string, is, when func(occurrence) bool) measure {
	return measure{name, share, func(e occurrence) float64 {
		if is(e) {
			return 1
		}
		return 0
	}, when}
}

func orEndless(v *float64) float64 {
	if v == nil {
		return math.Inf(1)
	}
	return *v
}

func inTime(seconds *float64) bool { return orEndless(seconds) <= score.Checkpoint.Seconds() }

func reached(e occurrence) bool { return inTime(e.Reach) }

var (
	reachedFrozen = shareOf("reach_frozen_s <= 120", func(e occurrence) bool { return inTime(e.ReachFrozen) }, nil)
	vouchedFor    = shareOf("claimed_120 >= 0.99, of those reached", func(e occurrence) bool { return e.Claimed120 >= 0.99 }, reached)
	swallowed     = shareOf("swallowed_120 > 0.01", func(e occurrence) bool { return e.Swallowed120 > 0.01 }, nil)
	overReported  = shareOf("unmoved_peak >= 0.05", func(e occurrence) bool { return e.UnmovedPeak >= 0.05 }, nil)
	inOnePiece    = shareOf("largest_120 >= 0.95", func(e occurrence) bool { return e.Largest120 != nil && *e.Largest120 >= 0.95 }, nil)
	placed        = shareOf("placed", func(e occurrence) bool { return e.Placed }, nil)
	repairSeen    = shareOf("repair_seen", func(e occurrence) bool { return *e.RepairSeen }, func(e occurrence) bool { return e.RepairSeen != nil })
	undoneInTime  = shareOf("undo_s <= 20, of those undone", func(e occurrence) bool { return orEndless(e.Undo) <= 20 },
		func(e occurrence) bool { return e.UndoAt != nil })
)

var measures = []measure{
	shareOf("reached_share", reached, nil),
	{"median reach_s", median, func(e occurrence) float64 { return orEndless(e.Reach) }, nil},
	reachedFrozen,
	vouchedFor,
	shareOf("recall_120 >= 0.9", func(e occurrence) bool { return e.Recall120 >= 0.9 }, nil),
	shareOf("precision_120 >= 0.99", func(e occurrence) bool { return e.Precision120 != nil && *e.Precision120 >= 0.99 }, nil),
	shareOf("found_120 >= 0.99", func(e occurrence) bool { return e.Found120 >= 0.99 }, nil),
	swallowed,
	overReported,
	inOnePiece,
	shareOf("no duplicate", func(e occurrence) bool { return e.Duplicates == 0 }, nil),
	shareOf("no duplicate left unmerged", func(e occurrence) bool { return e.Duplicates <= e.Merged }, nil),
	shareOf("located", func(e occurrence) bool { return e.Located }, nil),
	placed,
	repairSeen,
	shareOf("not misplaced", func(e occurrence) bool { return !e.Misplaced }, nil),
	shareOf("no wrong border", func(e occurrence) bool { return !e.WrongBorder }, nil),
	shareOf("located, a link by both ends", func(e occurrence) bool { return e.Located && (e.BothEnds == nil || *e.BothEnds) }, nil),
	shareOf("completeness within 0.05", func(e occurrence) bool { return orEndless(e.CompletenessError120) <= 0.05 }, nil),
	shareOf("detect_s <= 15, of 500 paths or more", func(e occurrence) bool { return orEndless(e.Detect) <= 15 },
		func(e occurrence) bool { return e.Affected >= 500 }),
	undoneInTime,
	{"median route_sets_120", median, func(e occurrence) float64 { return e.RouteSets120 }, nil},
	{"median routes_120", median, func(e occurrence) float64 { return e.Routes120 }, nil},
	{
		"mean verified_120 / verify_bound_120", share,
		func(e occurrence) float64 { return min(e.Verified120/e.VerifyBound120, 1) },
		func(e occurrence) bool { return e.VerifyBound120 > 0 },
	},
	shareOf("verified_120 >= 0.99, floor_s <= 60", func(e occurrence) bool { return e.Verified120 >= 0.99 }, func(e occurrence) bool { return e.Floor <= 60 }),
	{
		"median verified_s / (1.5 floor_s + 15), floor_s <= 60", median,
		func(e occurrence) float64 { return orEndless(e.Verified) / (1.5*e.Floor + 15) },
		func(e occurrence) bool { return e.Floor <= 60 },
	},
}

// tally is one way of judging runs: the sum of part over the sum of whole or, with no whole, the sum alone.
type tally struct {
	name        string
	part, whole func(*score.Result) int
}

var tallies = []tally{
	{name: "runs with a wrong answer", part: func(r *score.Result) int {
		if slices.ContainsFunc(r.Wrongs(), func(w score.Wrongs) bool { return w.Count > 0 }) {
			return 1
		}
		return 0
	}},
	{name: "duplicates", part: func(r *score.Result) (n int) {
		for _, e := range r.Events {
			n += e.Duplicates
		}
		return n
	}},
	{"share not current", func(r *score.Result) int { return r.NotCurrent }, func(r *score.Result) int { return r.Checked.Routes }},
	{"share not current but true", func(r *score.Result) int { return r.NotCurrentButTrue }, func(r *score.Result) int { return r.Checked.Routes }},
	{"share icmp_dropped", func(r *score.Result) int { return r.ICMPDropped }, func(r *score.Result) int { return r.Probes }},
}

// peaks do not add up over runs.
var peaks = []tally{
	{name: "unmoved_peak_paths", part: func(r *score.Result) int { return r.UnmovedPeakPaths }},
	{name: "max_probes_per_router", part: func(r *score.Result) int { return r.MaxProbesPerRouter }},
}

// Of pools some runs, of which there must be at least one.
func Of(runs []*score.Result) *Summary {
	s := &Summary{Runs: slices.Clone(runs)}
	slices.SortStableFunc(s.Runs, func(a, b *score.Result) int {
		return cmp.Or(cmp.Compare(orEndless(a.ReachedShare), orEndless(b.ReachedShare)),
			cmp.Compare(orEndless(b.ReachMedian), orEndless(a.ReachMedian)), cmp.Compare(nameOf(a), nameOf(b)))
	})
	for _, r := range s.Runs {
		s.Occurrences += len(r.Events)
	}
	for _, m := range slices.Concat(measures, byKind(runs)) {
		if f := m.figure(s.Runs); f.Of > 0 {
			s.Figures = append(s.Figures, f)
		}
	}
	s.Counts = counts(s.Runs)
	return s
}

// byKind returns the share reached of each kind of event that the runs have.
func byKind(runs []*score.Result) (all []measure) {
	kinds := map[string]bool{}
	for _, r := range runs {
		for _, e := range r.Events {
			kinds[e.Kind] = true
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		all = append(all, shareOf("reached_share of "+kind, reached, func(e occurrence) bool { return e.Kind == kind }))
	}
	return all
}

func counts(runs []*score.Result) (all []Count) {
	for i, kind := range new(score.Result).Wrongs() {
		all = append(all, tally{name: string(kind.Score), part: func(r *score.Result) int { return r.Wrongs()[i].Count }}.count(runs))
	}
	for _, t := range tallies {
		all = append(all, t.count(runs))
	}
	for _, t := range peaks {
		peak := t.count(runs)
		peak.Value = peak.Worst
		all = append(all, peak)
	}
	return all
}

func nameOf(r *score.Result) string { return fmt.Sprintf("%s, seed %d", r.Scenario, r.Seed) }

func (m measure) figure(runs []*score.Result) Figure {
	var byRun [][]float64
	for _, r := range runs {
		var values []float64
		for _, e := range r.Events {
			if m.when == nil || m.when(e) {
				values = append(values, m.value(e))
			}
		}
		if len(values) > 0 {
			byRun = append(byRun, values)
		}
	}
	if len(byRun) == 0 {
		return Figure{}
	}
	all := slices.Concat(byRun...)
	low, high := m.pool.interval(byRun)
	return Figure{m.name, finite(m.pool.of(all)), finite(low), finite(high), len(all)}
}

func finite(v float64) *float64 {
	if math.IsInf(v, 0) {
		return nil
	}
	return &v
}

func (t tally) count(runs []*score.Result) Count {
	c, parts, wholes := Count{Name: t.name}, 0, 0
	for _, r := range runs {
		part, whole := t.part(r), 0
		if t.whole != nil {
			whole = t.whole(r)
		}
		parts, wholes = parts+part, wholes+whole
		if own := float64(part) / float64(max(whole, 1)); own > c.Worst {
			c.Worst, c.WorstRun = own, nameOf(r)
		}
	}
	c.Value = float64(parts) / float64(max(wholes, 1))
	return c
}
