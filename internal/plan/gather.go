package plan

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// claimLag is how much earlier than a site another event must have begun, for its detours to count as the routes before.
const claimLag = 3 * time.Second

// legSpan bounds a leg on either side of the hop, where there is no table of origins to show the AS's borders.
const legSpan = 6

func mix(h uint32, x uint32) uint32 { return (h ^ x ^ h>>15) * 0x9e3779b1 }

func mixAddr(h uint32, a route.Addr) uint32 {
	for i := 0; i < len(a); i += 4 {
		h = mix(h, uint32(a[i])<<24|uint32(a[i+1])<<16|uint32(a[i+2])<<8|uint32(a[i+3]))
	}
	return h
}

// place returns a route's source and leg at a TTL, and the last TTL that they depend on.
func (p *Planner) place(r route.Route, ttl int) (belief.Source, belief.Leg, int) {
	hops := r.Hops
	if r.Stop == route.Reached && len(hops) > ttl {
		hops = hops[:len(hops)-1]
	}
	// A link between two ASes is numbered from either side, so the leg is that of the router at its near end.
	own, first := p.atlas.AS(hops[ttl-1]), ttl
	for first > 1 && !hops[first-2].Answers() {
		first--
	}
	near := own
	if first > 1 {
		near = p.atlas.AS(hops[first-2])
	}
	inside := func(h route.Addr, as route.ASN) bool { return !h.Answers() || as != 0 && p.atlas.AS(h) == as }
	for first > 1 && ttl-first < legSpan && inside(hops[first-2], near) {
		first--
	}
	first, last := max(first-1, 1), ttl
	for last < len(hops) && last-ttl < legSpan && (inside(hops[last], own) || own == 0 && last == ttl) {
		last++
	}
	leg, source, as := uint32(1), uint32(1), route.ASN(0)
	for _, hop := range hops[first-1 : min(last+1, len(hops))] {
		leg = mixAddr(leg, hop)
	}
	for _, hop := range hops[:first] {
		if next := p.atlas.AS(hop); next != 0 && next != as {
			as, source = next, mix(source, uint32(next))
		}
	}
	if as == 0 {
		source = mixAddr(source, hops[0])
	}
	return belief.Source(source), belief.Leg(leg), last + 1
}

// gathering is a part in the making.
type gathering struct {
	q    *inquiry
	v    *vantage
	ways []way
	// members holds each destination above the index of its way.
	members []uint64
	// guessed says that the route in hand is only predicted.
	guessed bool
	guests  roaring.Bitmap
}

// way is a row, with the TTL at which its paths cross the hop.
type way struct {
	row *belief.Row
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
	source, leg, depth := p.place(r, ttl)
	if g.guessed {
		source, leg = predicted, ^leg
	} else if p.forks.At(g.v.Name).Varies(r, telling(g.q.Cell, r)) {
		source, leg = sprayed, ^leg
	}
	g.ways = append(g.ways, way{g.q.model.Row(source, leg), uint8(ttl)})
	return uint64(len(g.ways) - 1), depth
}

