package atlas_test

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/routeset"
)

var addr, asOf, via = routetest.Numbered, routetest.ASOf, routetest.Via

// Two vantage points enter one router by 21 and by 22. AS 9 has two destinations behind AS 3, and one behind AS 4.
func draw() (*atlas.Atlas, func(byte) routeset.Dest) {
	table := routeset.NewTable()
	dest := func(n byte) routeset.Dest { return table.AddDest(addr(n)) }
	var sets []*routeset.Set
	for vp := range byte(2) {
		set := routeset.New(table)
		for _, r := range []route.Route{via(11+vp, 21+vp, 31, 93), via(11+vp, 21+vp, 31, 91), via(11+vp, 21+vp, 41, 92), via(11+vp, 21+vp, 31, 81)} {
			set.Put(table.AddDest(r.Hops[3]), r, 1, routeset.Probed)
		}
		set.Refreeze()
		sets = append(sets, set)
	}
	return atlas.Draw(table, sets, asOf, func() {}), dest
}

func TestHopsAreCountedAndJoinedIntoRouters(t *testing.T) {
	a, _ := draw()
	id := func(n byte) routeset.HopID { return a.ID(addr(n)) }
	if a.Paths(id(31)) != 6 || a.Vantages(id(31)) != 2 || a.Vantages(id(21)) != 1 || a.Paths(id(77)) != 0 {
		t.Errorf("31 has %d paths of %d vantage points", a.Paths(id(31)), a.Vantages(id(31)))
	}
	if a.Router(id(21)) != a.Router(id(22)) || a.Router(id(31)) == a.Router(id(41)) {
		t.Error("the hops before one link are not one router, or those of two links are")
	}
	if got := a.Aliases(id(21)); !slices.Equal(got, []route.Addr{addr(22)}) {
		t.Errorf("21 has the aliases %v", got)
	}
	if got := a.Crossing(id(41)); !slices.Contains(got, [2]route.ASN{2, 4}) {
		t.Errorf("41 lies between %v", got)
	}
}

func TestAnOriginsDestinationsAreClassedByTheirASPaths(t *testing.T) {
	a, dest := draw()
	if a.Class(dest(91)) != a.Class(dest(93)) || a.Class(dest(91)) == a.Class(dest(92)) || a.Class(dest(91)).Origin != a.Class(dest(92)).Origin {
		t.Errorf("the classes are %v, %v and %v", a.Class(dest(91)), a.Class(dest(92)), a.Class(dest(93)))
	}
	up := func(as route.ASN, length int) alike.Upstream { return alike.UpstreamOf(0, as, length) }
	for d, want := range map[byte][]alike.Upstream{81: {up(2, 2), up(3, 1), up(8, 0)}, 91: {up(2, 2), up(3, 1), up(9, 0)}, 92: {up(2, 2), up(4, 1), up(9, 0)}} {
		if got := a.Upstreams(a.Class(dest(d))); !slices.Equal(got, want) {
			t.Errorf("the upstreams of %d are %v, want %v", d, got, want)
		}
	}
	if late := dest(94); a.Class(late).Origin.AS() != 9 {
		t.Errorf("a destination that came later is of %v", a.Class(late))
	}
}

func TestAPrefixFindsItsDestinationsEvenIfTheyCameLater(t *testing.T) {
	a, dest := draw()
	a.In(netip.MustParsePrefix("240.0.0.0/8"))
	for prefix, want := range map[string][]routeset.Dest{
		"240.9.0.0/16": {dest(90), dest(91), dest(92), dest(93)}, "240.9.0.3/31": {dest(92), dest(93)}, "240.7.0.0/16": nil, "2001:db8::/32": nil,
	} {
		if got := a.In(netip.MustParsePrefix(prefix)); !slices.Equal(got, want) {
			t.Errorf("%s holds %v, want %v", prefix, got, want)
		}
	}
}

func TestWithoutATableAnOriginIsASlash24Or48(t *testing.T) {
	of := func(text string) atlas.Origin { return atlas.OriginOf(route.AddrOf(netip.MustParseAddr(text)), 0) }
	if of("192.0.2.1") != of("192.0.2.200") || of("192.0.2.1") == of("192.0.3.1") || of("192.0.2.1").AS() != 0 ||
		of("2001:db8:1::1") != of("2001:db8:1:ff::1") || of("2001:db8:1::1") == of("2001:db8:2::1") {
		t.Error("origins do not follow those prefixes")
	}
}

func TestAHopBehindAForkIsNotTakenForItsFirst(t *testing.T) {
	whole := atlas.ForkAt(route.Diff(via(11, 21, 22, 31, 91), via(11, 23, 24, 31, 91))[0])
	tail := atlas.ForkAt(route.Diff(via(11, 21, 22, 31, 91), via(11, 21, 24, 31, 91))[0])
	for _, order := range [][]atlas.Fork{{whole, tail}, {tail, whole}} {
		var forks atlas.Forks
		for _, fork := range order {
			forks.Add(1, fork)
		}
		if !forks.Varies(via(11, 21, 22, 31, 91), 3) || forks.Varies(via(12, 25, 22, 31, 91), 3) {
			t.Errorf("after %v the hop varies for the wrong paths", order)
		}
	}
}

