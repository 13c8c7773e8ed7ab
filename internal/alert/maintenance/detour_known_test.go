//go:build knownissues

package maintenance

import "testing"

// The work moves three paths, which are too few for an event, and they stay away.
func TestAWindowCountsTheFewPathsThatItLeavesOnADetour(t *testing.T) {
	s := newStory(t, 20)
	for i, p := range s.paths {
		if p.now = s.way(usualWay); i < 3 {
			p.now = s.way(detourWay)
		}
	}
	if got := s.end(); got.GetPaths() == 0 && got.GetDoubt() == "" {
		t.Errorf("3 paths were traced on a detour round the work, and the count has none: {%v}", got)
	}
}
