package summary

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"changewatch.dev/changewatch/internal/lab/score"
)

// Comparison sets two builds side by side on the same scenarios.
type Comparison struct {
	Runs        int          `json:"runs"`
	Differences []Difference `json:"differences"`
	OldCounts   []Count      `json:"old_counts"`
	NewCounts   []Count      `json:"new_counts"`
	// Won and Lost name the occurrences that only the new build reached, and only the old.
	Won  []string `json:"won"`
	Lost []string `json:"lost"`
}

// Difference is a share or a mean over the same occurrences in both builds.
type Difference struct {
	Name string  `json:"name"`
	Old  float64 `json:"old"`
	New  float64 `json:"new"`
	// Low and High bound the 95% interval of New less Old.
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	Of   int     `json:"of"`
}

func meanOf(name string, value func(occurrence) float64, when func(occurrence) bool) measure {
	return measure{name: "mean " + name, value: value, when: when}
}

var compared = []measure{
	shareOf("reached_share", reached, nil),
	reachedFrozen,
	shareOf("reach95_s <= 120", func(e occurrence) bool { return inTime(e.Reach95) }, nil),
	meanOf("reach_s, a miss as 120", func(e occurrence) float64 { return min(orEndless(e.Reach), score.Checkpoint.Seconds()) }, nil),
	meanOf("recall_120", func(e occurrence) float64 { return e.Recall120 }, nil),
	meanOf("precision_120", func(e occurrence) float64 { return *e.Precision120 }, func(e occurrence) bool { return e.Precision120 != nil }),
	meanOf("found_120", func(e occurrence) float64 { return e.Found120 }, nil),
	swallowed,
	overReported,
	meanOf("verified_120", func(e occurrence) float64 { return e.Verified120 }, nil),
	meanOf("route_sets_120", func(e occurrence) float64 { return e.RouteSets120 }, nil),
	meanOf("largest_120", func(e occurrence) float64 { return *e.Largest120 }, func(e occurrence) bool { return e.Largest120 != nil }),
	shareOf("located", func(e occurrence) bool { return e.Located }, nil),
	inOnePiece,
	placed,
	repairSeen,
	undoneInTime,
	shareOf("falsely complete", occurrence.FalselyComplete, nil),
	vouchedFor,
}

// Compare pairs the runs of two builds, which are of the same scenarios in the same order. There must be at least one.
// Pairing takes out the luck of which events were drawn, which is most of the noise in either build's figure.
func Compare(before, after []*score.Result) (*Comparison, error) {
	c := &Comparison{Runs: len(before), OldCounts: counts(before), NewCounts: counts(after)}
	for i, r := range before {
		if !slices.EqualFunc(r.Events, after[i].Events, func(a, b occurrence) bool { return a.Label() == b.Label() && a.Affected == b.Affected }) {
			return nil, fmt.Errorf("%s has other events in the two builds, so their simulators differ", nameOf(r))
		}
		for j, was := range r.Events {
			switch name, is := fmt.Sprintf("%d:%s", r.Seed, was.Label()), after[i].Events[j]; {
			case reached(is) && !reached(was):
				c.Won = append(c.Won, name)
			case reached(was) && !reached(is):
				c.Lost = append(c.Lost, name)
			}
		}
	}
	for _, m := range slices.Concat(compared, byKind(before)) {
		if d := m.difference(before, after); d.Of > 0 {
			c.Differences = append(c.Differences, d)
		}
	}
	return c, nil
}

// difference goes by the occurrences to which m applies in both builds.
func (m measure) difference(before, after []*score.Result) Difference {
	var olds, news []float64
	var byRun [][]float64
	for i, r := range before {
		var gains []float64
		for j, was := range r.Events {
			if is := after[i].Events[j]; m.when == nil || m.when(was) && m.when(is) {
				olds, news, gains = append(olds, m.value(was)), append(news, m.value(is)), append(gains, m.value(is)-m.value(was))
			}
		}
		if len(gains) > 0 {
			byRun = append(byRun, gains)
		}
	}
	if len(byRun) == 0 {
		return Difference{}
	}
	low, high := resample(byRun, mean)
	return Difference{m.name, mean(olds), mean(news), low, high, len(olds)}
}

// Err is nil: a comparison shows wrong answers, and passes no judgement.
func (c *Comparison) Err() error { return nil }

// WriteTable writes the comparison for a person to read.
func (c *Comparison) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(t, "%d pairs of runs\told\tnew\tchange\t95%% interval\toccurrences\n", c.Runs)
	for _, d := range c.Differences {
		fmt.Fprintf(t, "%s\t%.3f\t%.3f\t%+.3f\t%+.3f to %+.3f\t%d\n", d.Name, d.Old, d.New, d.New-d.Old, d.Low, d.High, d.Of)
	}
	fmt.Fprintln(t, "\n\told\tnew\tworst new run")
	for i, is := range c.NewCounts {
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\n", is.Name, number(&c.OldCounts[i].Value), number(&is.Value), is.WorstRun)
	}
	fmt.Fprintf(t, "\nwon %d: %s\nlost %d: %s\n", len(c.Won), strings.Join(c.Won, " "), len(c.Lost), strings.Join(c.Lost, " "))
	return t.Flush()
}
