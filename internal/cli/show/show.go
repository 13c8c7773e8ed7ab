// Package show writes the public API's answers for a person at a terminal, or as JSON.
package show

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/internal/server/wire"
)

// JSON writes one answer, indented.
func JSON(w io.Writer, m proto.Message) error {
	data, err := wire.JSON.Marshal(m)
	if err != nil {
		return err
	}
	var out bytes.Buffer
	if err := json.Indent(&out, data, "", "  "); err != nil {
		return err
	}
	_, err = fmt.Fprintln(w, out.String())
	return err
}

// Line writes one item of a long list as a line of JSON, with its page's as_of and without its empty fields.
func Line(w io.Writer, asOf *timestamppb.Timestamp, item proto.Message) error {
	return lineAfter(w, fmt.Sprintf(`"as_of":%q`, When(asOf)), item)
}

// LineWithCursor is Line for an item of a stream.
func LineWithCursor(w io.Writer, asOf *timestamppb.Timestamp, cursor string, item proto.Message) error {
	return lineAfter(w, fmt.Sprintf(`"as_of":%q,"cursor":%q`, When(asOf), cursor), item)
}

func lineAfter(w io.Writer, fields string, item proto.Message) error {
	terse := wire.JSON
	terse.EmitDefaultValues = false
	data, err := wire.CompactJSON(terse, item)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "{%s,%s\n", fields, data[1:])
	return err
}

// table lines up rows. Cells never carry control characters to the terminal.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer, heading ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(heading) > 0 {
		t.row(heading...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, c := range cells {
		texts[i] = Text(fmt.Sprint(c))
	}
	fmt.Fprintln(t, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// Text quotes what would otherwise break a line or drive a terminal.
func Text(s string) string {
	if strings.ContainsFunc(s, unicode.IsControl) {
		return strconv.Quote(s)
	}
	return s
}

// named writes an address with its name from the inventory, if it has one.
func named(address, name string) string {
	if name == "" {
		return address
	}
	return address + " (" + Text(name) + ")"
}

// When writes a time in a form that the flags take back.
func When(t *timestamppb.Timestamp) string {
	if t == nil {
		return "-"
	}
	return t.AsTime().Format("2006-01-02T15:04:05.000Z")
}

// ago is measured on the cluster's clock, since this machine's may be off.
func ago(t, now *timestamppb.Timestamp) string {
	if t == nil {
		return "never"
	}
	return span(max(now.AsTime().Sub(t.AsTime()), 0)) + " ago"
}

func span(d time.Duration) string {
	switch {
	case d >= 48*time.Hour:
		return fmt.Sprintf("%d days", d/(24*time.Hour))
	case d >= 10*time.Second:
		return d.Round(time.Second).String()
	}
	return fmt.Sprintf("%.1fs", d.Seconds())
}

// Number groups digits in threes.
func Number[N ~int | ~uint32 | ~uint64](n N) string {
	s := strconv.FormatUint(uint64(n), 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

// Count writes "1 path" or "1,200 paths".
func Count[N ~int | ~uint32 | ~uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Counts writes "a 1, b 2", by name.
func Counts[K ~string, N ~int | ~uint32 | ~uint64](counts map[K]N) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, string(name)+" "+Number(counts[name]))
	}
	return strings.Join(parts, ", ")
}

func dash(s string) string { return cmp.Or(s, "-") }

func footer(w io.Writer, asOf *timestamppb.Timestamp) { fmt.Fprintf(w, "\nAs of %s.\n", When(asOf)) }
