package oncall

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// drop has a router take ten paths' packets without a word, in an event of their own. An open event stays beside it.
func (s *scene) drop(router, next int) {
	if s.event != nil {
		s.earlier, s.earlierPaths, s.event, s.paths = s.event, s.paths, nil, nil
	}
	dark := s.way(1, router)
	dark.Stop = api.Stop_STOP_DARK
	s.move("ams", 10, s.way(1, router, next, 99), dark)
	for i, p := range s.paths {
		p.Destination = fmt.Sprintf("240.0.%d.%d", s.earlier.GetId(), i)
	}
	s.event.Id += s.earlier.GetId()
}

// twoEvents is a scene that lists its earlier event too.
type twoEvents struct {
	*scene
	// passing is how many further paths cross each hop.
	passing int
}

func (s twoEvents) CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return &api.CountPathsResponse{Paths: uint32(len(s.paths) + len(s.earlierPaths) + s.passing)}, nil
}

func (s twoEvents) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	res, err := s.scene.ListEvents(ctx, req)
	if s.earlier != nil {
		first, _ := s.GetEvent(ctx, &api.GetEventRequest{Id: s.earlier.GetId(), Filter: req.GetFilter()})
		res.Events = append(res.Events, first.GetEvent())
	}
	return res, err
}

func (s twoEvents) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := s.scene.ListPaths(ctx, req)
	if req.GetEventId() == 0 {
		res.Paths = append(res.Paths, s.earlierPaths...)
	}
	return res, err
}

func secondHole(t *testing.T, router int, rules ...alert.Rule) *scene {
	s := newScene(t, rules...)
	s.watcher.Host = twoEvents{scene: s}
	s.drop(2, 3)
	s.run(time.Minute)
	s.drop(router, 4)
	s.run(2 * alert.DefaultWait)
	return s
}

func TestAnOutageThatSpreadsAtOneRouterPagesOnceAndEndsWithItsLastPart(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, cut)
	if summary := s.expect("opened updated")[1].GetSummary(); !strings.Contains(summary, "20 measured. Also part of this outage: event 2") {
		t.Errorf("the update says: %s", summary)
	}
	s.mend(s.earlierPaths)
	s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
	s.run(2 * alert.DefaultHold)
	if summary := s.state().Alerts[0].Message().GetSummary(); !strings.Contains(summary, "has left 10 paths unreachable") {
		t.Errorf("once the first is mended, the alert says: %s", summary)
	}
	s.mend(s.paths)
	s.end(undone)
	s.run(2 * alert.DefaultHold)
	s.expect("opened updated closed")
	if listed := s.state().List(s.now).GetAlerts(); len(listed) != 1 {
		t.Errorf("%d alerts are listed", len(listed))
	}
}

func TestAHoleAtAnotherRouterPagesByItself(t *testing.T) {
	sideBySide(t)
	secondHole(t, 5, cut).expect("opened opened")
}

func TestAnOutageThatSpreadsPagesForAFurtherRule(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, cut, alert.Rule{Name: "large", MinUnreachable: 25})
	s.expect("opened updated")
	s.move("fra", 20, s.paths[0].GetOldRoute(), s.paths[0].GetNewRoute())
	s.run(2 * describeEvery)
	s.expect("opened updated opened")
}

func TestAHoleBeforeAnEarlierOnePagesThoughItTakesThatOnesPathsToo(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.watcher.Host = twoEvents{scene: s}
	s.drop(2, 3)
	s.run(time.Minute)
	s.drop(2, 4)
	for _, p := range slices.Concat(s.earlierPaths, s.paths) {
		p.NewRoute.Hops = p.GetNewRoute().GetHops()[:1]
	}
	s.run(2 * alert.DefaultWait)
	s.expect("opened opened")
}

func TestBehindARouterThatStillPassesPathsOnlyTheSameLinksOutageIsOne(t *testing.T) {
	sideBySide(t)
	for next, want := range map[int]string{3: "opened updated", 4: "opened opened"} {
		s := newScene(t, cut)
		s.watcher.Host = twoEvents{s, 10}
		s.drop(2, 3)
		s.run(time.Minute)
		s.drop(2, next)
		s.run(2 * alert.DefaultWait)
		s.expect(want)
	}
}

