package cutoff_test

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
)

// traces reads routes such as "123R", whose hops are digits and whose last letter says how they stop. A small letter is an import's.
func traces(text string) (all []cutoff.Trace) {
	stops := map[string]route.Stop{"R": route.Reached, "G": route.Gap, "D": route.Dark, "U": route.Unreachable, "L": route.Loop}
	for i, word := range strings.Fields(text) {
		stop := word[len(word)-1:]
		t := cutoff.Trace{At: route.Time(i + 1)}
		t.Stop, t.Imported = stops[strings.ToUpper(stop)], stop != strings.ToUpper(stop)
		for _, digit := range word[:len(word)-1] {
			hop, _ := route.ParseAddr("192.0.2." + string(digit))
			t.Hops = append(t.Hops, hop)
		}
		all = append(all, t)
	}
	return all
}

func TestSpells(t *testing.T) {
	for text, want := range map[string]string{
		"1239R 12D 12D 1239R": "2-4 at 2|3",
		"1239R 12D 1U 149R":   "2-4 refused at 1|*",
		"1239R 123D":          "2-0 at 3|3",
		"1239R 13232L":        "2-0 refused at 2|3",
		"19R 1D 19R 1D":       "2-3 at 1|1; 4-0 at 1|1",
		"123G 123G 143G":      "",
		"123G 12D":            "2-0 at 2|3, faint",
		"123G 1234U":          "2-0 refused at 4|3, faint",
		"123G 1D 123G":        "2-3 at 1|2",
		"123U 123U 143U":      "",
		"123U 1U 123U":        "2-3 refused at 1|*",
		"1239R 123D 145G":     "2-0 at 5|2",
		"123G 1D 145G":        "2-3 at 1|2",
		"12D 12D":             "1-0 at 2|2, faint",
		"1239R 12u 12U":       "3-0 refused at 2|1",
		"1239R 12D 1239r":     "2-0 at 2|3",
		"123U 1D 145U":        "2-3 at 1|2",
		"1239R 12D 1u":        "2-0 at 2|3",
	} {
		var got []string
		for _, s := range cutoff.Spells(traces(text)) {
			line := fmt.Sprintf("%d-%d %sat %v|%v%s", s.From, s.To, map[bool]string{true: "refused "}[s.Refused], s.After, s.Beside, map[bool]string{true: ", faint"}[s.Faint])
			got = append(got, strings.ReplaceAll(line, "192.0.2.", ""))
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}
