package oncall

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

const shortHold = 10 * time.Second

// threeEvents is a scene that lists its first event too.
type threeEvents struct{ twoEvents }

func (s threeEvents) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	res, err := s.twoEvents.ListEvents(ctx, req)
	if s.first != nil {
		first, _ := s.GetEvent(ctx, &api.GetEventRequest{Id: s.first.GetId(), Filter: req.GetFilter()})
		res.Events = append(res.Events, first.GetEvent())
	}
	res.Events = slices.DeleteFunc(res.Events, func(e *api.Event) bool {
		return e.GetClosedAt() != nil && wire.Time(e.GetClosedAt()) < wire.Time(req.GetSince())
	})
	return res, err
}

func (s threeEvents) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := s.twoEvents.ListPaths(ctx, req)
	if req.GetEventId() == 0 {
		res.Paths = append(res.Paths, s.firstPaths...)
	}
	return res, err
}

func sceneOfSteps(t *testing.T, rules ...alert.Rule) *scene {
	s := newScene(t, rules...)
	s.watcher.Host = threeEvents{twoEvents{s, 30}}
	s.watcher.setup.Load().Hold = new(shortHold)
	return s
}

// step has router 2 drop ten more paths.
func (s *scene) step() {
	s.first, s.firstPaths = s.earlier, s.earlierPaths
	s.drop(2, 3+int(s.event.GetId()))
}

// undo ends an event, and has its paths traced. So many of them stay as they were.
func (s *scene) undo(id uint64, dark int) {
	e, paths := s.byID(id)
	e.Status, e.ClosedAt = undone, wire.Stamp(s.now)
	s.mend(paths[dark:])
	for _, p := range paths[:dark] {
		p.Route = proto.CloneOf(p.GetRoute())
		p.Route.MeasuredAt = wire.Stamp(s.now)
	}
}

func TestWhatAnUndoneStepLeavesDarkHoldsItsSum(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]uint64{{1}, {2}, {1, 2}} {
		s := sceneOfSteps(t, fifteen)
		for range 2 {
			s.step()
			s.run(20 * time.Second)
		}
		for _, id := range ids {
			s.undo(id, 8)
		}
		s.run(90 * time.Second)
		s.expect("opened")
		_, paths := s.byID(ids[0])
		s.mend(paths)
		s.run(3 * shortHold)
		if list := s.state().List(s.now).GetAlerts(); len(list) != 1 || list[0].GetClosedAt() == nil {
			t.Errorf("once step %d is mended, the alerts are %v", ids[0], list)
		}
	}
}

func TestASumOutlivesTheStepWhoseAlertCarriesIt(t *testing.T) {
	t.Parallel()
	s := sceneOfSteps(t, fifteen, alert.Rule{Name: "each", MinUnreachable: 5, Receivers: []string{"other"}})
	for range 3 {
		s.step()
		s.run(20 * time.Second)
	}
	s.undo(s.expect("opened")[0].GetAlert().GetId(), 0)
	s.run(90 * time.Second)
	for _, n := range s.state().Waiting("pager")[1:] {
		if n.GetKind() != api.NoticeKind_NOTICE_KIND_UPDATED {
			t.Fatalf("with 20 paths dark, the pager is told: %s", n.GetSummary())
		}
	}
	m := s.state().Message(s.state().Alerts[0])
	if !strings.Contains(m.GetSummary(), "has left 20 paths unreachable") || !strings.Contains(m.GetDetails(), "still unreachable for: each") {
		t.Errorf("the alert says: %s\n%s", m.GetSummary(), m.GetDetails())
	}
	s.undo(2, 0)
	s.undo(3, 0)
	s.run(shortHold - time.Second)
	s.expect("opened")
	s.run(3 * shortHold)
	s.expect("opened closed")
}

func TestAnOutageThatIsRefusedOrLoopsInStepsPages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ends  [2][]int
		stop  api.Stop
		apart time.Duration
		told  string
	}{
		"refused":        {[2][]int{{1, 2}, {1, 2}}, api.Stop_STOP_UNREACHABLE, 0, "opened"},
		"looping":        {[2][]int{{1, 2, 1, 2}, {1, 2, 1, 2, 1}}, api.Stop_STOP_LOOP, 0, "opened"},
		"by two routers": {[2][]int{{1, 2}, {1}}, api.Stop_STOP_UNREACHABLE, 0, ""},
		"an hour apart":  {[2][]int{{1, 2}, {1, 2}}, api.Stop_STOP_UNREACHABLE, time.Hour, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := sceneOfSteps(t, fifteen)
			for _, hops := range c.ends {
				s.skip(c.apart)
				s.step()
				s.paths[0].NewRoute.Hops, s.paths[0].NewRoute.Stop = s.way(hops...).GetHops(), c.stop // they share it
				s.run(20 * time.Second)
			}
			s.skip(time.Hour)
			s.run(3 * shortHold)
			s.expect(c.told)
		})
	}
}
