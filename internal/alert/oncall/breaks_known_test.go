//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestARerouteIsSparedAnOutageElsewhereOfMostOfItsPaths(t *testing.T) {
	s := newScene(t)
	s.move("ams", 30, s.way(2, 6, 66, 70, 99), s.way(2, 7, 66, 70, 99))
	s.event.Cause = causeOf("LINK r2 p6")
	s.run(time.Minute)
	for _, p := range s.paths[:20] {
		dest, _ := route.ParseAddr(p.GetDestination())
		dark := route.Route{Hops: host.HopsOf(s.way(2, 7, 66)).Hops, Stop: route.Dark}
		s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: []route.Stay{{Route: dark, Times: []route.Time{s.now}}}})
	}
	s.run(time.Minute)
	d, err := s.watcher.DescribeEvent(t.Context(), &api.DescribeEventRequest{Id: 1})
	if got := d.GetAll().GetUnreachable(); err != nil || got != 0 {
		t.Errorf("it has %d unreachable (%v)", got, err)
	}
}

func TestAWindowOnACustomersPortExcusesNoBlackHoleAtOneSitesGateway(t *testing.T) {
	s := story{}.stage(t)
	way := wayTo(0, 0, 0)
	if err := s.plan(&api.Window{Hops: way[3:4], AllowUnreachable: true}); err != nil {
		t.Fatal(err)
	}
	s.truth = map[*api.Path]*api.Route{}
	for i := range pathsEach {
		way := wayTo(0, i, 0)
		home := &api.Route{Hops: way, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(s.now)}
		s.move("ams", 1, home, &api.Route{Hops: way[:1], Stop: api.Stop_STOP_DARK, MeasuredAt: wire.Stamp(s.now.Add(time.Second))})
		s.paths[i].Destination = way[len(way)-1]
		s.loose = append(s.loose, &api.Path{VantagePoint: "fra", Destination: way[len(way)-1], OldRoute: home, Route: home})
	}
	s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{{Address: way[0], RouterOnly: true}}}
	s.run(2 * time.Minute)
	s.expect("opened")
}

func TestARouterThatDropsAFewPathsFromTwoLinksPagesOnce(t *testing.T) {
	s := newScene(t, cut)
	ports := []*api.Interface{{Address: "192.0.2.3", Router: "core", Name: "west"}, {Address: "192.0.2.7", Router: "core", Name: "east"}}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	s.vanish(5, 2)
	s.vanish(5, 6)
	s.run(time.Minute)
	s.expect("opened")
}
