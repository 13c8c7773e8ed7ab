//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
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
