package locate_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/plan/locate"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
)

const dawn route.Time = 1_000_000

// way reads numbered hops, whose tens are their AS. A last word may say how the route breaks off.
func way(text string) route.Route {
	r := route.Route{Stop: route.Reached}
	for word := range strings.FieldsSeq(text) {
		if n, err := strconv.Atoi(word); err == nil {
			r.Hops = append(r.Hops, routetest.Numbered(byte(n)))
		} else if word == "*" {
			r.Hops = append(r.Hops, route.Silent)
		} else {
			r.Stop = map[string]route.Stop{"dark": route.Dark, "refused": route.Unreachable, "loop": route.Loop}[word]
		}
	}
	return r
}

// evidence is that of a minute and a half, from lines of "old > new", or of one route that 100 paths have kept.
func evidence(lines ...string) locate.Evidence {
	e := locate.Evidence{Hops: map[route.Addr]locate.Hop{}, Began: dawn, ASOf: routetest.ASOf}
	for _, line := range lines {
		from, to, moved := strings.Cut(line, ">")
		old, next := way(from), way(from)
		if moved {
			next = way(to)
			e.Moves = append(e.Moves, locate.Move{Dest: old.At(len(old.Hops)), At: dawn, Old: old, New: next, Zone: route.Diff(old, next)[0], Paths: 100})
		}
		for _, hop := range old.Hops {
			e.Hops[hop] = e.Hops[hop].Plus(locate.Hop{Paths: 100})
		}
		for _, hop := range next.Hops {
			e.Hops[hop] = e.Hops[hop].Plus(locate.Hop{Heard: dawn.Add(90 * time.Second)})
		}
	}
	delete(e.Hops, route.Silent)
	return e
}

func spell(f locate.Finding) string {
	text := f.Cause.Kind.String()
	if !f.Cause.Sure {
		text = "perhaps " + text
	}
	for _, end := range f.Cause.Ends {
		text += fmt.Sprint(" ", 10*int(routetest.ASOf(end))+int(end[15]))
	}
	for _, as := range f.Cause.ASes {
		text += fmt.Sprint(" AS", as)
	}
	return text
}

var failedLink = []string{"20 21 22 23 24 25 91 > 20 21 26 27 28 24 25 91", "20 21 22 23 24 25 92 > 20 21 26 27 28 24 25 92", "20 21 22 29 93", "20 21 26 27 28 94"}

func TestEachKindOfHappeningIsNamedOrLeftOpen(t *testing.T) {
	for name, c := range map[string]struct {
		want  string
		lines []string
	}{
		"a link past one that others still cross": {"link 22 23", failedLink},
		"a chain of links with the same paths":    {"perhaps", []string{failedLink[0], failedLink[1], failedLink[3]}},
		"the only link out of a router": {"perhaps link 22 24", []string{
			"20 21 22 24 31 91 > 20 21 25 26 31 91", "20 21 22 24 31 92 > 20 21 25 26 31 92", "29 28 23 24 31 91 > 29 28 27 26 31 91",
		}},
		"a first router that has lost its routes": {"perhaps link 20 0", []string{
			"20 21 22 31 32 91 > dark", "20 21 22 31 32 92 > 20 refused", "20 21 22 41", "29 28 22 31 32 91", "29 28 22 31 32 92", "27 28 22 31 32 92",
		}},
		"a peering whose spare had never been used": {"perhaps border 22 31 AS2 AS3", []string{
			"20 21 22 31 32 91 > 20 21 22 41 42 91", "20 21 22 31 32 92 > 20 21 22 41 42 92",
		}},
		"a router with several links": {"router 22", []string{
			"20 21 22 24 28 91 > 20 21 26 27 29 28 91", "20 21 22 25 92 > 20 21 26 27 92", "10 11 23 24 28 91 > 10 11 12 26 27 29 28 91", "10 11 12 26 27 29 93",
		}},
		"a router that drops packets":               {"router 22", []string{"20 21 22 23 24 91 > 20 21 22 dark", "20 21 22 25 26 81 > 20 21 22 dark", "20 21 22 23 24 92", "20 21 22 25 26 82"}},
		"a null route, there or at the next router": {"perhaps router 22", []string{"20 21 22 31 32 91 > 20 21 22 dark", "20 21 22 31 32 92 > 20 21 22 dark", "20 21 22 31 32 93"}},
		"a drop towards one router alone":           {"perhaps router 22", []string{"20 21 22 31 32 91 > 20 21 22 dark", "20 21 22 31 33 81 > 20 21 22 dark", "20 21 22 41 71"}},
		"a loop":                                    {"perhaps link 22 ", []string{"20 21 22 31 32 91 > 20 21 22 23 22 23 loop", "20 21 22 31 32 81 > 20 21 22 23 22 23 loop", "20 21 22 31 32 93"}},
		"some of an origin's prefixes":              {"perhaps origin", []string{"20 21 22 31 32 91 > 20 21 22 41 42 91", "20 21 22 31 32 92 > 20 21 22 41 42 92", "20 21 22 31 32 93"}},
		"a link that may end a tunnel":              {"perhaps link 0 32", []string{"20 21 31 32 41 91 > 20 21 31 33 41 91", "20 21 31 32 41 81 > 20 21 31 33 41 81", "20 21 31 33 51"}},
		"a drop before a silent router":             {"perhaps", []string{"20 21 22 * 24 91 > 20 21 22 dark", "20 21 22 * 26 81 > 20 21 22 dark", "20 21 22 * 24 92"}},
		"a router that never answers":               {"perhaps", []string{"20 21 * 23 24 91 > 20 21 26 27 28 24 91", "20 21 * 25 29 92 > 20 21 26 27 22 29 92"}},
		"a new link that shortens routes":           {"link 21 28", []string{"20 21 22 23 24 91 > 20 21 28 24 91", "20 21 25 26 24 92 > 20 21 28 24 92", "20 21 22 23 93", "20 21 25 26 94"}},
		"all the links between two ASes": {"border AS2 AS3", []string{
			"20 21 22 31 32 91 > 20 21 41 42 43 33 32 91", "20 23 24 34 35 92 > 20 23 41 42 43 36 35 92", "20 21 22 81", "20 23 24 82", "20 21 41 42 43 33 36 93",
		}},
	} {
		if found, _ := locate.Locate(evidence(c.lines...), locate.Finding{}); !strings.HasPrefix(spell(found), c.want) {
			t.Errorf("%s: got %q, want %q", name, spell(found), c.want)
		}
	}
}

