package summary

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"changewatch.dev/changewatch/internal/lab/score"
)

// Read returns the runs in saved JSON: results or summaries, one after another.
func Read(r io.Reader) (runs []*score.Result, _ error) {
	for in, nth := json.NewDecoder(r), 1; ; nth++ {
		var saved struct {
			score.Result
			Runs []*score.Result `json:"runs"`
		}
		switch err := in.Decode(&saved); {
		case errors.Is(err, io.EOF) && nth > 1:
			return runs, nil
		case errors.Is(err, io.EOF):
			return nil, errors.New("it is empty")
		case err != nil:
			return nil, fmt.Errorf("object %d: %w", nth, err)
		case len(saved.Runs) > 0 && !slices.Contains(saved.Runs, nil):
			runs = append(runs, saved.Runs...)
		case saved.Strategy != "":
			runs = append(runs, &saved.Result)
		default:
			return nil, fmt.Errorf("object %d is not what eval or bench prints with --json", nth)
		}
	}
}

// Err returns the reasons for which any of the runs fails.
func (s *Summary) Err() error {
	var errs []error
	for _, r := range s.Runs {
		if err := r.Err(); err != nil {
			errs = append(errs, fmt.Errorf("%s: %s", nameOf(r), strings.ReplaceAll(err.Error(), "\n", "; ")))
		}
	}
	return errors.Join(errs...)
}

// WriteTable writes the summary for a person to read. A dash is endless.
func (s *Summary) WriteTable(w io.Writer) error {
	t, strategies := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), map[string]bool{}
	fmt.Fprintln(t, "run, worst first\treached\tmedian reach_s\twall_s\tmissed (recall_120/precision_120)")
	for _, r := range s.Runs {
		strategies[r.Strategy] = true
		var missed []string
		for _, e := range r.Events {
			if !reached(e) {
				missed = append(missed, fmt.Sprintf("%s (%s/%s)", e.Label(), number(&e.Recall120), number(e.Precision120)))
			}
		}
		fmt.Fprintf(t, "%s\t%d of %d\t%s\t%.0f\t%s\n", nameOf(r), len(r.Events)-len(missed), len(r.Events), number(r.ReachMedian), r.Wall, strings.Join(missed, " "))
	}
	fmt.Fprintf(t, "\n%d runs of %s, with %d occurrences\n\n", len(s.Runs), strings.Join(slices.Sorted(maps.Keys(strategies)), " and "), s.Occurrences)
	fmt.Fprintln(t, "\tall\t95% interval\toccurrences")
	for _, f := range s.Figures {
		fmt.Fprintf(t, "%s\t%s\t%s to %s\t%d\n", f.Name, number(f.Value), number(f.Low), number(f.High), f.Of)
	}
	fmt.Fprintln(t, "\n\tall\tworst run\t")
	for _, c := range s.Counts {
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\n", c.Name, number(&c.Value), number(&c.Worst), c.WorstRun)
	}
	return t.Flush()
}

func number(v *float64) string {
	if v == nil {
		return "-"
	}
	return strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(*v, 'f', 3, 64), "0"), ".")
}
