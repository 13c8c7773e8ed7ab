package site

import (
	"cmp"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func mixAddr(h uint32, a route.Addr) uint32 {
	for i := 0; i < len(a); i += 4 {
		h = term.Mix(h, uint32(a[i])<<24|uint32(a[i+1])<<16|uint32(a[i+2])<<8|uint32(a[i+3]))
	}
	return h
}

// placeOf returns a route's source and leg at a TTL, and the last TTL that they depend on.
func (p *Sampler) placeOf(r route.Route, ttl int) (belief.Source, belief.Leg, int) {
	hops := r.Hops
	if r.Stop == route.Reached && len(hops) > ttl {
		hops = hops[:len(hops)-1]
	}
	// A link between two ASes is numbered from either side, so the leg is that of the router at its near end.
	own, first := p.Atlas.AS(hops[ttl-1]), ttl
	for first > 1 && !hops[first-2].Answers() {
		first--
	}
	near := own
	if first > 1 {
		near = p.Atlas.AS(hops[first-2])
	}
	inside := func(h route.Addr, as route.ASN) bool { return !h.Answers() || as != 0 && p.Atlas.AS(h) == as }
	for first > 1 && ttl-first < evidence.LegSpan && inside(hops[first-2], near) {
		first--
	}
	first, last := max(first-1, 1), ttl
	for last < len(hops) && last-ttl < evidence.LegSpan && (inside(hops[last], own) || own == 0 && last == ttl) {
		last++
	}
	leg, source, as := uint32(1), uint32(1), route.ASN(0)
	for _, hop := range hops[first-1 : min(last+1, len(hops))] {
		leg = mixAddr(leg, hop)
	}
	for _, hop := range hops[:first] {
		if next := p.Atlas.AS(hop); next != 0 && next != as {
			as, source = next, term.Mix(source, uint32(next))
		}
	}
	if as == 0 {
		source = mixAddr(source, hops[0])
	}
	return belief.Source(source), belief.Leg(leg), last + 1
}

// gathering is a part in the making.
type gathering struct {
	q    *Inquiry
	v    *scene.Vantage
	ways []way
	// members holds each destination above the index of its way.
	members []uint64
	// guessed says that the route in hand is only predicted.
	guessed bool
	guests  roaring.Bitmap
}

// way is a row, with the TTL at which its paths cross the hop.
type way struct {
	row belief.Row
	ttl uint8
}

// The sources of paths that may not have crossed the hop. The samples of those that surely did must not vouch for them,
// nor theirs for those, so they have legs of their own.
const (
	// predicted paths had been moved by another event, and not traced.
	predicted belief.Source = iota
	// sprayed paths cross it by turns, behind a router that balances packet by packet.
	sprayed
)

// wayOf adds the way of a route that crosses the hop.
func (g *gathering) wayOf(r route.Route) (index uint64, depth int) {
	p := g.q.e.p
	ttl := slices.Index(r.Hops, g.q.Cell.Hop) + 1
	source, leg, depth := p.placeOf(r, ttl)
	if g.guessed {
		source, leg = predicted, ^leg
	} else if g.v.Forks().Varies(r, scene.Telling(g.q.Cell, r)) {
		source, leg = sprayed, ^leg
	}
	g.ways = append(g.ways, way{g.q.model.Row(source, leg), uint8(ttl)})
	return uint64(len(g.ways) - 1), depth
}

func (g *gathering) add(d routeset.Dest, r route.Route) {
	if (scene.Telling(g.q.Cell, r) > 0 || !g.q.Dark) && g.q.Cell.Holds(r) {
		index, _ := g.wayOf(r)
		g.members = append(g.members, uint64(d)<<32|index)
	}
}

// addTree adds the tree's paths through the hop, but for some. Those that share a way lie side by side.
func (g *gathering) addTree(except *roaring.Bitmap) {
	var buf [route.MaxHops + 1]route.Addr
	tree, cell := g.v.Routes.Tree(), g.q.Cell
	for _, top := range tree.Find(cell.Hop) {
		for pos, end := tree.Span(top); pos < end; {
			index, depth := g.wayOf(tree.Route(pos, buf[:0]))
			leaf := tree.Leaf(pos)
			n := leaf
			for tree.Depth(n) > depth {
				n = tree.Parent(n)
			}
			_, stop := tree.Span(n)
			for ; pos < stop && (tree.Depth(n) == depth || tree.Leaf(pos) == leaf); pos++ {
				ends := cell.Past && (tree.Stop(pos).Broken() || g.q.Dark && tree.Leaf(pos) == top && tree.Stop(pos) != route.Reached)
				if d := tree.Dest(pos); !ends && !except.Contains(uint32(d)) {
					g.members = append(g.members, uint64(d)<<32|index)
				}
			}
		}
	}
}

// gather makes the part of a vantage point, from the routes that its paths are believed to have had.
func (q *Inquiry) gather(now route.Time, v *scene.Vantage) {
	p, a := q.e.p, q.e.HoldingAt(v)
	if q.parts = append(q.parts, nil); q.Cell.Only != "" && q.Cell.Only != v.Name {
		return
	}
	g, crossing := &gathering{q: q, v: v}, roaring.New()
	// The paths whose stored route is not the one in question are taken first, each by the route that is.
	special := roaring.New()
	consider := func(d routeset.Dest, r route.Route) {
		if q.Cell.Admits(v.Name, p.Table.Addr(d), p.Atlas.Class(d).Origin) && special.CheckedAdd(uint32(d)) {
			if g.guessed = (g.guessed || a.Foreign(d)) && !v.Crosses(d, q.Cell.Hop); r.Crosses(q.Cell.Hop) {
				g.add(d, r)
				crossing.Add(uint32(d))
				brought := g.guessed || slices.ContainsFunc(v.Formers(d), func(was scene.Former) bool { return was.By != q.e.Footprint && !was.From.Crosses(q.Cell.Hop) })
				if brought && q.mayBeGuest(a.Account, d) {
					g.guests.Add(uint32(d))
				}
			}
		}
		g.guessed = false
	}
	p.links.Reconsider(q.Site, v)
	var early []*scene.Change
	for c := range p.links.Loose(v) {
		if q.Cell.Wide() && c.Old.Crosses(q.Cell.Hop) {
			crossing.Add(uint32(c.Dest))
		}
		if !c.Taken && len(c.Zones) > 0 && (!c.Stale || q.Empty()) && q.Concerns(c) && !c.Balanced() {
			early = append(early, c)
			consider(c.Dest, c.Old)
		}
	}
	for _, m := range q.ImportedOff(v) {
		consider(m.Dest, m.From)
	}
	var buf [route.MaxHops + 1]route.Addr
	later := sync.OnceValue(func() []*report.Account { return q.later(a.Account) })
	if q.Cell.Wide() {
		crossing.Or(v.CrossedSince(q.e.Began, q.Cell.Hop))
		for d := range routeset.Dests(q.detoured(a.Account, crossing, later)) {
			consider(d, q.routeAtOnset(a.Account, d, later))
			a.noteLeftover(d)
			p.Pause() // a large event has thousands here, and each takes a prediction
		}
		for d, r := range q.overtaken(a.Account) {
			g.guessed = true
			consider(d, r)
		}
		for _, d := range v.Routes.ThroughOverlay(q.Cell.Hop) {
			consider(d, v.Believed(d, buf[:0]))
		}
		for d, r := range v.Muffled(q.Cell.Hop) {
			consider(d, r)
		}
		for d, r := range v.MuffledAt(q.Cell.Hop) {
			consider(d, r)
		}
		g.addTree(roaring.Or(special, v.Routes.Overlay()))
	} else {
		dests := q.Dests()
		var elsewhere []routeset.Dest
		for _, d := range dests {
			switch r, _ := v.Routes.Route(d, buf[:0]); {
			case len(v.Formers(d)) > 0, v.Claimed(d) > 0 && r.Crosses(q.Cell.Hop):
				consider(d, q.routeAtOnset(a.Account, d, later))
			case r.Crosses(q.Cell.Hop):
				consider(d, r)
			case a.Foreign(d) && q.mayBeMoved(a.Account, d):
				elsewhere = append(elsewhere, d)
			}
		}
		for d, r := range q.broughtHere(a.Account, elsewhere, later) {
			consider(d, r)
		}
		p.Worked(uint64(4 * len(dests)))
	}
	if crossing.IsEmpty() {
		return
	}
	if a.Cover(crossing, q.listed); len(g.members) > 0 {
		q.parts[v.Index] = g.part(a)
		crossing.AndNot(routeset.Bitmap(q.parts[v.Index].Dests))
	}
	a.LeaveUnjudged(crossing)
	for _, c := range early {
		q.Take(now, c)
	}
	p.Worked(uint64(2*len(g.members) + 20*len(g.ways)))
}

// part puts the members in order, and in groups.
func (g *gathering) part(a *Holding) *Part {
	g.sort()
	q, p, n := g.q, a.e.p, len(g.members)
	t := q.newPart(a)
	t.Dests, t.marks, t.groupOf = make([]routeset.Dest, n), make([]mark, n), make([]int32, n)
	t.guests, t.stride, t.cursor = g.guests, watch.Stride(n), p.rng.IntN(n)
	t.coarse = !p.Atlas.Pooled()
	g.divide(t)
	slices.SortStableFunc(t.heavy, func(i, j int32) int {
		return cmp.Compare(p.Weights.Of(p.Table.Addr(t.Dests[j])), p.Weights.Of(p.Table.Addr(t.Dests[i])))
	})
	for i := range t.groups {
		q.model.CountPaths(t.groups[i].row, t.groups[i].open)
	}
	t.inherit()
	t.inheritDoubts()
	t.join()
	q.paths, q.groups = q.paths+n, q.groups+len(t.groups)
	return t
}

// divide fills in a part's members and groups. An origin's destinations mostly lie together, so only the present one's groups are looked through.
func (g *gathering) divide(t *Part) {
	type key struct {
		way
		alike routeset.Dest
	}
	const few = 16 // groups are quicker to look through than to index
	p, chance := t.e.p, float32(g.q.model.Rate())
	groups, first, index := p.scratch.groups[:0], 0, map[key]int{}
	for i, m := range g.members {
		d, w := routeset.Dest(m>>32), g.ways[uint32(m)]
		class := p.Atlas.Class(d)
		if i > 0 && class.Origin != groups[first].class.Origin {
			if first = len(groups); len(index) > 0 {
				index = map[key]int{}
			}
		}
		at, known := first, false
		for ; at < min(len(groups), first+few) && !known; at++ {
			known = groups[at].row == w.row && groups[at].ttl == w.ttl && groups[at].class.Alike == class.Alike
		}
		if at--; !known {
			at, known = index[key{w, class.Alike}]
		}
		if !known {
			if at = len(groups); at >= first+few {
				index[key{w, class.Alike}] = at
			}
			groups = append(groups, group{row: w.row, class: class, ttl: w.ttl, low: int32(i), judgement: judgement{chance: chance}})
		}
		grp := &groups[at]
		t.Dests[i], t.groupOf[i], grp.high, grp.top, grp.open = d, int32(at), int32(i), int32(i), grp.open+1
		if p.Weights.Of(p.Table.Addr(d)) > 1 {
			t.heavy = append(t.heavy, int32(i))
		}
	}
	t.groups, p.scratch.groups = slices.Clone(groups), groups
}

// sort puts the members in order. Where they are a fair share of all destinations, each is simply put in its place.
func (g *gathering) sort() {
	p := g.q.e.p
	if len(g.members) < p.Table.Dests()/64 {
		slices.Sort(g.members)
		return
	}
	ways := slices.Grow(p.scratch.ways[:0], p.Table.Dests())[:p.Table.Dests()]
	for _, m := range g.members {
		ways[m>>32] = uint32(m) + 1
	}
	g.members, p.scratch.ways = g.members[:0], ways
	for d, way := range ways {
		if way != 0 {
			g.members, ways[d] = append(g.members, uint64(d)<<32|uint64(way-1)), 0
		}
	}
}