func TestACustomerWhoIsCutOffAgainPagesWhileTheRestOfTheOutageGoesOn(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut, alert.Rule{Name: "own", VantagePoint: "ams", MinUnreachable: 5})
	s.watcher.Host = twoEvents{scene: s}
	s.drop(2, 3)
	s.run(time.Minute)
	s.drop(2, 4)
	for _, p := range s.paths {
		p.VantagePoint = "fra"
	}
	s.run(time.Minute)
	s.mend(s.earlierPaths)
	s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
	s.run(2 * alert.DefaultHold)
	s.expect("opened updated updated")
	ended := s.state().Alerts[0].Postings["own"].Ended
	s.earlier = &api.Event{Id: 1, Round: 2, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.now), OpenedAt: wire.Stamp(s.now)}
	s.failAgain(s.earlierPaths)
	s.run(2 * alert.DefaultWait)
	s.expect("opened updated updated closed opened")
	if own := s.state().Alerts[0].Postings["own"]; ended == 0 || own.Ended != 0 {
		t.Errorf("its own rule had ended at %v, and is now %+v", ended, own)
	}
	s.mend(s.earlierPaths)
	s.earlier.Status, s.earlier.ClosedAt = undone, wire.Stamp(s.now)
	s.run(10 * time.Minute)
	s.expect("opened updated updated closed opened updated")
	s.mend(s.paths)
	s.end(undone)
	s.run(10 * time.Minute) // the hold has grown with the lull
	s.expect("opened updated updated closed opened updated closed")
}

// failAgain has paths traced on their new routes a moment later.
func (s *scene) failAgain(paths []*api.Path) {
	for _, p := range paths {
		p.Route = proto.CloneOf(p.GetNewRoute())
		p.Route.MeasuredAt = wire.Stamp(s.now)
	}
}

// failsAgainWhileHeld has an outage come again long after its repair, which had left a few paths dark.
func failsAgainWhileHeld(t *testing.T) *scene {
	s := newScene(t, cut)
	cfg := s.watcher.setup.Load()
	cfg.Receivers = append(cfg.Receivers, alert.Receiver{Name: "manager", Alertmanager: "x"})
	s.refuse("ams", 100)
	s.run(time.Minute)
	s.mend(s.paths[10:])
	for _, p := range s.paths[:10] {
		p.Route = s.way(2)
	}
	s.end(undone)
	s.run(4 * alert.DefaultHold)
	s.event = &api.Event{Id: 1, Round: 2, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.now), OpenedAt: wire.Stamp(s.now)}
	s.failAgain(s.paths)
	s.run(2 * alert.DefaultWait)
	return s
}

func TestAnOutageThatComesAgainWhileAFewPathsHoldItsAlertPages(t *testing.T) {
	sideBySide(t)
	s := failsAgainWhileHeld(t)
	s.run(5 * time.Minute)
	s.expect("opened closed opened")
	manager := &notify.Receiver{Receiver: alert.Receiver{Name: "manager"}}
	if posted := manager.Alerts(alert.Config{}, s.state(), s.now); len(posted) != 2 || posted[0].EndsAt.IsZero() || !posted[1].EndsAt.IsZero() {
		t.Errorf("Alertmanager is given %v", posted)
	}
	s.mend(s.paths)
	s.end(undone)
	s.run(30 * time.Minute)
	s.expect("opened closed opened closed")
}

func TestThePathsThatHoldAnAlertDoNotPageAgainAsItsNextRound(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 100)
	s.run(time.Minute)
	s.mend(s.paths[10:])
	for _, p := range s.paths[:10] {
		p.Route = proto.CloneOf(p.GetRoute())
		p.Route.MeasuredAt = wire.Stamp(s.now)
	}
	s.end(undone)
	s.run(2 * alert.DefaultHold)
	first := &api.Round{Number: 1, BeganAt: s.event.GetBeganAt(), ClosedAt: s.event.GetClosedAt()}
	s.event = &api.Event{Id: 1, Round: 2, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.now), OpenedAt: wire.Stamp(s.now), Rounds: []*api.Round{first}}
	s.paths = s.paths[:10]
	s.run(time.Minute)
	s.expect("opened")
}

func TestOneCustomersDarkPathsHoldNoOthersRule(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut, alert.Rule{Name: "own", VantagePoint: "fra", MinUnreachable: 5})
	s.refuse("ams", 10)
	s.refuse("fra", 100)
	s.run(time.Minute)
	s.mend(s.paths[10:])
	s.end(undone)
	s.run(2 * alert.DefaultHold)
	if details := s.expect("opened updated")[1].GetAlert().GetDetails(); !strings.Contains(details, "still unreachable for: own\n") {
		t.Errorf("it says: %s", details)
	}
}

func TestAPartThatComesToItsRouterByAnotherPortDoesNotPage(t *testing.T) {
	sideBySide(t)
	s := secondHole(t, 2, cut)
	for _, p := range s.paths {
		dest, _ := route.ParseAddr(p.GetDestination())
		aside := host.HopsOf(s.way(7, 8))
		aside.Stop = route.Dark
		s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: []route.Stay{
			{Route: host.HopsOf(p.GetNewRoute()), Times: []route.Time{s.now - 1}}, {Route: aside, Times: []route.Time{s.now}},
		}})
	}
	s.run(time.Minute)
	s.expect("opened updated")
}