func TestARouterThatRationsItsRefusalsIsNotLost(t *testing.T) {
	lines := append(slices.Repeat([]string{"20 21 22 41 42 91"}, 50), "20 21 22 31 > 20 21 22 refused")
	for dest := range 8 {
		lines = append(lines, fmt.Sprint("20 21 22 ", 32+dest, " > 20 21 dark"))
	}
	found, _ := locate.Locate(evidence(lines...), locate.Finding{})
	if ends := found.Cause.Ends; len(ends) == 0 || ends[0] != routetest.Numbered(22) {
		t.Errorf("got %q", spell(found))
	}
}

// These are the routes of the incident site-unrouted. The first router refuses them, but seldom says so.
// Some traces end after hops that they only carry, since the customer's paths still cross those.
// The first guess is made before anything is known of the hops, and a guess tends to stay.
func TestABreakIsNotPlacedFurtherOnWhereOthersStillCross(t *testing.T) {
	for _, third := range []string{"dark", "20 21 22 dark"} {
		lines := []string{"20 21 22 31 32 90 > 20 refused", "20 21 22 41", "29 28 22 31 32"}
		for i, now := range slices.Repeat([]string{"dark", "dark", third}, 3) {
			lines = append(lines, fmt.Sprint("20 21 22 31 32 ", 91+i, " > ", now))
		}
		e := evidence(lines...)
		unasked := e
		unasked.Hops = nil
		first, _ := locate.Locate(unasked, locate.Finding{})
		for _, was := range []locate.Finding{{}, first} {
			if found, _ := locate.Locate(e, was); !slices.Contains(found.Cause.Ends, routetest.Numbered(20)) {
				t.Errorf("the paths break at router 20, and %q became %q", spell(was), spell(found))
			}
		}
	}
}

func TestTheOtherDirectionOfALinkIsASuspect(t *testing.T) {
	e := evidence(append([]string{"10 11 12 13 81 > 10 11 14 15 13 81"}, failedLink...)...)
	e.Emptied = []route.Addr{routetest.Numbered(23), routetest.Numbered(12)}
	if found, _ := locate.Locate(e, locate.Finding{}); found.Suspects[0] != e.Emptied[0] || !slices.Contains(found.Suspects, e.Emptied[1]) {
		t.Errorf("the suspects are %v", found.Suspects)
	}
}

func TestNothingIsSureUntilItsHopsHaveBeenAskedAbout(t *testing.T) {
	e := evidence(failedLink...)
	known := e.Hops
	e.Hops = map[route.Addr]locate.Hop{}
	first, ask := locate.Locate(e, locate.Finding{})
	for _, hop := range ask {
		e.Hops[hop] = known[hop]
	}
	second, _ := locate.Locate(e, first)
	e.Hops = nil // as for a new leader
	if third, _ := locate.Locate(e, second); first.Cause.Sure || spell(second) != "link 22 23" || spell(third) != spell(second) {
		t.Errorf("got %q, %q and %q", spell(first), spell(second), spell(third))
	}
}

