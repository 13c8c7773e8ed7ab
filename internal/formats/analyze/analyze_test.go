package analyze

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

var start = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// campaign traces each of its paths once a round.
type campaign struct {
	paths, rounds int
	// period is an hour, and each path is traced a second after the last, unless these say otherwise.
	period, stagger time.Duration
	// manyVPs gives every path a vantage point of its own.
	manyVPs bool
	// route gives a letter for each hop: capitals are public addresses, small letters private ones,
	// * is silence, ! a refusal and . the destination. An empty route is a missing trace.
	route func(path, round int) string
}

func hopOf(letter byte) route.Addr {
	if letter >= 'a' {
		return route.AddrOf(netip.AddrFrom4([4]byte{10, 0, 0, letter}))
	}
	return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, letter}))
}

func (c campaign) records() (records []route.Record) {
	if c.period == 0 {
		c.period, c.stagger = time.Hour, time.Second
	}
	for round := range c.rounds {
		for p := range c.paths {
			r := route.Record{VP: "vp", Dest: route.AddrOf(netip.AddrFrom4([4]byte{198, 18, byte(p >> 8), byte(p)}))}
			if c.manyVPs {
				r.VP = route.VP(fmt.Sprint("vp", p))
			}
			r.Trace.At = route.TimeOf(start.Add(time.Duration(round)*c.period + time.Duration(p)*c.stagger))
			for _, letter := range []byte(c.route(p, round)) {
				hop := hopOf(letter)
				switch letter {
				case '*':
					hop = route.Silent
				case '!':
					r.Trace.Route.Stop = route.Unreachable
					continue
				case '.':
					hop, r.Trace.Route.Stop = r.Dest, route.Reached
				}
				r.Trace.Route.Hops = append(r.Trace.Route.Hops, hop)
			}
			if r.Trace.Route.Hops != nil {
				records = append(records, r)
			}
		}
	}
	return records
}

func reportOf(records []route.Record) Report {
	var r Recording
	for _, rec := range records {
		r.Add(rec)
	}
	return r.Report()
}

// describe writes each event as "left>joined changed/unchanged first[-undone]".
func describe(events []Event) string {
	letters := func(hops []string) (s string) {
		for _, h := range hops {
			s += string(netip.MustParseAddr(h).As4()[3])
		}
		return s
	}
	var out []string
	for _, e := range events {
		text := fmt.Sprintf("%s>%s %d/%d %v", letters(e.Left), letters(e.Joined), e.Changed, e.Unchanged, e.FirstSeen.Sub(start))
		if e.UndoneAt != nil {
			text += fmt.Sprint("-", e.UndoneAt.Sub(start))
		}
		out = append(out, text)
	}
	return strings.Join(out, ", ")
}

// moves takes the first n paths from one route to another for some rounds.
func moves(n, from, until int, before, during string) func(int, int) string {
	return func(p, round int) string {
		if p < n && round >= from && round < until {
			return during
		}
		return before
	}
}