func TestAHopVariesOnlyBehindAForkAndOnlyForAWhile(t *testing.T) {
	var forks atlas.Forks
	zone := route.Diff(via(11, 21, 22, 31, 91), via(11, 23, 24, 31, 91))[0]
	if !forks.Add(1, atlas.ForkAt(zone)) || forks.Add(2, atlas.ForkAt(zone)) || !forks.Opens(zone) {
		t.Fatal("a fork is not news once and known afterwards")
	}
	r := via(11, 21, 22, 31, 91)
	if !forks.Varies(r, 2) || !forks.Varies(r, 3) || forks.Varies(r, 4) || forks.Varies(via(12, 25, 22, 31, 91), 3) {
		t.Error("the wrong hops vary")
	}
	if !forks.Explain(r, 3, addr(24)) || forks.Explain(r, 3, addr(77)) {
		t.Error("the fork does not explain its other way, or explains a stranger")
	}
	if forks.Forget(route.Time(1).Add(time.Hour), time.Minute); forks.Varies(r, 2) {
		t.Error("the fork is remembered for ever")
	}
}

func TestAnotherShardsRoutesDivideAClass(t *testing.T) {
	a, dest := draw()
	// The other shard numbers the destinations in another order, and reaches 93 by AS 5.
	table := routeset.NewTable()
	set := routeset.New(table)
	for _, r := range []route.Route{via(13, 23, 31, 92), via(13, 23, 31, 91), via(13, 23, 51, 93)} {
		set.Put(table.AddDest(r.Hops[3]), r, 1, routeset.Probed)
	}
	set.Refreeze()
	// It alone makes the pool's sorting, so 91 and 92 are told apart only by the shard's own.
	pooled := atlas.Draw(table, []*routeset.Set{set}, asOf, func() {}).Sorting()
	if !a.Refine(pooled, func() {}) || a.Refine(pooled, func() {}) || a.Refine(nil, func() {}) {
		t.Error("the pool's sorting is not news exactly once")
	}
	if x, y, z := a.Class(dest(91)), a.Class(dest(92)), a.Class(dest(93)); x == y || x == z || y == z {
		t.Errorf("the classes are %v, %v and %v", x, y, z)
	}
	has := func(d byte) bool { return slices.Contains(a.Upstreams(a.Class(dest(d))), alike.UpstreamOf(0, 5, 1)) }
	if !has(93) || has(91) {
		t.Error("AS 5 is not above 93 alone")
	}
}

// Each vantage point has a few destinations of its own, as in a scan of the topology.
func TestDrawingScatteredPathsAllocatesByThePaths(t *testing.T) {
	const vps, each, bytesEach = 300, 20, 2000
	table := routeset.NewTable()
	var sets []*routeset.Set
	for vp := range vps {
		set := routeset.New(table)
		for n := range byte(each) {
			dest := route.AddrOf(netip.AddrFrom4([4]byte{241 + byte(vp>>8), byte(vp), n, 1}))
			set.Put(table.AddDest(dest), route.Route{Hops: []route.Addr{addr(11), dest}, Stop: route.Reached}, 1, routeset.Probed)
		}
		set.Refreeze()
		sets = append(sets, set)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	a := atlas.Draw(table, sets, func(route.Addr) route.ASN { return 0 }, func() {})
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) / (vps * each); took > bytesEach || len(a.Sorting().Splits) != vps*each {
		t.Errorf("it took %d bytes a path, and sorted %d origins", took, len(a.Sorting().Splits))
	}
}

func TestAnAtlasCountsWhatTheRoutesHave(t *testing.T) {
	rng, table := rand.New(rand.NewPCG(1, 1)), routeset.NewTable()
	paths, vantages, carried := map[route.Addr]int{}, map[route.Addr]int{}, map[atlas.Border]int{}
	var sets []*routeset.Set
	for range 3 {
		set, had := routeset.New(table), map[route.Addr]bool{}
		for n := range 2000 {
			r, from := route.Route{Stop: route.Gap}, route.ASN(0)
			for ttl := range 5 {
				hop := addr(byte(11 + rng.IntN(60)))
				if ttl < 4 && rng.IntN(5) == 0 {
					r.Hops = append(r.Hops, route.Silent)
					continue
				}
				if r.Hops, had[hop], paths[hop] = append(r.Hops, hop), true, paths[hop]+1; from != asOf(hop) {
					carried[atlas.BorderOf(from, asOf(hop))]++
				}
				from = asOf(hop)
			}
			set.Put(table.AddDest(route.AddrOf(netip.AddrFrom4([4]byte{240, 1, byte(n >> 8), byte(n)}))), r, 1, routeset.Probed)
		}
		for hop := range had {
			vantages[hop]++
		}
		set.Refreeze()
		sets = append(sets, set)
	}
	a := atlas.Draw(table, sets, asOf, func() {})
	for hop, want := range paths {
		if id := a.ID(hop); a.Paths(id) != want || a.Vantages(id) != vantages[hop] {
			t.Errorf("%v has %d paths of %d vantage points, want %d of %d", hop, a.Paths(id), a.Vantages(id), want, vantages[hop])
		}
	}
	for b, want := range carried {
		if a.Carried(b) != want {
			t.Errorf("%v carries %d paths, want %d", b, a.Carried(b), want)
		}
	}
}
