package routeset_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/routeset"
)

type path struct {
	route             route.Route
	measured, checked route.Time
	source            routeset.Source
}

// model runs a Set beside a plain map. A tracked path with no route has a zero path.
type model struct {
	table  *routeset.Table
	set    *routeset.Set
	paths  map[routeset.Dest]path
	stored routeset.Stored
}

func (m *model) dest(t *rapid.T) routeset.Dest {
	return m.table.AddDest(rapid.SampledFrom(routetest.Dests).Draw(t, "dest"))
}

func drawTime(t *rapid.T) route.Time {
	return route.Time(rapid.Int64Range(1, int64(routeset.MaxTime)).Draw(t, "time"))
}

func (m *model) Put(t *rapid.T) {
	d, at, source := m.dest(t), drawTime(t), routeset.Source(rapid.IntRange(0, 2).Draw(t, "source"))
	r := routetest.Draw(t, m.table.Addr(d))
	if p, ok := m.set.Tree().Pos(d); ok && rapid.Bool().Draw(t, "back to the tree") {
		r = m.set.Tree().Route(p, nil)
	}
	m.set.Put(d, r, at, source)
	m.paths[d] = path{r, at, max(at, m.paths[d].checked), source}
}

func (m *model) Probe(t *rapid.T) {
	d, at := m.dest(t), drawTime(t)
	m.set.Check(d, at)
	if p, tracked := m.paths[d]; tracked {
		p.checked = max(p.checked, at)
		m.paths[d] = p
	}
}

func (m *model) Track(t *rapid.T) {
	d := m.dest(t)
	m.set.Track(d)
	if _, ok := m.paths[d]; !ok {
		m.paths[d] = path{}
	}
}

func (m *model) Untrack(t *rapid.T) {
	d := m.dest(t)
	m.set.Untrack(roaring.BitmapOf(uint32(d)))
	delete(m.paths, d)
}

func (m *model) StartRefreeze(t *rapid.T) {
	if build := m.set.StartRefreeze(1); build != nil && rapid.Bool().Draw(t, "built meanwhile") {
		go build()
	}
}

func (m *model) FinishRefreeze(*rapid.T) { m.set.FinishRefreeze(1) }

func (m *model) Refreeze(t *rapid.T) {
	if m.set.Refreeze(); !m.set.Overlay().IsEmpty() {
		t.Fatal("the overlay outlived a refreeze")
	}
}

func (m *model) Graft(t *rapid.T) {
	e, taken := routepack.NewEncoder("vp", true), 0
	for range rapid.IntRange(1, 5).Draw(t, "routes") {
		d, at := m.dest(t), drawTime(t)
		r := routetest.Draw(t, m.table.Addr(d))
		if e.Add(m.table.Addr(d), r, at); m.paths[d].measured != 0 {
			taken++
		} else {
			m.paths[d] = path{r, at, max(at, m.paths[d].checked), routeset.ImportedOwnFlow}
		}
	}
	pack, err := routepack.Decode(e.Packs()[0])
	if err != nil {
		t.Fatal(err)
	}
	if rest := m.set.Graft(pack); len(rest) != taken {
		t.Fatalf("%d routes were handed back, want %d", len(rest), taken)
	}
}

func (m *model) Checkpoint(t *rapid.T) {
	write, captured := m.set.Checkpoint(), maps.Clone(m.paths)
	for range rapid.IntRange(0, 2).Draw(t, "changes while it is written") {
		m.Put(t)
		m.Probe(t)
	}
	for i, part := range write() {
		if part != nil {
			m.stored[i] = part
		}
	}
	if rapid.Bool().Draw(t, "restart") {
		m.paths = captured
		var err error
		if m.set, err = routeset.Load(m.table, m.stored); err != nil {
			t.Fatal(err)
		}
	}
}

func (m *model) Check(t *rapid.T) {
	for d := range routeset.Dest(m.table.Dests()) {
		m.checkPath(t, d)
	}
	m.warm()
	for _, hop := range slices.Concat(routetest.Hops[1:], routetest.Dests) {
		var all, overlaid []routeset.Dest
		for d := range routeset.Dest(m.table.Dests()) {
			if m.paths[d].route.Crosses(hop) {
				if all = append(all, d); m.set.Overlay().Contains(uint32(d)) {
					overlaid = append(overlaid, d)
				}
			}
		}
		if got := slices.Collect(routeset.Dests(m.set.Through(hop))); !slices.Equal(got, all) || m.set.Count(hop) != len(all) {
			t.Fatalf("through %v: %v, counted as %d; want %v", hop, got, m.set.Count(hop), all)
		}
		if got := m.set.ThroughOverlay(hop); !slices.Equal(got, overlaid) {
			t.Fatalf("through %v in the overlay: %v, want %v", hop, got, overlaid)
		}
	}
	checkShape(t, m.set.Tree())
}

// warm must take any path and TTL, and leave the set as it is.
func (m *model) warm() {
	var wants []routeset.Want
	for i := range 10 * m.table.Dests() {
		wants = append(wants, routeset.Want{Set: m.set, Dest: routeset.Dest(i % (m.table.Dests() + 1)), TTL: i % 7})
	}
	routeset.Warm(wants)
}

