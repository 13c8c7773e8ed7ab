package score

import (
	"fmt"
	"io"
	"reflect"
	"strings"
	"text/tabwriter"
)

// WriteTable writes the result for a person to read. A dash is a miss.
func (r *Result) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(t, "%s, seed %d, strategy %s, %d probes a second\n\n", r.Scenario, r.Seed, r.Strategy, r.Budget)
	if len(r.Events) > 0 {
		fmt.Fprintln(t, "\t\t\tseconds\t\t\t\t\t\t\tat 120 s\t\t\t\t\t\t\t\t\t\t\t\t\t")
		fmt.Fprintln(t, "event\taffected\tbusiest\tdetect\treach95\treach\tverified\tfloor\troutes\tundo\t"+
			"recall\tprecision\tfound\tswallowed\tverified\troutes\tsets\tmissing (estimate)\tclaimed\tlargest\tduplicates\tlocated\tprobes/path\tunmoved peak")
		for _, e := range r.Events {
			fmt.Fprintf(t, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%.1f\t%s\t%s\t%.4f\t%s\t%.4f\t%.4f\t%.4f\t%.4f\t%.4f\t%d (%s)\t%.3f\t%s\t%d\t%s\t%.2f\t%.3f\n",
				e.Label(), e.Affected, e.BusiestVantagePoint, seconds(e.Detect), seconds(e.Reach95), seconds(e.Reach),
				seconds(e.Verified), e.Floor, seconds(e.Routes), seconds(e.Undo), e.Recall120, orDash("%.4f", e.Precision120),
				e.Found120, e.Swallowed120, e.Verified120, e.Routes120, e.RouteSets120, e.Missing120, orDash("%d", e.MissingEstimate120),
				e.Claimed120, orDash("%.3f", e.Largest120), e.Duplicates, e.place(), e.ProbesPerPath, e.UnmovedPeak)
		}
		fmt.Fprintln(t)
	}
	writeDegradations(t, r.Degradations)
	writeFields(t, "", reflect.ValueOf(*r))
	return t.Flush()
}

// writeFields lists the numbers that v holds under their JSON names, so that the two forms cannot drift apart.
func writeFields(w io.Writer, prefix string, v reflect.Value) {
	for field, value := range v.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch value = reflect.Indirect(value); {
		case name == "budget":
		case field.Anonymous:
			writeFields(w, prefix, value)
		case value.Kind() == reflect.Struct:
			writeFields(w, name+" ", value)
		case value.CanInt():
			fmt.Fprintf(w, "%s%s\t%d\n", prefix, name, value.Int())
		case value.CanFloat():
			fmt.Fprintf(w, "%s%s\t%.4g\n", prefix, name, value.Float())
		}
	}
}

// Label is the event's id, and the number of a repeat.
func (e EventScore) Label() string {
	if e.Repeat == 0 {
		return e.ID
	}
	return fmt.Sprintf("%s/%d", e.ID, e.Repeat+1)
}

func (e EventScore) place() string {
	switch {
	case !e.Located:
		return "no"
	case e.BothEnds != nil && !*e.BothEnds:
		return "one end"
	}
	return "yes"
}

func seconds(s *float64) string { return orDash("%.1f", s) }

func orDash[T any](format string, v *T) string {
	if v == nil {
		return "-"
	}
	return fmt.Sprintf(format, *v)
}