func TestNothingIsSureInItsFirstSeconds(t *testing.T) {
	e := evidence("20 21 22 23 24 91 > 20 21 22 dark", "20 21 22 25 26 81 > 20 21 22 dark", "20 21 22 23 24 92", "20 21 22 25 26 82")
	for age, sure := range map[time.Duration]bool{12 * time.Second: false, 20 * time.Second: true} {
		e.Began = dawn.Add(90*time.Second - age)
		if found, _ := locate.Locate(e, locate.Finding{}); found.Cause.Sure != sure {
			t.Errorf("after %v it is %q", age, spell(found))
		}
	}
}

func TestALinkKeepsItsNameWhicheverPortPathsComeInBy(t *testing.T) {
	was, _ := locate.Locate(evidence(failedLink...), locate.Finding{})
	others := slices.Repeat([]string{"10 11 12 23 24 25 91 > 10 11 12 26 27 28 24 25 91"}, 9)
	if found, _ := locate.Locate(evidence(append(others, failedLink...)...), was); spell(found) != "link 22 23" {
		t.Errorf("%q became %q", spell(was), spell(found))
	}
}

func TestAnyMovesGiveAWellFormedCauseThatSettles(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		e := locate.Evidence{Hops: map[route.Addr]locate.Hop{}, Began: dawn, ASOf: func(a route.Addr) route.ASN { return route.ASN(a[15] / 4) }}
		for i := range rapid.IntRange(0, 6).Draw(t, "moves") {
			dest := routetest.Numbered(byte(200 + 5*i))
			old, next := routetest.Draw(t, dest), routetest.Draw(t, dest)
			for _, z := range route.Diff(old, next) {
				e.Moves = append(e.Moves, locate.Move{Dest: dest, At: dawn, Old: old, New: next, Zone: z, Paths: 1})
			}
			for _, hop := range slices.Concat(old.Hops, next.Hops) {
				e.Hops[hop] = locate.Hop{Paths: i, Heard: dawn.Add(time.Duration(rapid.IntRange(-1, 1).Draw(t, "heard")) * time.Minute)}
			}
		}
		var was, found locate.Finding
		for range 5 {
			was = found
			found, _ = locate.Locate(e, was)
		}
		if c := found.Cause; !c.Equal(was.Cause) || len(found.Suspects) > 5 || len(c.Ends) > 2 || len(c.Ends) > 0 && !slices.ContainsFunc(c.Ends, route.Addr.Answers) {
			t.Fatalf("%q became %q, with suspects %v", spell(was), spell(found), found.Suspects)
		}
	})
}

func BenchmarkLocate(b *testing.B) {
	e := evidence(slices.Repeat(failedLink, 192)...)
	for b.Loop() {
		locate.Locate(e, locate.Finding{})
	}
}

func TestALinkThatANewOneMayHaveEmptiedIsOnlyGuessed(t *testing.T) {
	if found, _ := locate.Locate(evidence(failedLink[:3]...), locate.Finding{}); spell(found) != "perhaps link 22 23" {
		t.Errorf("got %q", spell(found))
	}
}

func TestACauseIsOnlyGuessedWhileARivalGivesTheSameReplies(t *testing.T) {
	for name, lines := range map[string][]string{
		"the router that nearly all paths to a border crossed may be dead": append(
			slices.Repeat([]string{"20 21 22 31 32 91 > 20 21 41 42 43 33 32 91", "20 21 22 34 35 92 > 20 21 41 42 43 36 35 92"}, 2),
			"20 23 24 37 35 95 > 20 23 41 42 43 36 35 95", "20 21 41 42 43 33 36 93",
		),
		"the paths that took a new link have left a silent hop": {
			"20 21 22 * 24 91 > 20 21 28 24 91", "20 21 25 26 24 92 > 20 21 28 24 92", "20 21 22 * 93", "20 21 25 26 94",
		},
		"all that lay behind a border is cut off": {
			"20 21 22 * 91 > 20 refused", "27 23 24 * 92 > 27 refused", "28 25 26 * 93 > 28 refused",
			"20 21 22 61", "27 23 24 62", "28 25 26 63",
		},
		"the shorter way was in use before": {
			"20 21 22 23 24 91 > 20 21 28 24 91", "20 21 25 26 24 92 > 20 21 28 24 92", "20 21 22 23 93", "20 21 25 26 94", "20 21 28 95",
		},
	} {
		if found, _ := locate.Locate(evidence(lines...), locate.Finding{}); found.Cause.Sure {
			t.Errorf("%s, and the cause is %q", name, spell(found))
		}
	}
}

func TestARouterThatBarsPacketsIsTheirPlace(t *testing.T) {
	e := evidence("20 21 22 31 32 33 > 20 21 refused", "20 21 22 31 32 34 > 20 21 refused", "20 21 22 41 42", "20 21 23 51 52")
	for i := range e.Moves {
		e.Moves[i].New.Code = 13
	}
	if found, _ := locate.Locate(e, locate.Finding{}); !strings.HasSuffix(spell(found), "router 21") {
		t.Errorf("it is %s", spell(found))
	}
}
