package watch_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func addr(kind byte, n int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240, kind, byte(n >> 8), byte(n)}))
}

// plant gives one path in 101 a link of their own, and the others another.
func plant(paths int) (*routeset.Table, *routeset.Set) {
	table := routeset.NewTable()
	set := routeset.New(table)
	for n := range paths {
		r := route.Route{Hops: []route.Addr{addr(1, 0), addr(2, min(n%101, 1)), addr(3, n)}, Stop: route.Reached}
		set.Put(table.AddDest(addr(3, n)), r, 1, routeset.Probed)
	}
	set.Refreeze()
	return table, set
}

func TestALinkIsWatchedByAboutTheRootOfItsPaths(t *testing.T) {
	table, set := plant(60_600)
	a := atlas.Draw(table, []*routeset.Set{set}, func(route.Addr) route.ASN { return 0 }, func() {})
	picks, counts := new(watch.Dealer).Links(set.Tree(), a, 1, 10_000, false, rand.New(rand.NewPCG(1, 1)), func() {}), map[route.Addr]int{}
	for _, pick := range picks {
		r, _ := set.Route(pick.Dest, nil)
		counts[r.At(int(pick.TTLs[0]))]++
	}
	if small, large := counts[addr(2, 0)], counts[addr(2, 1)]; len(picks) < 9_999 || large < 8*small || large > 14*small {
		t.Errorf("of %d picks, a link has %d and one with a hundred times its paths %d", len(picks), small, large)
	}
}

func TestATurnVisitsEveryPathOnce(t *testing.T) {
	for paths := range 70 {
		_, set := plant(paths)
		var turn watch.Turn
		rng, seen := rand.New(rand.NewPCG(1, 1)), map[routeset.Dest]bool{}
		for range paths {
			d, _ := turn.Next(set, rng)
			seen[d] = true
		}
		if _, ok := turn.Next(set, rng); len(seen) != paths || ok != (paths > 0) {
			t.Errorf("a turn of %d paths visited %d", paths, len(seen))
		}
	}
}

func TestANewTurnStartsAmongThePathsThatHaveWaitedLongest(t *testing.T) {
	const paths = 1000
	_, set := plant(paths)
	var first, second watch.Turn
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range route.Time(paths + paths/2) {
		d, _ := first.Next(set, rng)
		set.Check(d, 1000*(i+1))
	}
	d, _ := second.Next(set, rng)
	if _, checked := set.Times(d); checked > 1000*(paths/2+paths/10) {
		t.Errorf("it starts at a path that was checked in step %d of %d", checked/1000, paths+paths/2)
	}
}

func TestADealerDrawsTheSameWhateverItDrewBefore(t *testing.T) {
	var used watch.Dealer
	var sets []*routeset.Set
	var atlases []*atlas.Atlas
	for _, paths := range []int{40, 700, 3000} {
		table, set := plant(paths)
		sets, atlases = append(sets, set), append(atlases, atlas.Draw(table, []*routeset.Set{set}, func(route.Addr) route.ASN { return 0 }, func() {}))
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for step := range uint64(200) {
		i, shards, roomy := rng.IntN(len(sets)), 1+rng.IntN(2), rng.IntN(2) == 0
		draw := func(d *watch.Dealer) []watch.Card {
			return d.Links(sets[i].Tree(), atlases[i], shards, 500, roomy, rand.New(rand.NewPCG(step, 1)), func() {})
		}
		if !slices.Equal(draw(&used), draw(new(watch.Dealer))) {
			t.Fatalf("step %d: a new dealer draws other picks", step)
		}
	}
}

func TestACardSaysWhatItsRouteDoes(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		table := routeset.NewTable()
		set := routeset.New(table)
		for n := range rapid.IntRange(1, 30).Draw(t, "paths") {
			set.Put(table.AddDest(addr(3, n)), routetest.Draw(t, addr(3, n)), 1, routeset.Probed)
		}
		set.Refreeze()
		a := atlas.Draw(table, []*routeset.Set{set}, func(route.Addr) route.ASN { return 0 }, func() {})
		for _, c := range new(watch.Dealer).Links(set.Tree(), a, 1, 100, true, rand.New(rand.NewPCG(1, 1)), func() {}) {
			r, _ := set.Route(c.Dest, nil)
			if ttl := int(c.TTLs[0]); c.Hop == 0 || table.Hop(c.Hop) != r.At(ttl) || c.TTLs != spend.Onward(r, ttl) {
				t.Fatalf("%+v is dealt for %v", c, r)
			}
		}
	})
}
