package oncall

import (
	"context"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
)

// emptied is a scene whose event has lost its paths. They are still tracked, and the first is its example.
type emptied struct {
	*scene
	tracked []*api.Path
}

func (s emptied) GetEvent(ctx context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	res, err := s.scene.GetEvent(ctx, req)
	p := s.tracked[0]
	res.Example = &api.Change{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination(), Previous: p.GetOldRoute(), Route: p.GetNewRoute()}
	res.Event.Tally.ShardsLost = 1
	return res, err
}

func (emptied) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return &api.ListEventsResponse{}, nil
}

func (s emptied) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if req.GetEventId() != 0 {
		return &api.ListPathsResponse{}, nil
	}
	return &api.ListPathsResponse{Paths: s.tracked}, nil
}

func TestAnAlertWithoutWitnessesWhosePathsAreLostWaitsForTheEventsExample(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	example := s.paths[0]
	s.paths, s.watcher.Host = nil, emptied{s, s.paths}
	s.edit(func(state *alert.State) { state.Alerts[0].Witnesses = nil })
	s.run(time.Minute)
	s.end(api.EventStatus_EVENT_STATUS_SETTLED)
	fading := s.way(2)
	fading.Stop = api.Stop_STOP_GAP
	for _, example.Route = range []*api.Route{nil, example.GetOldRoute(), fading, s.way(2)} {
		s.run(10 * time.Minute)
		s.expect("opened")
	}
	s.mend([]*api.Path{example})
	s.run(describeEvery)
	if summary := s.expect("opened closed")[1].GetSummary(); strings.Contains(summary, "30 minutes") || !strings.Contains(summary, "lost") {
		t.Errorf("the closing says: %s", summary)
	}
}

func TestALongOutageIsNotOverTheMomentThatItsShardComesBackEmpty(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	s.skip(40 * time.Minute)
	s.silent = []int{0}
	s.run(10 * time.Second)
	s.paths, s.silent = nil, nil
	s.run(5 * time.Second)
	s.expect("opened")
}

func TestRemovingMostOfAnOutagesPathsClosesItsAlertOnce(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	for _, p := range s.paths[1:] {
		dest, _ := route.ParseAddr(p.GetDestination())
		s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Removals: []route.Time{s.now}})
	}
	s.run(3 * alert.DefaultHold)
	s.expect("opened closed")
}

// lostOutage has an alert fire for 30 paths, whose shard then loses its data. It returns them.
func lostOutage(t *testing.T) (*scene, []*api.Path) {
	s := newScene(t, cut)
	s.refuse("ams", 30)
	s.run(alert.DefaultWait)
	tracked := s.paths
	s.paths, s.watcher.Host = nil, emptied{s, tracked}
	s.run(time.Minute)
	s.end(api.EventStatus_EVENT_STATUS_SETTLED)
	return s, tracked
}

func TestLostPathsThatStayDarkHoldTheirAlertThoughTheExampleIsBack(t *testing.T) {
	sideBySide(t)
	s, tracked := lostOutage(t)
	s.mend(tracked[:1])
	s.run(time.Minute)
	s.expect("opened")
	s.mend(tracked[:29])
	s.run(describeEvery)
	s.expect("opened closed")
}

func TestAnExcludedPathHoldsNoAlertAfterALoss(t *testing.T) {
	sideBySide(t)
	s, tracked := lostOutage(t)
	tracked[0].Staleness = api.Staleness_STALENESS_EXCLUDED
	s.run(time.Minute)
	s.expect("opened")
	s.mend(tracked[1:])
	s.run(describeEvery)
	s.expect("opened closed")
}

func TestRenamingARuleKeepsItsWitnesses(t *testing.T) {
	sideBySide(t)
	s, tracked := lostOutage(t)
	s.mend(tracked[:1])
	renamed := cut
	renamed.Name = "renamed"
	cfg := s.watcher.config()
	cfg.Rules = []alert.Rule{renamed}
	s.watcher.setup.Store(&setup{Config: cfg})
	s.run(3 * alert.DefaultHold)
	s.expect("opened")
	s.mend(tracked)
	s.run(describeEvery + pastHold)
	s.expect("opened closed")
}

func TestAnImportDoesNotShowLostPathsToBeBack(t *testing.T) {
	sideBySide(t)
	s, tracked := lostOutage(t)
	s.mend(tracked)
	for _, p := range tracked {
		p.Imported = true
	}
	s.run(3 * alert.DefaultHold)
	s.expect("opened")
}
