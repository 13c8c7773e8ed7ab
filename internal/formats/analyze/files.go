package analyze

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"changewatch.dev/changewatch/internal/formats/traces"
	"changewatch.dev/changewatch/internal/route"
)

// Summary is the report on a set of files.
type Summary struct {
	Traces  int                   `json:"traces"`
	Skipped map[traces.Reason]int `json:"skipped"`
	Report
}

// Files analyses traceroute files as one recording. A vp that is not empty replaces the names in them.
// The error lists the broken files; the summary covers all that could be read.
func Files(ctx context.Context, paths []string, vp route.VP) (Summary, error) {
	var recording Recording
	reader := traces.Reader{VP: vp, Skipped: map[traces.Reason]int{}}
	stop := reader.ShowProgress(paths)
	var broken []error
	for _, path := range paths {
		broken = append(broken, reader.ReadFile(ctx, path, func(r route.Record) error {
			recording.Add(r)
			return nil
		}))
	}
	stop()
	if ctx.Err() != nil {
		return Summary{}, ctx.Err()
	}
	return Summary{reader.Traces, reader.Skipped, recording.Report()}, errors.Join(broken...)
}

// Print writes the summary for a person to read.
func (s Summary) Print(w io.Writer) error {
	var out bytes.Buffer
	fmt.Fprintf(&out, "Traces: %d. Paths: %d. Route changes, load balancing included: %d. Events: %d.\n", s.Traces, s.Paths, s.Changes, len(s.Events))
	for _, reason := range slices.Sorted(maps.Keys(s.Skipped)) {
		fmt.Fprintf(&out, "Skipped, %s: %d.\n", strings.ReplaceAll(string(reason), "_", " "), s.Skipped[reason])
	}
	if s.Skipped[traces.NoSource] > 0 {
		out.WriteString("To read those, say where they were measured with --vp.\n")
	}
	if len(s.Events) > 0 {
		out.WriteString("\nFIRST SEEN (UTC)\tUNDONE\tVANTAGE POINTS\tCHANGED\tUNCHANGED\tLEFT\tJOINED\n")
	}
	for _, e := range s.Events {
		undone := "-"
		if e.UndoneAt != nil {
			undone = e.UndoneAt.Format(time.DateTime)
		}
		fmt.Fprintf(&out, "%s\t%s\t%s\t%d\t%d\t%s\t%s\n",
			e.FirstSeen.Format(time.DateTime), undone, few(e.VPs), e.Changed, e.Unchanged, few(e.Left), few(e.Joined))
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	_, err := out.WriteTo(table)
	return errors.Join(err, table.Flush())
}

// few shows the first of a list. Names come from files, so control characters are escaped.
func few[S ~string](items []S) string {
	if len(items) == 0 {
		return "-"
	}
	quoted := strconv.Quote(string(items[0]))
	first := quoted[1 : len(quoted)-1]
	if len(items) == 1 {
		return first
	}
	return fmt.Sprintf("%s +%d", first, len(items)-1)
}
