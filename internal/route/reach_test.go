package route

import (
	"net/netip"
	"testing"
)

func TestReachIsJudgedByTheUsualEnd(t *testing.T) {
	way := func(stop Stop, hops ...byte) Route {
		r := Route{Stop: stop}
		for _, hop := range hops {
			r.Hops = append(r.Hops, AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, hop})))
		}
		return r
	}
	whole, firewalled, silent := way(Reached, 1, 2, 3, 4, 9), way(Unreachable, 1, 2, 3, 4, 5), way(Gap, 1, 2, 3)
	for _, c := range []struct {
		usual, now Route
		want       Reach
	}{
		{whole, way(Reached, 1, 7, 9), AsFar},
		{whole, way(Dark, 1, 2), Short},
		{whole, way(Gap, 1, 7), Untold},
		{silent, way(Unreachable, 1, 2, 3, 3), Short},
		{silent, way(Gap, 1, 7, 8), AsFar},
		{silent, way(Gap, 1, 2), Untold},
		{firewalled, way(Dark, 1, 2), Short},
		{firewalled, way(Dark), Short},
		{firewalled, way(Unreachable, 1), Short},
		{firewalled, way(Unreachable, 1, 7), Short},
		{firewalled, way(Dark, 1, 7, 8, 6), Short},
		{firewalled, way(Loop, 1, 2, 3, 4, 5, 4, 5), Short},
		{firewalled, way(Dark, 1, 2, 3, 4), Short},
		{firewalled, way(Dark, 1, 7, 3, 4), Untold},
		{firewalled, way(Unreachable, 1, 2, 7, 8, 6), Untold},
		{firewalled, way(Unreachable, 1, 7, 4, 5), AsFar},
		{way(Dark, 1, 2, 3), way(Dark, 1, 7, 3), AsFar},
		{way(Dark, 1, 2, 3), way(Dark, 1), Short},
	} {
		if got := ReachOf(c.usual, c.now); got != c.want {
			t.Errorf("from %v to %v: got %d, want %d", c.usual, c.now, got, c.want)
		}
	}
}
