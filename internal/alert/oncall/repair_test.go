package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
)

func TestALargeOutageThatIsWhollyMendedSaysHowFarItsChecksHaveCome(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	home := s.way(homeWay...)
	s.run(time.Second)
	s.move("ams", 250, home, s.way(brokenWay...))
	traced, inferred := s.paths[:200], s.paths[200:]
	for _, p := range inferred { // their checks have yet to come
		p.Route, p.Current, p.Staleness = home, new(false), api.Staleness_STALENESS_SUSPECTED
		p.NewRoute = &api.Route{Hops: p.GetNewRoute().GetHops(), Stop: p.GetNewRoute().GetStop(), Predicted: true}
	}
	s.trace(traced, brokenWay)
	s.run(time.Minute)
	s.end(api.EventStatus_EVENT_STATUS_UNDONE)
	s.run(time.Second)
	s.trace(traced, homeWay)
	s.run(pastHold)
	if summary := s.expect("opened updated")[1].GetSummary(); !strings.Contains(summary, "recovering: 200 of 250 paths checked, all back") {
		t.Errorf("the update says: %s", summary)
	}
	s.trace(inferred, homeWay)
	s.run(describeEvery)
	s.expect("opened updated closed")
}

func TestAnOutageClosesOnRandomChecksOnlyIfTheyLeaveTooFewPathsForItsRule(t *testing.T) {
	sideBySide(t)
	for mostAway, want := range map[float64]string{0.001: "opened closed", 0.5: "opened updated"} {
		s := newScene(t, cut)
		home := s.way(homeWay...)
		s.run(time.Second)
		s.move("ams", 250, home, s.way(brokenWay...))
		traced, inferred := s.paths[:200], s.paths[200:]
		for _, p := range inferred {
			p.Route, p.Current, p.Staleness = home, new(false), api.Staleness_STALENESS_SUSPECTED
			p.NewRoute = &api.Route{Hops: p.GetNewRoute().GetHops(), Stop: p.GetNewRoute().GetStop(), Predicted: true}
		}
		s.trace(traced, brokenWay)
		s.run(time.Minute)
		s.end(api.EventStatus_EVENT_STATUS_UNDONE)
		s.run(time.Second)
		s.trace(traced, homeWay)
		for _, p := range inferred {
			p.PresumedBack = &api.Presumption{MostAway: mostAway}
		}
		s.run(pastHold)
		s.expect(want)
	}
}

// sitOutHold checks that nobody is told anything for the hold.
func (s *scene) sitOutHold() {
	s.t.Helper()
	before := len(s.state().Waiting("pager"))
	if s.run(alert.DefaultHold); len(s.state().Waiting("pager")) != before {
		s.t.Fatalf("within the hold the webhook is told %q", s.state().Waiting("pager")[before].GetSummary())
	}
}

func TestAnOutageThatOutlivesItsEventHasAHoldOfItsOwn(t *testing.T) {
	sideBySide(t)
	for _, status := range []api.EventStatus{undone, settled} {
		s := newScene(t, cut)
		s.refuse("ams", 100)
		s.run(time.Minute)
		s.end(status)
		s.run(time.Second)
		left := s.paths[:10]
		s.mend(s.paths[10:])
		s.truth = map[*api.Path]*api.Route{}
		s.run(pastHold)
		s.mend(left)
		s.sitOutHold()
		s.run(2 * describeEvery)
		s.expect("opened closed")
	}
}
