//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestALargeOutageThatIsWhollyMendedClosesSoonAfterItsHold(t *testing.T) {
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
	s.expect("opened closed")
}
