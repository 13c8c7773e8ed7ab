package routeset

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAnOverlayKeepsNoNodesForRoutesThatPathsHaveLeft(t *testing.T) {
	const paths, length = 50, 6
	table, rng, want := NewTable(), rand.New(rand.NewPCG(1, 1)), map[Dest]route.Route{}
	s := New(table)
	for at := range route.Time(20_000) {
		d, r := table.AddDest(route.Addr{1, byte(rng.IntN(paths))}), route.Route{}
		for ttl := range length {
			r.Hops = append(r.Hops, route.Addr{2, byte(ttl), byte(rng.IntN(2 << ttl))})
		}
		s.Put(d, r, at+1, Probed)
		want[d] = r
	}
	if n := len(s.overlay.nodes); n > 2*paths*length+unusedKept {
		t.Errorf("%d paths hold %d nodes", paths, n)
	}
	crossing := map[route.Addr]int{}
	for d, r := range want {
		if got, _ := s.Route(d, nil); !got.Equal(r) {
			t.Errorf("path %d has %v, want %v", d, got, r)
		}
		for _, hop := range r.Hops {
			crossing[hop]++
		}
	}
	for hop, n := range crossing {
		if s.Count(hop) != n || len(s.ThroughOverlay(hop)) != n {
			t.Errorf("%v counts %d paths and lists %d, want %d", hop, s.Count(hop), len(s.ThroughOverlay(hop)), n)
		}
	}
}