func (m *model) checkPath(t *rapid.T, d routeset.Dest) {
	want, tracked := m.paths[d]
	r, routed := m.set.Route(d, nil)
	measured, checked := m.set.Times(d)
	if routed != (want.measured != 0) || !r.Equal(want.route) || measured != want.measured || checked != want.checked || m.set.Source(d) != want.source {
		t.Fatalf("path %d: %v, want %v", d, path{r, measured, checked, m.set.Source(d)}, want)
	}
	for ttl := range len(r.Hops) + 3 {
		for _, hop := range append(slices.Clone(routetest.Hops[1:]), m.table.Addr(d)) {
			if m.set.Has(d, ttl, hop) != (r.At(ttl) == hop) {
				t.Fatalf("path %d is %v, but Has(%d, %v) is %v", d, r, ttl, hop, m.set.Has(d, ttl, hop))
			}
		}
	}
	if m.set.Tracked().Contains(uint32(d)) != tracked || m.set.Unrouted().Contains(uint32(d)) != (tracked && !routed) {
		t.Fatalf("path %d is wrongly listed in tracked %v or unrouted %v", d, m.set.Tracked(), m.set.Unrouted())
	}
	p, frozen := m.set.Tree().Pos(d)
	if differs := routed && (!frozen || !m.set.Tree().Route(p, nil).Equal(r)); m.set.Overlay().Contains(uint32(d)) != differs {
		t.Fatalf("path %d differs from the tree: %v, but the overlay is %v", d, differs, m.set.Overlay())
	}
}

// checkShape checks that spans and subtrees are what the parent links say.
func checkShape(t *rapid.T, tree *routeset.Tree) {
	below := func(n, top routeset.Node) bool {
		for n != top && n != 0 {
			n = tree.Parent(n)
		}
		return n == top
	}
	for top := range routeset.Node(tree.Nodes()) {
		lo, hi := tree.Span(top)
		if top != 0 && (lo == hi || tree.Depth(top) != tree.Depth(tree.Parent(top))+1) {
			t.Fatalf("node %d has no path, or the wrong depth", top)
		}
		for n := range routeset.Node(tree.Nodes()) {
			if n > top && top != 0 && tree.Parent(n) == tree.Parent(top) && tree.HopID(n) == tree.HopID(top) {
				t.Fatalf("nodes %d and %d are twins", top, n)
			}
			if below(n, top) != (top <= n && n < tree.End(top)) {
				t.Fatalf("node %d is on the wrong side of node %d's end", n, top)
			}
		}
		for p := range routeset.Pos(tree.Paths()) {
			if below(tree.Leaf(p), top) != (lo <= p && p < hi) || p > 0 && tree.Leaf(p) < tree.Leaf(p-1) {
				t.Fatalf("path %d is out of place for node %d", p, top)
			}
		}
	}
}

func TestSetAgreesWithBruteForce(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		table := routeset.NewTable()
		t.Repeat(rapid.StateMachineActions(&model{table: table, set: routeset.New(table), paths: map[routeset.Dest]path{}}))
	})
}

func TestRepeatedHopIsIndexedOnce(t *testing.T) {
	table := routeset.NewTable()
	set := routeset.New(table)
	set.Put(table.AddDest(routetest.Addr("x")), routetest.Ending("A B B C x", route.Reached), 1, routeset.Probed)
	set.Put(table.AddDest(routetest.Addr("y")), routetest.Ending("A B C B C B", route.Loop), 1, routeset.Probed)
	for range 2 {
		if n := set.Count(routetest.Addr("B")); n != 2 {
			t.Errorf("%d paths cross B, want 2", n)
		}
		set.Refreeze()
	}
	if nodes := set.Tree().Find(routetest.Addr("B")); len(nodes) != 1 || set.Tree().Depth(nodes[0]) != 2 {
		t.Errorf("B is at nodes %v, want its first alone", nodes)
	}
}

func TestBitmapTakesAnyOrderAndDensity(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		top := rapid.SampledFrom([]uint32{100, 200_000, 1<<32 - 1}).Draw(t, "top")
		values := rapid.SliceOfN(rapid.Uint32Range(0, top), 60, 300).Draw(t, "values")
		var dests []routeset.Dest
		for _, v := range values {
			dests = append(dests, routeset.Dest(v))
		}
		if got := routeset.Bitmap(dests); !got.Equals(roaring.BitmapOf(values...)) {
			t.Fatalf("got %v", got)
		}
	})
}

func TestATreeFindsHundredsOfHopsAndSparseDestinations(t *testing.T) {
	table := routeset.NewTable()
	set := routeset.New(table)
	hop := func(i int) route.Addr { return route.Addr{0: 1, 14: byte(i >> 8), 15: byte(i)} }
	crossing := map[route.Addr]int{}
	for i := range 2000 {
		if d := table.AddDest(route.Addr{0: 2, 14: byte(i >> 8), 15: byte(i)}); i/300%2 == 0 {
			hops := []route.Addr{hop(i % 7), hop(10 + i%300)}
			set.Put(d, route.Route{Hops: hops}, 1, routeset.Probed)
			crossing[hops[0]]++
			crossing[hops[1]]++
		}
	}
	set.Refreeze()
	for i := range 400 {
		table.AddHop(hop(i)) // some are newer than the tree
		if got := set.Count(hop(i)); got != crossing[hop(i)] {
			t.Errorf("%d paths cross hop %d, not %d", got, i, crossing[hop(i)])
		}
	}
	for d := range routeset.Dest(2600) {
		if p, ok := set.Tree().Pos(d); ok != (d < 2000 && d/300%2 == 0) || ok && set.Tree().Dest(p) != d {
			t.Errorf("destination %d is at %d: %v", d, p, ok)
		}
	}
}
