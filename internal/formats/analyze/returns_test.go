package analyze

import "testing"

func TestAReturnIsNoEventAndHidesNone(t *testing.T) {
	story := func(away, back, after string) func(int, int) string {
		return func(_, round int) string {
			switch {
			case round < 4:
				return "ABCDEF."
			case round < 8:
				return away
			case round == 8:
				return back
			}
			return after
		}
	}
	byRound := func(ways string) func(int, int) string {
		return func(_, round int) string { return map[byte]string{'A': "ABCDEF.", 'B': "AXCDEF."}[ways[round]] }
	}
	for name, c := range map[string]struct {
		route func(int, int) string
		want  string
	}{
		"another hop is lost as they return": {story("AXCDEF.", "ABCDYF.", "ABCDYF."), "B>X 20/0 4h0m0s-8h0m17s, E>Y 20/0 8h0m0s"},
		"the old hop is silent at first":     {story("AXYCDEF.", "A*CDEF.", "ABCDEF."), "B>XY 20/0 4h0m0s-9h0m17s"},
		"the detour fails too":               {story("AXCDEF.", "AYCDEF.", "AYCDEF."), "B>X 20/0 4h0m0s, X>Y 20/0 8h0m0s"},
		"the detour is cut before they return": {func(p, round int) string {
			if round >= 12 {
				return "ABCDEF."
			}
			return story("AXCDEF.", "A!", "A!")(p, round)
		}, "B>X 20/0 4h0m0s-12h0m17s, CDEFX> 20/0 8h0m0s-12h0m17s"},
		"the detour has a second zone": {story("AXCDYEF.", "ABCDEF.", "ABCDEF."), "B>X 20/0 4h0m0s-8h0m17s"},
		"half the old way is back":     {story("AXYDEF.", "AZCDEF.", "AZCDEF."), "BC>XY 20/0 4h0m0s, XY>CZ 20/0 8h0m0s"},
		"back for one round":           {byRound("AAAABBBBABBBAA"), "B>X 20/0 4h0m0s-12h0m17s"},
		"back for one round only":      {byRound("AAAABBBBABBBBB"), "B>X 20/0 4h0m0s"},
		"some are not measured again": {func(p, round int) string {
			if p < 3 && round >= 6 {
				return ""
			}
			return story("AXCDEF.", "ABCDEF.", "ABCDEF.")(p, round)
		}, "B>X 20/0 4h0m0s"},
	} {
		if got := describe(reportOf(campaign{paths: 20, rounds: 14, route: c.route}.records()).Events); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