func (g *gathering) add(d routeset.Dest, r route.Route) {
	if (telling(g.q.Cell, r) > 0 || !g.q.Dark) && g.q.Cell.Holds(r) {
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
func (q *inquiry) gather(now route.Time, v *vantage) {
	p, a := q.e.p, q.e.account(v)
	if q.parts = append(q.parts, nil); q.Cell.Only != "" && q.Cell.Only != v.Name {
		return
	}
	g, crossing := &gathering{q: q, v: v}, roaring.New()
	// The paths whose stored route is not the one in question are taken first, each by the route that is.
	special := roaring.New()
	consider := func(d routeset.Dest, r route.Route) {
		if q.Cell.Admits(v.Name, p.table.Addr(d), p.atlas.Class(d).Origin) && special.CheckedAdd(uint32(d)) {
			if g.guessed = (g.guessed || a.foreign(d)) && !v.crosses(d, q.Cell.Hop); r.Crosses(q.Cell.Hop) {
				g.add(d, r)
				crossing.Add(uint32(d))
				brought := g.guessed || slices.ContainsFunc(v.detours[d], func(was former) bool { return was.by != q.e && !was.from.Crosses(q.Cell.Hop) })
				if brought && q.mayBeGuest(a, d) {
					g.guests.Add(uint32(d))
				}
			}
		}
		g.guessed = false
	}
	q.reconsiderFor(v)
	var early []*change
	for _, c := range v.loose {
		if c.old.Crosses(q.Cell.Hop) && q.Cell.Wide() {
			crossing.Add(uint32(c.dest))
		}
		if !c.taken && len(c.zones) > 0 && (!c.stale || q.Empty()) && q.concerns(c) && !p.balanced(c) {
			early = append(early, c)
			consider(c.dest, c.old)
		}
	}
	for _, m := range q.importedOff(v) {
		consider(m.Dest, m.From)
	}
	var buf [route.MaxHops + 1]route.Addr
	later := sync.OnceValue(func() []*account { return q.later(a) })
	if q.Cell.Wide() {
		crossing.Or(v.CrossedSince(q.e.Began, q.Cell.Hop))
		for d := range routeset.Dests(q.detoured(a, crossing, later)) {
			consider(d, q.routeAtOnset(a, d, later))
			p.pause() // a large event has thousands here, and each takes a prediction
		}
		for d, r := range q.overtaken(a) {
			g.guessed = true
			consider(d, r)
		}
		for _, d := range v.Routes.ThroughOverlay(q.Cell.Hop) {
			consider(d, v.believed(d, buf[:0]))
		}
		for d, r := range v.muffled(q.Cell.Hop) {
			consider(d, r)
		}
		for d, r := range v.MuffledAt(q.Cell.Hop) {
			consider(d, r)
		}
		g.addTree(roaring.Or(special, v.Routes.Overlay()))
	} else {
		dests := q.dests()
		for _, d := range dests {
			if v.claimed(d) > 0 || len(v.detours[d]) > 0 {
				consider(d, q.routeAtOnset(a, d, later))
			} else if r, _ := v.Routes.Route(d, buf[:0]); r.Crosses(q.Cell.Hop) {
				consider(d, r)
			}
		}
		p.work += uint64(4 * len(dests))
	}
	if crossing.IsEmpty() {
		return
	}
	a.covered.Or(crossing)
	if !q.listed {
		a.sweep.inPlace.AndNot(crossing)
	}
	if a.touch(); len(g.members) > 0 {
		q.parts[v.Index] = g.part(a)
		crossing.AndNot(routeset.Bitmap(q.parts[v.Index].dests))
	}
	a.unjudged.Or(crossing)
	for _, c := range early {
		q.take(now, c)
	}
	p.work += uint64(2*len(g.members) + 20*len(g.ways))
}

// dests returns the destinations of a site that is not wide. The result is read-only.
func (q *inquiry) dests() []routeset.Dest {
	if d, ok := q.e.p.table.DestOf(q.Cell.Dest); ok && q.Cell.Dest.Answers() {
		return []routeset.Dest{d}
	}
	return q.e.p.atlas.Dests(q.Cell.Origin)
}

// mayBeGuest reports whether an earlier event has had a path. A new leader gathers a site when later ones have moved its paths too.
func (q *inquiry) mayBeGuest(a *account, d routeset.Dest) bool {
	earlier := func(o *dossier) bool { return o != q.e && o.Began < q.Seen }
	return q.Seen >= q.e.p.start || slices.ContainsFunc(a.v.detours[d], func(was former) bool { return earlier(was.by) }) ||
		slices.ContainsFunc(a.v.accounts, func(o *account) bool { return earlier(o.e) && o.reported.Contains(uint32(d)) })
}

// muffled yields the paths that the tree has through a hop, and whose later trace differs only in that the hop had no reply for it.
func (v *vantage) muffled(hop route.Addr) iter.Seq2[routeset.Dest, route.Route] {
	return func(yield func(routeset.Dest, route.Route) bool) {
		var buf, was [route.MaxHops + 1]route.Addr
		tree := v.Routes.Tree()
		nodes := tree.Find(hop)
		if len(nodes) == 0 {
			return
		}
		for d := range routeset.Dests(v.Routes.Overlay()) {
			if pos, planted := tree.Pos(d); planted && below(tree, nodes, pos) {
				r, old := v.believed(d, buf[:0]), tree.Route(pos, was[:0])
				if !r.Crosses(hop) && len(r.Hops) > slices.Index(old.Hops, hop) && len(route.Diff(old, r)) == 0 && !yield(d, old) {
					return
				}
			}
		}
	}
}

// later returns an account, and those beside it whose events began no sooner than the site.
func (q *inquiry) later(a *account) []*account {
	return slices.DeleteFunc(slices.Clone(a.v.accounts), func(o *account) bool { return o != a && o.e.Began < q.Seen.Add(-claimLag) })
}

// routeAtOnset returns the route that a path which some event has moved is believed to have had when the site began to move.
func (q *inquiry) routeAtOnset(a *account, d routeset.Dest, later func() []*account) route.Route {
	p, v := q.e.p, a.v
	r := v.stored(d)
	for _, was := range v.detours[d] {
		if was.by == q.e || was.by.Began >= q.Seen || q.tookOver(was) || q.sharedTrace(was) {
			return was.from
		}
		if was.by.over {
			r = was.from // another event may have moved it since, or a later round of that one
			break
		}
	}
	if a.foreign(d) && q.mayBeMoved(a, d) && !slices.ContainsFunc(later(), func(o *account) bool { return o.reported.Contains(uint32(d)) }) {
		p.work += 50
		guess := p.state.BestGuess(v.VantagePoint, d)
		if !guess.Route.Crosses(q.Cell.Hop) && q.Cell.Wide() && !q.Implied {
			if earlier := q.detourAtOnset(v, d, r); earlier.Crosses(q.Cell.Hop) {
				guess.Route, guess.Choices, guess.Evidence = earlier.Route, earlier.Choices, shard.Predicted
			}
		}
		if guess.Evidence == shard.Predicted {
			return p.choose(guess.Route, guess.Choices, q.Cell.Hop)
		}
	}
	return r
}

// tookOver reports whether an earlier event at the same cell took a path only as this site began. It was the site's first sign.
func (q *inquiry) tookOver(was former) bool {
	return was.left >= q.Seen.Add(-earlySign) && slices.ContainsFunc(was.by.inquiries, func(o *inquiry) bool { return o.Cell == q.Cell })
}

// sharedTrace reports whether the trace that an earlier event took a path by showed this site's move too, before there was a site.
func (q *inquiry) sharedTrace(was former) bool {
	return was.left >= q.Seen.Add(-earlySign) && q.Empty() && was.from.Crosses(q.Cell.Hop) && was.by.lessons > 0 && !was.by.mayHaveLeft(q.Cell.Hop)
}

// mayBeMoved reports whether some event that has a path has been seen to move any onto the site's hop, or off it.
// Predictions are slow, and otherwise the stored route will do.
func (q *inquiry) mayBeMoved(a *account, d routeset.Dest) bool {
	if q.movers == nil {
		q.movers = slices.DeleteFunc(slices.Clone(q.e.p.dossiers), func(o *dossier) bool { return o == q.e || o.joined[q.Cell.Hop] == 0 && !o.mayHaveLeft(q.Cell.Hop) })
	}
	return slices.ContainsFunc(q.movers, func(o *dossier) bool { return !o.over && o.account(a.v).reported.Contains(uint32(d)) })
}

// choose settles whether a predicted route crosses a hop that is one of several choices. If stored routes hardly use the
// others, those were only some event's detour. If a balancer chooses, nothing says which way this flow went.
func (p *Planner) choose(r route.Route, choices []detour.Choice, hop route.Addr) route.Route {
	for _, c := range choices {
		ways := append([]route.Addr{r.At(c.TTL)}, c.Others...)
		if !slices.Contains(ways, hop) {
			continue
		}
		if slices.ContainsFunc(ways, func(h route.Addr) bool {
			return h != hop && 8*p.atlas.Paths(p.atlas.ID(h)) >= p.atlas.Paths(p.atlas.ID(hop))
		}) {
			return route.Route{}
		}
		r.Hops = slices.Clone(r.Hops)
		r.Hops[c.TTL-1] = hop
	}
	return r
}

// detourAtOnset predicts where another event had put a path, without what was measured after the site had moved it on.
// The shard's own prediction follows the latest checks and traces.
func (q *inquiry) detourAtOnset(v *vantage, d routeset.Dest, from route.Route) detour.Prediction {
	reporting := v.Reporting(d)
	if len(reporting) == 0 {
		return detour.Prediction{}
	}
	l := q.e.p.state.Event(slices.Max(reporting))
	if q.books[l.ID] == nil {
		var joined []route.Addr
		for _, z := range route.Diff(q.e.Example.Old, q.e.Example.New) {
			joined = append(joined, z.Joined()...)
		}
		q.books[l.ID] = l.Detours.Without(joined, q.Cell.Hop)
		q.e.p.work += uint64(2 * l.Detours.Len())
	}
	guess, _ := q.books[l.ID].Predict(detour.Path{VP: v.Name, Old: from})
	return guess
}

// overtaken yields the paths that were first traced for an earlier event when this one had already moved them on,
// each with the route that it is predicted to have had in between.
func (q *inquiry) overtaken(a *account) iter.Seq2[routeset.Dest, route.Route] {
	return func(yield func(routeset.Dest, route.Route) bool) {
		for d, stack := range a.v.detours {
			top := stack[len(stack)-1]
			if len(stack) > 1 && top.by.over && top.by.ID == q.e.ID && !top.from.Crosses(q.Cell.Hop) {
				top = stack[len(stack)-2] // a new leader finds that trace in both events
			}
			if top.by == q.e || top.by.over || top.by.Began >= q.Seen.Add(-claimLag) || top.by.joined[q.Cell.Hop] == 0 || top.from.Crosses(q.Cell.Hop) {
				continue
			}
			if measured, _ := a.v.Routes.Times(d); q.wasInForce(measured) && !a.v.crosses(d, q.Cell.Hop) && q.Empty() {
				if r := q.detourAtOnset(a.v, d, top.from).Route; r.Crosses(q.Cell.Hop) && !yield(d, r) {
					return
				}
			}
		}
	}
}

// wasInForce reports whether the site's paths were away at a time, in this round or an earlier one.
func (q *inquiry) wasInForce(at route.Time) bool {
	return at >= q.Seen.Add(-claimLag) || slices.ContainsFunc(q.e.Rounds, func(r event.Round) bool { return r.Began.Add(-claimLag) <= at && at <= r.Closed })
}

// detoured returns the paths that other events have moved, if they crossed the hop before or may since.
func (q *inquiry) detoured(a *account, crossing *roaring.Bitmap, later func() []*account) *roaring.Bitmap {
	doubtful := roaring.New()
	for d, stack := range a.v.detours {
		if slices.ContainsFunc(stack, func(was former) bool { return was.from.Crosses(q.Cell.Hop) }) {
			doubtful.Add(uint32(d))
		}
	}
	for _, o := range a.v.accounts {
		if o == a || o.reported.IsEmpty() || o.e.Began >= q.Seen.Add(-claimLag) {
			continue
		}
		if o.e.joined[q.Cell.Hop] > 0 {
			if untraced := roaring.AndNot(&o.reported, &o.traced); q.anyCross(a, untraced, later) {
				doubtful.Or(untraced)
				continue
			}
		}
		if o.e.mayHaveLeft(q.Cell.Hop) {
			doubtful.Or(roaring.And(&o.reported, crossing))
		}
	}
	return doubtful
}

// anyCross reports whether some paths are worth a prediction each, by an even sample of them.
func (q *inquiry) anyCross(a *account, paths *roaring.Bitmap, later func() []*account) bool {
	const sample = 64
	n := paths.GetCardinality()
	for i := uint64(0); i < sample && n > 4*sample; i++ {
		if d, _ := paths.Select(uint32(i * n / sample)); q.routeAtOnset(a, routeset.Dest(d), later).Crosses(q.Cell.Hop) {
			return true
		}
	}
	return n <= 4*sample
}

// part puts the members in order, and in groups.
func (g *gathering) part(a *account) *part {
	q, p, n := g.q, a.e.p, len(g.members)
	slices.Sort(g.members)
	t := &part{
		account: a, q: q, dests: make([]routeset.Dest, n), marks: make([]mark, n), groupOf: make([]int32, n), next: make([]int32, n),
		guests: g.guests, stride: watch.Stride(n), cursor: p.rng.IntN(n),
	}
	type key struct {
		way
		alike routeset.Dest
	}
	// An origin's destinations mostly lie together, so the index need only hold the present one's groups.
	index := map[key]int32{}
	for i, m := range g.members {
		d, w := routeset.Dest(m>>32), g.ways[uint32(m)]
		class := p.atlas.Class(d)
		if i > 0 && len(index) > 0 && class.Origin != t.group(int32(i-1)).class.Origin {
			if clear(index); len(t.groups) > 0 && i%1024 == 0 {
				index = map[key]int32{}
			}
		}
		at, ok := index[key{w, class.Alike}]
		if !ok {
			at, index[key{w, class.Alike}] = int32(len(t.groups)), int32(len(t.groups))
			t.groups = append(t.groups, group{row: w.row, class: class, ttl: w.ttl, first: -1, judgement: judgement{chance: float32(q.model.Rate())}})
		}
		grp := &t.groups[at]
		t.dests[i], t.groupOf[i], t.next[i], grp.first, grp.open = d, at, grp.first, int32(i), grp.open+1
		if p.weights.Of(p.table.Addr(d)) > 1 {
			t.heavy = append(t.heavy, int32(i))
		}
	}
	slices.SortStableFunc(t.heavy, func(i, j int32) int {
		return cmp.Compare(p.weights.Of(p.table.Addr(t.dests[j])), p.weights.Of(p.table.Addr(t.dests[i])))
	})
	for i := 0; i < len(t.groups) && !q.concluded; i++ {
		q.legPaths[t.groups[i].row.Leg] += int(t.groups[i].open)
	}
	t.inherit()
	t.inheritDoubts()
	a.parts, q.paths, q.groups = append(a.parts, t), q.paths+n, q.groups+len(t.groups)
	return t
}

// inherit starts from what the event already reports, so that a new leader takes nothing back before it has looked.
func (t *part) inherit() {
	if t.reported.IsEmpty() {
		return
	}
	unreported := make([]bool, len(t.groups))
	for i, d := range t.dests {
		switch {
		case t.traced.Contains(uint32(d)):
			t.set(int32(i), traced)
		case t.shown.Contains(uint32(d)):
			t.set(int32(i), checked)
		case !t.inherited.Contains(uint32(d)):
			unreported[t.groupOf[i]] = true
		}
	}
	for i, d := range t.dests {
		if g := t.group(int32(i)); !unreported[t.groupOf[i]] && t.inherited.CheckedRemove(uint32(d)) {
			g.standing, g.inherited = inferredMoved, true
		}
	}
	t.restate()
}
