package plan

import (
	"hash/fnv"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// signature names a set of leads. Zero is the empty set: paths that are suspect only by their destination.
type signature uint64

// group is the paths of one vantage point that cross exactly the same leads.
type group struct {
	pool  *pool
	paths *roaring.Bitmap
	// counted is what the group last added to its pool.
	counted counts
}

// counts sums up samples. Found paths were not picked but ran into, so they say nothing about rates.
type counts struct{ moved, stayed, found, paths int }

// pool is what all the shard's groups with one signature have shown.
type pool struct {
	counts
	sig   signature
	leads []route.Addr
	// share is how much of a zone its paths cross.
	share float64
	prior float64
	// shared counts the moved paths, of any pool, behind a hop that this one crosses and that no path has kept.
	shared int
	// broad says that those were many, and of several origins.
	broad bool
}

const (
	leadPrior    = 0.3
	suspectPrior = 0.05
)

// evidence counts the moved paths that speak for the pool. A large one needs a few of its own before it borrows.
func (pl *pool) evidence() int {
	if pl.stayed > 0 && !pl.ruled() || !pl.broad && pl.moved < min(3, pl.paths/32) {
		return pl.moved
	}
	return max(pl.moved, min(pl.shared, 400))
}

// ruled reports whether the pool lies behind a failed link, and has no more stays than stale imports would cause.
func (pl *pool) ruled() bool { return pl.broad && pl.stayed <= 1+pl.moved/16 }

// rate estimates the share of the pool's paths that moved.
func (pl *pool) rate() float64 {
	const strength = 1.5
	movedN := pl.evidence()
	return (float64(movedN) + pl.prior*strength) / (float64(movedN+pl.stayed) + strength)
}

// proven reports whether enough of the pool's paths have moved to infer anything of the rest.
func (pl *pool) proven() bool {
	return pl.evidence() >= 8 && pl.sig != 0 || pl.moved >= 200
}

func (pl *pool) pure() bool { return pl.stayed == 0 || pl.moved+pl.found == 0 || pl.ruled() }

func (q *inquiry) suspects() *pool {
	if q.pools[0] == nil {
		q.pools[0] = &pool{prior: suspectPrior}
	}
	return q.pools[0]
}

// narrower returns the pool of the paths in from that also cross the lead.
func (q *inquiry) narrower(from *pool, lead event.Lead) *pool {
	h := fnv.New64a()
	h.Write(lead.Hop[:])
	sig := from.sig + signature(h.Sum64())
	if q.pools[sig] == nil {
		q.pools[sig] = &pool{
			sig: sig, leads: append(slices.Clone(from.leads), lead.Hop),
			share: min(1, from.share+1/float64(max(lead.Among, 1))), prior: min(max(from.rate(), leadPrior), 0.8), shared: from.shared, broad: from.broad,
		}
		q.poolList = append(q.poolList, q.pools[sig])
		if from.sig == 0 {
			q.pools[sig].prior = leadPrior
		}
		for _, hop := range q.pools[sig].leads {
			q.byLead[hop] = append(q.byLead[hop], q.pools[sig])
		}
	}
	return q.pools[sig]
}

// overlapping returns the earlier events that moved paths off or onto a hop.
func (q *inquiry) overlapping(hop route.Addr) []*inquiry {
	var others []*inquiry
	for _, o := range q.p.inquiries.live {
		if r := o.hops[hop]; o.event.Began < q.event.Began && r.left+r.joined > 0 {
			others = append(others, o)
		}
	}
	return others
}

// followLead makes candidates of a vantage point's paths that crossed the lead when the event began.
func (q *inquiry) followLead(v *vantage, lead event.Lead, others []*inquiry) {
	if lead.Only != "" && lead.Only != v.Name {
		return
	}
	crossing := q.crossing(v, lead.Hop, others)
	if crossing.IsEmpty() {
		return
	}
	s := q.search(v)
	s.widen(crossing)
	for _, g := range s.groups {
		if g.pool.broad || !g.paths.Intersects(crossing) {
			continue
		}
		part := roaring.And(g.paths, crossing)
		g.paths.AndNot(part)
		s.found.Or(roaring.And(part, &s.steered))
		if g.pool.sig == 0 && !q.resuming {
			// Those were probed for being suspect, and without knowing where to look.
			s.found.Or(roaring.And(part, &s.seen[moved]))
			s.forget(roaring.And(part, &s.seen[stayed]))
		}
		s.groups = append(s.groups, &group{pool: q.narrower(g.pool, lead), paths: part})
	}
}

// crossing returns the positions of the paths that were believed to cross a hop.
func (q *inquiry) crossing(v *vantage, hop route.Addr, others []*inquiry) *roaring.Bitmap {
	t, set := v.tree, roaring.New()
	addCrossing(set, t, hop)
	q.p.work += set.GetCardinality() / 8

	// The tree may be wrong about paths that changed since it was built, or that other events have moved.
	odd := slices.Clone(v.Routes.ThroughOverlay(hop))
	if d, ok := q.p.table.DestOf(hop); ok && v.Routes.Tracked().Contains(uint32(d)) {
		odd = append(odd, d)
	}
	if overlay := v.Routes.Overlay(); set.GetCardinality() < overlay.GetCardinality() {
		for pos := range roaring.Values(set) {
			if d := t.Dest(routeset.Pos(pos)); overlay.Contains(uint32(d)) {
				odd = append(odd, d)
			}
		}
	} else {
		for d := range roaring.Values(overlay) {
			if pos, ok := t.Pos(routeset.Dest(d)); ok && set.Contains(uint32(pos)) {
				odd = append(odd, routeset.Dest(d))
			}
		}
	}
	off, stored := roaring.New(), len(odd)
	for _, o := range others {
		s := o.existing(v)
		if s == nil {
			continue
		}
		moved := s.reported()
		check := roaring.And(moved, o.detouredOnto(t, hop))
		if o.power(hop) > 0.98 {
			off.Or(roaring.And(moved, set))
		} else {
			check.Or(roaring.And(moved, set))
		}
		odd = append(odd, s.dests(check)...)
	}
	q.p.work += 20 * uint64(len(odd))
	var buf [route.MaxHops]route.Addr
	on := roaring.New()
	for i, d := range odd {
		r, sure := q.before(v, d, buf[:0])
		pos, planted := t.Pos(d)
		switch o := q.p.owner(v, d); {
		case !planted:
			q.search(v).putAside(d)
		case r.Crosses(hop) && (sure || o == nil || o.hops[hop].left == 0):
			on.Add(uint32(pos))
		case i < stored || set.Contains(uint32(pos)):
			off.Add(uint32(pos))
		}
	}
	if !off.IsEmpty() {
		s := q.search(v)
		s.aside.Or(off)
		s.dirty, s.widened = true, true
	}
	set.AndNot(off)
	set.Or(on)
	return set
}

// detouredOnto returns the paths of a tree that have a detour through a hop to choose from.
func (q *inquiry) detouredOnto(t *routeset.Tree, hop route.Addr) *roaring.Bitmap {
	paths := roaring.New()
	if l := q.ledger(); l != nil && q.hops[hop].joined > 0 {
		for _, from := range l.Detours.Onto(hop) {
			addCrossing(paths, t, from)
		}
	}
	return paths
}

func addCrossing(paths *roaring.Bitmap, t *routeset.Tree, hop route.Addr) {
	for _, n := range t.Find(hop) {
		lo, hi := t.Span(n)
		paths.AddRange(uint64(lo), uint64(hi))
	}
}

// setAside accounts for the paths that crossed a lead when the event began, and have changed since.
func (q *inquiry) setAside(now route.Time, nth int) {
	lead := q.event.Leads[nth]
	concerned := func(v *vantage) bool { return lead.Only == "" || lead.Only == v.Name }
	for _, ch := range q.p.triage.recent {
		// The tree still has an imported route, unless it has been rebuilt since.
		if ch.imported && ch.key.At > ch.v.frozen && (ch.placed || ch.key.At < q.event.Began) || !concerned(ch.v) || !ch.old.Crosses(lead.Hop) && !ch.stored.Crosses(lead.Hop) {
			continue
		}
		q.search(ch.v).putAside(ch.key.Dest)
		left := ch.old.Crosses(lead.Hop) && !ch.new.Crosses(lead.Hop) && q.p.triage.latest[path{ch.v, ch.key.Dest}] == ch
		if !ch.placed && left && ch.key.At >= q.event.Began && ch.marks.Fit(q.event.Causes) == event.Whole && !q.p.corrects(ch) {
			q.adopt(now, ch)
		}
	}
	for _, ch := range slices.Backward(q.p.triage.earlier) {
		if ch.key.At < q.event.Began {
			break
		}
		if concerned(ch.v) && ch.stored.Crosses(lead.Hop) {
			q.search(ch.v).putAside(ch.key.Dest)
		}
	}
	for _, d := range q.p.legacy.left[lead.Hop] {
		q.mention(now, lead, d)
	}
}

// putAside has the ledger mention a path that intersects a zone on paper, if nothing else does.
func (s *search) putAside(d routeset.Dest) {
	if pos, ok := s.tree.Pos(d); ok {
		s.aside.Add(uint32(pos))
	} else {
		s.strays = append(s.strays, d)
	}
	s.dirty, s.widened = true, true
}

// before returns the route that a path would have without this event, and whether a probe can be held against it.
func (q *inquiry) before(v *vantage, d routeset.Dest, buf []route.Addr) (route.Route, bool) {
	if s := q.existing(v); s != nil {
		if r, ok := s.before[d]; ok {
			return r, true
		}
	}
	if r, ok := v.restoring[d]; ok {
		return r, true
	}
	r, ok := v.Routes.Route(d, buf)
	if ch := q.p.triage.latest[path{v, d}]; ch != nil && !ch.placed && q.leftLead(ch) && ch.key.At >= q.event.Began.Add(-event.Hindsight) {
		// It has changed, whatever triage makes of that, so finding it on its new route would prove nothing.
		return r, false
	}
	switch o := q.p.owner(v, d); {
	case o == nil || o == q:
		return r, ok
	case o.event.Began > q.event.Began && o.traced(v, d):
		return o.existing(v).before[d], false
	case o.event.Began > q.event.Began:
		return r, false
	case o.traced(v, d):
		return r, ok
	default:
		doubt, _ := v.Doubt(d)
		if doubt.At >= q.event.Began.Add(-resendAfter) {
			doubt.TTL = 0
		}
		if guess := o.guess(r, doubt.TTL, doubt.Hop); guess.Found {
			return guess.Route, true
		}
		return r, false
	}
}
