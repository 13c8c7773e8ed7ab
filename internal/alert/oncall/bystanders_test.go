package oncall

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
)

var farHome, farDetour = []int{1, 3, 8, 9, 99}, []int{1, 4, 8, 9, 99}

// expectOwnAlert checks that the one alert tells of one path, and names no event.
func (s *scene) expectOwnAlert() {
	s.t.Helper()
	s.expect("opened")
	if a := s.state().Alerts[0]; !strings.HasPrefix(a.Message().GetSummary(), "Outage: 1 path unreachable") || len(a.Parts)+len(a.Claim.Events) > 0 {
		s.t.Errorf("it claims the events %v and %v, and says: %s", a.Parts, a.Claim.Events, a.Message().GetSummary())
	}
}

func TestADarkPathIsNotToldAsTheRerouteThatMovedItEarlier(t *testing.T) {
	s := newScene(t, bank)
	s.truth = map[*api.Path]*api.Route{}
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	s.then(farDetour, 10*time.Second)
	s.trace(s.paths[:1], farDetour[:4])
	s.run(time.Minute)
	s.expectOwnAlert()
}

func TestADarkPathIsNotToldAsTheRerouteThatMovesItLater(t *testing.T) {
	s := newScene(t, bank)
	dark := s.vanish(1, 2)[0]
	s.run(time.Minute)
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.paths[0].Destination, s.paths[0].OldRoute, s.paths[0].NewRoute, s.paths[0].Route = dark.Destination, dark.OldRoute, dark.NewRoute, dark.Route
	s.loose = nil
	s.run(time.Minute)
	s.expectOwnAlert()
}

func TestARerouteThatCutsNothingOffIsNoPartOfAnOutage(t *testing.T) {
	s := newScene(t, bank)
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	s.vanish(1, 2)
	s.run(time.Minute)
	s.expectOwnAlert()
	s.trace(s.paths, farDetour[:2]) // a claim on the event would swallow this
	s.run(time.Minute)
	s.expect("opened opened")
}

func TestAPathThatARerouteCutsOffIsToldAsItsEvent(t *testing.T) {
	s := newScene(t, bank)
	s.truth = map[*api.Path]*api.Route{}
	s.move("ams", 1, s.way(farHome...), s.way(1))
	s.move("ams", 100, s.way(farHome...), s.way(farDetour...))
	s.run(time.Minute)
	if summary := s.expect("opened")[0].GetSummary(); !strings.HasPrefix(summary, "Event 1: 1 of 101 paths unreachable") {
		t.Error(summary)
	}
}

func TestAHeadlineCountsEveryPathThatIsMeasuredAsCutOff(t *testing.T) {
	for phase := time.Duration(0); phase < describeEvery; phase += 2 * time.Second {
		s := newScene(t, alert.Rule{Name: "cut", MinUnreachable: 10})
		s.truth = map[*api.Path]*api.Route{}
		s.move("ams", 45, s.way(homeWay...), s.way(brokenWay...))
		s.then(brokenWay, time.Minute)
		s.then(detourWay, 2*pastHold+phase)
		s.trace(s.paths[:17], brokenDetour)
		s.run(2 * time.Second)
		s.trace(s.paths[17:], detourWay)
		s.run(2 * time.Second)
		s.trace(s.paths[17:], brokenDetour)
		s.run(time.Minute)
		notices := s.state().Waiting("pager")
		n := notices[len(notices)-1]
		if n.GetKind() != api.NoticeKind_NOTICE_KIND_OPENED || !strings.HasPrefix(n.GetSummary(), "Event 1: 45 paths unreachable") || strings.Contains(n.GetSummary(), "got through") {
			t.Error(phase, n.GetKind(), n.GetSummary())
		}
	}
}
