package oncall

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestOtherPathsReturnSaysNothingOfThoseOnlyPredictedToBeCutOff(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("fra", 6)
	s.refuse("ams", 30)
	for _, p := range s.paths[:6] {
		p.NewRoute.Predicted, p.Route, p.Current = true, p.GetOldRoute(), new(false)
	}
	s.run(alert.DefaultWait)
	s.mend(s.paths[6:])
	s.end(undone)
	s.run(2 * alert.DefaultHold)
	s.expect("opened")
	s.mend(s.paths)
	s.run(describeEvery)
	s.expect("opened closed")
}

func TestATraceThatFallsSilentAtTheBreakShowsNoReturn(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	fade := func(hops ...int) {
		for _, p := range s.paths {
			p.Route = s.way(hops...)
			p.Route.Stop = api.Stop_STOP_GAP
		}
	}
	s.run(alert.DefaultWait)
	s.end(undone)
	s.run(time.Second)
	fade(2)
	s.run(2 * alert.DefaultHold)
	if s.expect("opened"); s.state().Alerts[0].Description.Is.GetRecovery().GetBack() != 0 {
		t.Errorf("the alert says:\n%s", s.state().Alerts[0].Message().GetDetails())
	}
	fade(2, 3)
	s.run(describeEvery)
	s.expect("opened")
	fade(2, 7) // its destination used to answer
	s.run(describeEvery)
	s.expect("opened")
	s.mend(s.paths)
	s.sitOutHold()
	s.run(describeEvery)
	s.expect("opened closed")
}

func TestTimeInWhichNothingIsProbedIsNoPartOfTheHold(t *testing.T) {
	sideBySide(t)
	for name, outage := range map[string]func(*scene){
		"no quorum": func(s *scene) { s.now = s.now.Add(alert.DefaultHold) },
		"a restart": func(s *scene) { s.now, s.watcher = s.now.Add(alert.DefaultHold), &watcher{Desk: s.watcher.Desk} },
		"a silent shard": func(s *scene) {
			s.silent = []int{0}
			s.run(alert.DefaultHold)
			s.silent = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, cut)
			s.refuse("ams", 10)
			s.run(alert.DefaultWait)
			s.mend(s.paths)
			s.end(undone)
			s.run(10 * time.Second)
			outage(s)
			s.run(alert.DefaultHold - time.Second)
			s.expect("opened")
			s.run(2 * time.Second)
			s.expect("opened closed")
		})
	}
}

func TestARuleThatASilentShardHidIsToldAfterAnothersAlertHasClosed(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut, alert.Rule{Name: "own", VantagePoint: "fra", MinUnreachable: 5})
	s.refuse("ams", 10)
	s.refuse("fra", 10)
	s.silent = []int{1}
	s.run(alert.DefaultWait)
	s.mend(s.paths)
	s.end(undone)
	s.run(2 * alert.DefaultHold)
	s.expect("opened closed")
	s.silent = nil
	s.run(2 * alert.DefaultHold)
	if rules := s.expect("opened closed opened closed")[3].GetAlert().GetRules(); !slices.Equal(rules, []string{"own"}) {
		t.Errorf("the second alert is for %v", rules)
	}
	if first := s.state().Alerts[0].Message(); !strings.Contains(first.GetSummary(), "20 paths") || strings.Contains(first.GetDetails(), "Not counted") {
		t.Errorf("the first alert still says %s\n%s", first.GetSummary(), first.GetDetails())
	}
}

// sequel leaves the scene's event in the past, and opens another with some of its paths.
func (s *scene) sequel(paths []*api.Path) {
	s.earlier, s.earlierPaths, s.paths = s.event, s.paths, nil
	s.event = &api.Event{Id: 2, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.now), OpenedAt: wire.Stamp(s.now)}
	for _, p := range paths {
		s.paths = append(s.paths, proto.CloneOf(p))
	}
}

func TestPathsThatARepairLeftCutOffPageOnce(t *testing.T) {
	sideBySide(t)
	for name, c := range map[string]struct {
		then func(*scene)
		want string
	}{
		"they stay cut off": {func(*scene) {}, "opened"},
		"they heal": {func(s *scene) {
			s.run(2 * alert.DefaultHold)
			s.mend(slices.Concat(s.paths, s.earlierPaths))
			s.run(2 * describeEvery)
			s.end(undone)
		}, "opened closed"},
		"they were back between": {func(s *scene) {
			for _, p := range s.paths {
				p.OldRoute.MeasuredAt, p.NewRoute, p.Route, s.backBetween = s.earlier.GetClosedAt(), s.way(2), s.way(2), true
			}
		}, "opened opened"},
		"a router further on cuts them off": {func(s *scene) {
			for _, p := range s.paths {
				p.NewRoute, p.Route = s.way(2, 3), s.way(2, 3)
			}
		}, "opened opened"},
		"a router on another way cuts them off": {func(s *scene) {
			for _, p := range s.paths {
				p.NewRoute, p.Route = s.way(7), s.way(7)
			}
		}, "opened opened"},
		"others join them": {func(s *scene) {
			s.run(time.Minute)
			s.refuse("fra", 5)
		}, "opened opened"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, cut)
			s.refuse("ams", 40)
			s.run(alert.DefaultWait)
			s.mend(s.paths[10:])
			s.end(undone)
			s.run(25 * time.Second)
			s.sequel(s.paths[:10])
			c.then(s)
			s.run(2 * alert.DefaultHold)
			s.expect(c.want)
		})
	}
}
