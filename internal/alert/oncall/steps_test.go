package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

var fifteen = alert.Rule{Name: "large", MinUnreachable: 15}

func TestAnOutageThatSpreadsInStepsTooSmallForARulePages(t *testing.T) {
	sideBySide(t)
	summary := secondHole(t, 2, fifteen).expect("opened")[0].GetSummary()
	if !strings.Contains(summary, "Event 1: 10 paths unreachable") || !strings.Contains(summary, "20 measured. Also part of this outage: event 2") {
		t.Errorf("it says: %s", summary)
	}
}

func TestSmallOutagesAtTwoRoutersAreNotSummed(t *testing.T) {
	sideBySide(t)
	secondHole(t, 5, fifteen).expect("")
}

func TestStepsHoldTheirAlertForAsLongAsTheirSumMatches(t *testing.T) {
	sideBySide(t)
	for name, mend := range map[string]func(*scene){
		"the first": func(s *scene) {
			s.mend(s.earlierPaths)
			s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
		},
		"the second": func(s *scene) {
			s.mend(s.paths)
			s.end(undone)
		},
	} {
		for _, lasting := range []time.Duration{0, 40 * time.Minute} {
			s := secondHole(t, 2, fifteen)
			s.skip(lasting)
			s.run(pastHold)
			s.expect("opened")
			mend(s)
			s.run(2 * alert.DefaultHold)
			if list := s.state().List(s.now).GetAlerts(); len(list) != 1 || list[0].GetClosedAt() == nil {
				t.Errorf("%s is mended after %v, and the alerts are %v", name, lasting, list)
			}
		}
	}
}

func TestAStepThatAWindowAllowsIsNotSummed(t *testing.T) {
	sideBySide(t)
	s := newScene(t, fifteen)
	s.watcher.Host = twoEvents{scene: s}
	s.drop(2, 3)
	s.run(time.Minute)
	if err := s.plan(&api.Window{VantagePoints: []string{"ams"}, AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.drop(2, 4)
	s.run(time.Minute)
	s.expect("")
}

func TestStepsThatHaveAlertsOfTheirOwnPageOnceForTheirSum(t *testing.T) {
	sideBySide(t)
	s := newScene(t, fifteen, alert.Rule{Name: "each", MinUnreachable: 5, Receivers: []string{"other"}})
	s.watcher.Host = twoEvents{s, 10}
	for next := range 2 {
		s.drop(2, 3+next)
		s.run(time.Minute)
	}
	s.expect("opened")
}

func TestAnOutageThatShrinksIsSummedWithTheStepBesideIt(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, fifteen)
	s.move("fra", 10, s.paths[0].GetOldRoute(), s.paths[0].GetNewRoute())
	s.run(time.Minute)
	for i, p := range s.paths {
		dest, _ := route.ParseAddr(p.GetDestination())
		stays := []route.Stay{{Route: host.HopsOf(p.GetNewRoute()), Times: []route.Time{s.now.Add(-time.Minute), s.now}}}
		if i >= 10 {
			stays = []route.Stay{{Route: stays[0].Route, Times: stays[0].Times[:1]}, {Route: host.HopsOf(p.GetOldRoute()), Times: []route.Time{s.now.Add(-20 * time.Second)}}}
		}
		s.trails = append(s.trails, route.Trail{VP: route.VP(p.GetVantagePoint()), Dest: dest, Stays: stays})
	}
	s.run(2 * alert.DefaultHold)
	if list := s.state().List(s.now).GetAlerts(); len(list) != 1 || list[0].GetClosedAt() != nil {
		t.Errorf("with 20 paths dark, the alerts are %v", list)
	}
}

func TestAnOutageThatIsRefusedInStepsTooSmallForARulePages(t *testing.T) {
	sideBySide(t)
	s := newScene(t, fifteen)
	s.watcher.Host = twoEvents{scene: s}
	for range 2 {
		s.drop(2, 3)
		s.paths[0].NewRoute.Stop = api.Stop_STOP_UNREACHABLE // they share it
		s.run(time.Minute)
	}
	s.expect("opened")
}
