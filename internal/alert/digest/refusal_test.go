package digest

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
)

func TestSilenceIsARepairOnlyOfAPathThatHasBeenTracedAsRefused(t *testing.T) {
	gap, refused := routetest.Ending("A B", route.Gap), routetest.Ending("A B C", route.Unreachable)
	for want, routes := range map[lot][]route.Route{unknown: {gap}, home: {refused, gap}} {
		m, trail := move{usual: gap, new: route.Trace{Route: refused}, known: true}, route.Trail{}
		for i, r := range routes {
			trail.Stays = append(trail.Stays, route.Stay{Route: r, Times: []route.Time{second(i)}})
		}
		if m.witness(trail); m.lastSeen().lot != want {
			t.Errorf("after %v its lot is %d, want %d", routes, m.lastSeen().lot, want)
		}
	}
}
