package score

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestProgressGoesByEachVantagePointsOwnPaths(t *testing.T) {
	result, s := playIn(t, cheats{}, true)
	o, paths, slowest := s.occurrences[0], 0, 0.0
	for _, p := range s.progressOf(o) {
		// The player reports all at once, and from then on verifies half a budget at each poll.
		vp := vpNamed(s, p.VantagePoint)
		least, most := (p.Paths*99/100-1)/(result.Budget/2), (size(o.Affected[vp])-1)/(result.Budget/2)
		after := func(polls int) float64 { return (delay + time.Duration(polls)*PollEvery).Seconds() }
		if *p.Met != after(0) || *p.Detect != after(0) || *p.Finding != after(0) || *p.Undo != after(0) || *p.Verifying < after(least) || *p.Verifying > after(most) {
			t.Errorf("%s with %d paths: met %v, detect %v, found %v, verified %v, undo %v", p.VantagePoint, p.Paths, *p.Met, *p.Detect, *p.Finding, *p.Verifying, *p.Undo)
		}
		onPaths := 0
		for _, second := range p.Seconds {
			onPaths += second.OnPaths
		}
		if onPaths != size(o.Affected[vp]) || p.Seconds[0].Paths != p.Paths || p.Seconds[0].Found != 0 || p.Seconds[len(p.Seconds)-1].Verified != p.Paths {
			t.Errorf("%s has %d affected paths, and its seconds are %v", p.VantagePoint, size(o.Affected[vp]), p.Seconds)
		}
		paths, slowest = paths+p.Paths, max(slowest, *p.Verifying)
	}
	if paths != result.Events[0].Scored {
		t.Errorf("the vantage points have %d paths, and the event %d", paths, result.Events[0].Scored)
	}
	var text strings.Builder
	if s.explainProgress(&text, o); !regexp.MustCompile(fmt.Sprintf(`verified 99%% +\S+ +\S+ +%.1f +0 of`, slowest)).MatchString(text.String()) {
		t.Errorf("the last took %v s:\n%s", slowest, &text)
	}
}

func TestAVantagePointThatMissesPathsNeverFinishes(t *testing.T) {
	_, s := playIn(t, cheats{hide: 30}, true)
	var text strings.Builder
	s.explainProgress(&text, s.occurrences[0])
	if n := len(s.progressOf(s.occurrences[0])); !regexp.MustCompile(fmt.Sprintf(`found 99%% +- +- +- +%d of %d`, n, n)).MatchString(text.String()) {
		t.Error(&text)
	}
}

func vpNamed(s *Scorer, name string) (vp int) {
	for string(s.net.VPs[vp].Name) != name {
		vp++
	}
	return vp
}
