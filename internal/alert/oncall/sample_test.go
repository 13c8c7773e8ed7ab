package oncall

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

// sampled lists paths as a server does for a large event.
type sampled struct{ *scene }

func (s sampled) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	all, err := s.scene.ListPaths(ctx, req)
	some := &api.ListPathsResponse{}
	for i, p := range all.GetPaths() {
		if i%int(max(req.GetOneIn(), 1)) == 0 && (!req.GetUnreachable() || wire.Broken(p.GetNewRoute())) {
			some.Paths = append(some.Paths, p)
		}
	}
	return some, err
}

func TestAFewDarkPathsInALargeEventPage(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.watcher.Host = sampled{s}
	s.move("ams", 4000, s.way(homeWay...), s.way(detourWay...))
	for i, p := range s.paths {
		if p.Destination = fmt.Sprintf("240.0.%d.%d", i/200, i%200); i%400 == 1 {
			p.NewRoute, p.Route = s.way(brokenWay...), s.way(brokenWay...)
		}
	}
	s.run(alert.DefaultWait)
	if summary := s.expect("opened")[0].GetSummary(); !strings.Contains(summary, "10 of 4,000") {
		t.Errorf("the alert says: %s", summary)
	}
	s.skip(time.Minute)
	s.end(undone)
	dark := slices.DeleteFunc(slices.Clone(s.paths), func(p *api.Path) bool { return !wire.Broken(p.GetRoute()) })
	s.mend(slices.DeleteFunc(slices.Clone(s.paths), func(p *api.Path) bool { return wire.Broken(p.GetRoute()) }))
	s.skip(2 * alert.DefaultHold)
	s.run(2 * time.Second)
	s.expect("opened")
	s.mend(dark)
	s.run(describeEvery)
	s.expect("opened closed")
}
