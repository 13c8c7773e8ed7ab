package routeset

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestEachOverlaidPathThroughAHopIsPickedOnce(t *testing.T) {
	rng, table := rand.New(rand.NewPCG(5, 6)), NewTable()
	s := New(table)
	at := func(net, n int) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{240, byte(net), 0, byte(n)})) }
	for step := range 1000 {
		var hops []route.Addr
		for range 1 + rng.IntN(5) {
			hops = append(hops, at(0, rng.IntN(6)))
		}
		d := table.AddDest(at(1, rng.IntN(200)))
		if s.Put(d, route.Route{Hops: append(hops, table.Addr(d)), Stop: route.Reached}, 1, Probed); step == 300 {
			s.Refreeze()
		}
		id, _ := table.HopID(hops[0])
		var picked []Dest
		for n := range s.CountOverlaid(id) {
			picked = append(picked, s.NthOverlaid(id, n))
		}
		if other := HopID(rng.IntN(table.Hops() + 40)); s.MayCross(other) != (len(s.Tree().FindID(other))+s.CountOverlaid(other) > 0) {
			t.Fatalf("step %d is wrong about hop %d", step, other)
		}
		if slices.Sort(picked); !slices.Equal(picked, s.ThroughOverlay(hops[0])) {
			t.Fatalf("step %d picks %v, want %v", step, picked, s.ThroughOverlay(hops[0]))
		}
	}
}