func TestEvents(t *testing.T) {
	const never = 99
	flows, eightWays := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		campaign
		want string
	}{
		"most paths move":    {campaign{route: moves(7, 5, never, "ABCD.", "AXYD.")}, "BC>XY 7/3 5h0m0s"},
		"undone":             {campaign{route: moves(10, 4, 8, "ABC.", "AXC.")}, "B>X 10/0 4h0m0s-8h0m8s"},
		"too few":            {campaign{paths: 4, route: moves(4, 5, never, "ABC.", "AXC.")}, ""},
		"under half":         {campaign{paths: 20, route: moves(9, 5, never, "ABC.", "AXC.")}, ""},
		"never steady":       {campaign{route: moves(10, 2, never, "ABC.", "AXC.")}, ""},
		"silence":            {campaign{route: moves(10, 5, never, "ABC.", "A*C.")}, ""},
		"cut short":          {campaign{route: moves(10, 5, never, "ABC.", "A")}, ""},
		"missing round":      {campaign{route: moves(10, 5, 6, "ABC.", "")}, ""},
		"silence in a zone":  {campaign{route: moves(10, 5, never, "ABCD.", "A*YD.")}, "C>Y 10/0 5h0m0s"},
		"detour cut short":   {campaign{route: moves(10, 5, never, "ABCD.", "AX")}, "B>X 10/0 5h0m0s"},
		"shortcut":           {campaign{route: moves(10, 5, never, "ABC.", "AC.")}, "B> 10/0 5h0m0s"},
		"one path at each":   {campaign{manyVPs: true, route: moves(10, 5, never, "aBC.", "aXC.")}, "B>X 10/0 5h0m0s"},
		"private at each":    {campaign{manyVPs: true, route: moves(10, 5, never, "AbC.", "AxC.")}, ""},
		"spread over a day":  {campaign{period: 24 * time.Hour, stagger: 2 * time.Hour, route: moves(10, 5, never, "ABC.", "AXC.")}, "B>X 10/0 120h0m0s"},
		"a round per minute": {campaign{period: time.Minute, stagger: time.Second, route: moves(10, 4, 8, "ABC.", "AXC.")}, "B>X 10/0 4m0s-8m8s"},
		"balancing": {campaign{paths: 40, rounds: 200, route: func(int, int) string {
			return []string{"ABD.", "ACD."}[flows.IntN(2)]
		}}, ""},
		"gaps at the start": {campaign{paths: 15, route: func(p, round int) string {
			if p >= 6 && round == 1 {
				return ""
			}
			return moves(15, 3, never, "ABC.", "AXC.")(p, round)
		}}, "B>X 15/0 3h0m0s"},
		"balancing eight ways": {campaign{paths: 2000, rounds: 50, route: func(int, int) string {
			return "A" + string(rune('B'+eightWays.IntN(8))) + "Z."
		}}, ""},
		"a stray loss the round before": {campaign{route: func(p, round int) string {
			return moves(10, 5-p/9, never, "ABC.", "AXC.")(p, round)
		}}, "B>X 9/0 5h0m0s"},
		"two at once": {campaign{route: func(p, round int) string {
			return moves(10, 5, never, []string{"AB.", "AC."}[p/5], []string{"AX.", "AY."}[p/5])(p, round)
		}}, "B>X 5/0 5h0m0s, C>Y 5/0 5h0m5s"},
		"twice": {campaign{rounds: 14, route: func(p, round int) string {
			return moves(10, 4, 7, "ABC.", "AXC.")(p, round%7)
		}}, "B>X 10/0 4h0m0s-7h0m8s, B>X 10/0 11h0m0s"},
	} {
		t.Run(name, func(t *testing.T) {
			c.paths, c.rounds = cmp.Or(c.paths, 10), cmp.Or(c.rounds, 12)
			records := c.records()
			report := reportOf(records)
			if got := describe(report.Events); got != c.want || report.Paths != c.paths {
				t.Errorf("%d paths and %q, want %d and %q", report.Paths, got, c.paths, c.want)
			}
			records = slices.Concat(records, records)
			rand.New(rand.NewPCG(3, 4)).Shuffle(len(records), reflect.Swapper(records))
			if again := reportOf(records); !reflect.DeepEqual(again, report) {
				t.Errorf("doubled and shuffled: %+v, want %+v", again, report)
			}
		})
	}
}

func TestChangesCountTracesThatDiffer(t *testing.T) {
	routes := []string{"ABC.", "A*C.", "A", "AXC.", "A*C.", "ABC."}
	c := campaign{paths: 1, rounds: len(routes), route: func(_, round int) string { return routes[round] }}
	if got := reportOf(c.records()).Changes; got != 2 {
		t.Errorf("%d changes, want 2", got)
	}
}

// BenchmarkBalanced is the worst case: a million traces, half of which change.
func BenchmarkBalanced(b *testing.B) {
	flows := rand.New(rand.NewPCG(1, 2))
	records := campaign{paths: 1000, rounds: 1000, route: func(int, int) string { return []string{"ABD.", "ACD."}[flows.IntN(2)] }}.records()
	for b.Loop() {
		reportOf(records)
	}
}

// BenchmarkLongHistory has an event every five rounds, and its time for each trace should not grow with the rounds.
func BenchmarkLongHistory(b *testing.B) {
	for name, route := range map[string]func(path, round int) string{
		"flapping": func(_, round int) string { return []string{"ABD.", "ACD."}[round/5%2] },
		"for good": func(_, round int) string { return []string{"AB.", "AC."}[round/5%2] },
	} {
		for _, rounds := range []int{2000, 20000} {
			records := campaign{paths: 20, rounds: rounds, route: route}.records()
			for i := 0; i < len(records) && name == "for good"; i++ {
				round := i / 20 / 5
				records[i].Trace.Route.Hops[1][13], records[i].Trace.Route.Hops[1][14] = byte(round>>8), byte(round)
			}
			b.Run(fmt.Sprint(name, "/", rounds), func(b *testing.B) {
				for b.Loop() {
					reportOf(records)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(records)), "ns/trace")
			})
		}
	}
}
