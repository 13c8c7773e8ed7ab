package pool

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

func TestCutIsPlacedAtTheFirstLostHopUnlessALaterOneExplainsFarMore(t *testing.T) {
	first, later := route.AddrOf(netip.MustParseAddr("192.0.2.1")), route.AddrOf(netip.MustParseAddr("192.0.2.2"))
	for _, stop := range []route.Stop{route.Dark, route.Unreachable} {
		for _, origin := range []atlas.Origin{0, 1} {
			for paths, want := range map[int]route.Addr{184: first, 500: later} {
				all := belief.Count{Moved: plain}
				c := rollCall{
					Call:    &Call{Cells: []cause.Cell{{Hop: first, Origin: origin}, {Hop: later, Origin: origin}}},
					answers: []Answer{{Rolls: []Roll{{Paths: 163, Count: all}, {Paths: paths, Count: all}}}},
					shared:  2,
				}
				c.Change.New.Stop = stop
				if got, _ := c.best(); got.Hop != want {
					t.Errorf("%s, origin %d, %d paths at the later hop: the site is %s, want %s", stop, origin, paths, got.Hop, want)
				}
			}
		}
	}
}
