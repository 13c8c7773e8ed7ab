package cause_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

func TestAHopThatLosesSomePathsJustAfterALinkOfItsASFailsIsPartOfThat(t *testing.T) {
	place := func(hop string, after time.Duration, paths int, first belief.Count) cause.Cause {
		s := cause.NewSite(cause.Cell{Hop: route.AddrOf(netip.MustParseAddr(hop))}, route.Time(0).Add(time.Hour+after))
		s.Paths, s.Moved, s.First = paths, paths*int(first.Moved)/first.Total(), first
		p := cause.NewPlace(s)
		for range 4 {
			p.Add(&cause.Change{}, func(route.Addr) route.ASN { return 64500 })
		}
		return cause.Cause{p}
	}
	pace, link := cause.Pace(100*time.Second), place("240.0.0.1", 0, 12000, belief.Count{Moved: 30})
	for after, want := range map[time.Duration]bool{6 * time.Second: true, 15 * time.Second: false} {
		if got := pace.Together(link, place("240.0.0.2", after, 1500, belief.Count{Moved: 10, Stayed: 2})); got != want {
			t.Errorf("after %s, together is %v", after, got)
		}
	}
}
