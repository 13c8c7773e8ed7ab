package replay

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// Scores sets the model beside the planner, over one run or many.
type Scores struct {
	// Kinds is of the paths that one event has affected, and Labels of those that the model had wrong.
	Situations Tallies `json:"situations"`
	Kinds      Tallies `json:"kinds"`
	Labels     Tallies `json:"labels"`
	Moved      []Moved `json:"moved"`
	// OrderMattered counts the Runs whose facts gave other switches or answers when they were shuffled.
	Runs          int `json:"runs"`
	OrderMattered int `json:"order_mattered"`
}

// Tally counts looks at sampled paths, and the wrong routes that each side gave.
type Tally struct {
	Looks   int `json:"looks"`
	Planner int `json:"planner"`
	Model   int `json:"model"`
}

// Tallies holds tallies by name.
type Tallies map[string]Tally

func (t Tallies) add(name string, o Tally) {
	was := t[name]
	t[name] = Tally{was.Looks + o.Looks, was.Planner + o.Planner, was.Model + o.Model}
}

// Moved is the census of one occurrence.
type Moved struct {
	Name    string `json:"name"`
	Kind    string `json:"kind"`
	Planner Count  `json:"planner"`
	Model   Count  `json:"model"`
}

// Count says how many Affected paths were Found to have moved, and how many of those Listed for the occurrence were Right.
// Unmoved counts the paths that were listed for anything, and had not moved.
type Count struct {
	Affected int `json:"affected"`
	Found    int `json:"found"`
	Listed   int `json:"listed"`
	Right    int `json:"right"`
	Unmoved  int `json:"unmoved"`
}

func newScores() *Scores { return &Scores{Situations: Tallies{}, Kinds: Tallies{}, Labels: Tallies{}} }

// Sum adds up the scores of some runs.
func Sum(runs []*Scores) *Scores {
	sum := newScores()
	for _, run := range runs {
		for _, pair := range [][2]Tallies{{sum.Situations, run.Situations}, {sum.Kinds, run.Kinds}, {sum.Labels, run.Labels}} {
			for name, tally := range pair[1] {
				pair[0].add(name, tally)
			}
		}
		sum.Runs, sum.OrderMattered = sum.Runs+run.Runs, sum.OrderMattered+run.OrderMattered
		sum.Moved = append(sum.Moved, run.Moved...)
	}
	return sum
}

// share is 1 of nothing.
func share(part, whole int) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

// Print writes the scores as tables.
func (s *Scores) Print(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	table := func(title string, t Tallies, names []string) {
		fmt.Fprintf(out, "%s\tlooks\tplanner\tmodel\n", title)
		for _, name := range names {
			if x := t[name]; x.Looks > 0 {
				fmt.Fprintf(out, "%s\t%d\t%d (%.3f%%)\t%d (%.3f%%)\n", name, x.Looks, x.Planner, 100*share(x.Planner, x.Looks), x.Model, 100*share(x.Model, x.Looks))
			}
		}
		fmt.Fprintln(out)
	}
	table("Wrong routes", s.Situations, situations)
	table("... of one event", s.Kinds, slices.Sorted(maps.Keys(s.Kinds)))
	table("... where the model had a path", s.Labels, slices.Sorted(maps.Keys(s.Labels)))

	kinds := map[string][]Moved{"all": s.Moved}
	for _, m := range s.Moved {
		kinds[m.Kind] = append(kinds[m.Kind], m)
	}
	fmt.Fprintln(out, "Moved paths\toccurrences\tplanner: recall\tprecision\tboth 0.99\tunmoved\tmodel: recall\tprecision\tboth 0.99\tunmoved")
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		var planner, model mean
		for _, m := range kinds[kind] {
			planner.add(m.Planner)
			model.add(m.Model)
		}
		fmt.Fprintf(out, "%s\t%d\t%v\t%v\n", kind, len(kinds[kind]), planner, model)
	}
	fmt.Fprintf(out, "\nThe order of the facts mattered in %d of %d runs.\n", s.OrderMattered, s.Runs)
	return out.Flush()
}

// mean gives each occurrence the same weight, whatever its size.
type mean struct {
	recall, precision float64
	n, whole, unmoved int
}

func (m *mean) add(c Count) {
	recall, precision := share(c.Found, c.Affected), share(c.Right, c.Listed)
	*m = mean{m.recall + recall, m.precision + precision, m.n + 1, m.whole + one(min(recall, precision) >= 0.99), m.unmoved + c.Unmoved}
}

func (m mean) String() string {
	n := float64(max(m.n, 1))
	return fmt.Sprintf("%.3f\t%.3f\t%d\t%d", m.recall/n, m.precision/n, m.whole, m.unmoved)
}
