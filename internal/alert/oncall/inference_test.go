package oncall

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestAStepOfUnderASixteenthOfARuleCompletesItsSum(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, alert.Rule{Name: "large", MinUnreachable: 176})
	s.move("ams", 160, s.paths[0].GetOldRoute(), s.paths[0].GetNewRoute())
	s.run(time.Minute)
	s.expect("opened")
}

func TestPathsThatAreOnlyInferredPageOnceTracesBearThemOut(t *testing.T) {
	sideBySide(t)
	for want, c := range map[string]struct {
		measured int
		truth    []int
	}{"": {4, homeWay}, "opened": {0, brokenWay}} {
		s := newScene(t, fifteen)
		s.refuse("ams", c.measured)
		home, guess := s.way(homeWay...), s.way(brokenWay...)
		guess.Predicted = true
		s.move("ams", 40, home, guess)
		truth := map[*api.Path]*api.Route{}
		for _, p := range s.paths[c.measured:] {
			p.Route, p.State, truth[p] = home, api.PathState_PATH_STATE_INFERRED_CHANGED, s.way(c.truth...)
		}
		s.run(20 * time.Second)
		s.expect("")
		s.truth = truth
		s.run(2 * time.Second)
		if notices := s.expect(want); want != "" && !strings.Contains(notices[0].GetSummary(), "4 measured, 36 more inferred") {
			t.Errorf("it says: %s", notices[0].GetSummary())
		}
		s.run(time.Minute)
		s.expect(want)
	}
}

func TestASecondFaultInTheHoldPagesThoughItsPathsWereNeverSeenBack(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.undoUnseen(10)
	s.run(5 * time.Second)
	for _, p := range s.paths[:10] { // which the undone event still seems to have
		p.Route = s.way(2, 3)
	}
	s.run(5 * time.Second)
	s.sequel(s.paths[:10])
	for _, p := range s.paths {
		p.NewRoute = p.GetRoute()
	}
	s.run(2 * alert.DefaultWait)
	s.expect("opened opened")
}

func TestExcludingThePathsOfAnOpenEventEndsTheirOutage(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(time.Minute)
	s.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}}})
	s.run(pastHold)
	s.expect("opened closed")
}
