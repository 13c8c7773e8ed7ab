package search

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestPositionsTellWhatRoutesDoOfAZone(t *testing.T) {
	rng, table := rand.New(rand.NewPCG(3, 4)), routeset.NewTable()
	set := routeset.New(table)
	for n := range 2000 {
		var letters []byte
		for _, i := range rng.Perm(7)[:1+rng.IntN(6)] {
			letters = append(letters, "abcdef*"[i])
		}
		d := table.AddDest(route.AddrOf(netip.AddrFrom4([4]byte{241, 0, byte(n >> 8), byte(n)})))
		set.Put(d, route.Route{Hops: append(hops(string(letters)), table.Addr(d)), Stop: route.Reached}, 1, routeset.Probed)
	}
	set.Refreeze()
	z, tree := &zone{hops: hops("bce"), ground: crossesZone}, set.Tree()
	spans, drawn := new(sorter).spansOf(tree, z.numbered(table)), map[routeset.Pos]int{}
	for stratum := range strataOf(slices.Clone(spans)) {
		for n := range stratum.paths() {
			pos, ttl := stratum.nth(n)
			drawn[pos] += ttl
		}
	}
	for pos := range routeset.Pos(tree.Paths()) {
		crossed, ttl := z.aim(tree.Route(pos, nil))
		if s := spanAt(spans, pos); s.crossed() != crossed || s.ttl != ttl || drawn[pos] != ttl {
			t.Fatalf("%v crosses %d hops up to %d, but lies in %+v and is drawn for %d", tree.Route(pos, nil).Hops, crossed, ttl, s, drawn[pos])
		}
	}
}
