package plan

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// lookCost is the work of predicting one path's route.
const lookCost = 100

// following is an inquiry's progress in finding the paths that cross its leads. On the detour of a large event that
// means predicting the route of every path which that one moved. So it is done a slice at a time, and for all
// the waiting leads together.
type following struct {
	// followed holds how many leads each vantage point's search covers, and covered how many the inquiry does.
	followed []int
	covered  int
	// next is the vantage point whose turn it is, and scan its unfinished work.
	next int
	scan *scan
	// served is the work done since it last had nothing to do.
	served uint64
}

// scan finds the paths of one vantage point that crossed some leads when the event began.
type scan struct {
	v     *vantage
	upTo  int
	leads []*crossers
	// left holds the positions whose routes are still to be looked at.
	left []uint32
}

// crossers is what a scan knows of one lead.
type crossers struct {
	lead event.Lead
	// stored paths cross it on paper. Of those, the gone ones were moved off it by another event.
	stored, gone *roaring.Bitmap
	// The tree may be wrong about the odd paths, of which those in on have been found to cross it.
	odd, on *roaring.Bitmap
}

// followLeads spends a slice on the inquiries that are behind. Those served least go first, so a costly one delays no other.
func (p *Planner) followLeads(now route.Time) {
	behind := slices.DeleteFunc(slices.Clone(p.inquiries.live), (*inquiry).caughtUp)
	slices.SortStableFunc(behind, func(a, b *inquiry) int { return cmp.Compare(a.following.served, b.following.served) })
	p.beginSlice(p.work + slice)
	for _, q := range behind {
		began := p.work
		q.follow(now, false)
		if q.following.served += p.work - began; q.caughtUp() {
			q.following.served = 0
		}
	}
}

func (q *inquiry) caughtUp() bool { return !q.resuming && q.following.covered == len(q.event.Leads) }

// follow carries on until every lead is covered or the slice is spent. An event that is over cannot wait,
// and sets aside the paths that it would have had to predict.
func (q *inquiry) follow(now route.Time, over bool) {
	f, vantages, leads := &q.following, q.p.vantages, q.event.Leads
	if grow := len(vantages) - len(f.followed); grow > 0 {
		f.followed = append(f.followed, make([]int, grow)...)
	}
	if over {
		f.scan = nil
	}
	reached := len(leads)
	for range vantages {
		if v := vantages[f.next]; f.followed[v.Index] < len(leads) && !q.followAt(now, v, over) {
			break
		}
		f.next = (f.next + 1) % len(vantages)
	}
	for _, n := range f.followed {
		reached = min(reached, n)
	}
	// This comes last, so that it sees the paths that left a lead while the scans were under way.
	for ; f.covered < reached && (over || !q.p.spent()); f.covered++ {
		q.p.pause()
		q.setAside(now, f.covered)
		q.mentionDeparted(now, leads[f.covered])
		q.p.work += 4 * uint64(len(q.p.triage.recent))
		q.touch(now)
	}
	q.resuming = q.resuming && reached == 0 && len(leads) > 0
}

// followAt works on a vantage point's scan, and reports whether that is done.
func (q *inquiry) followAt(now route.Time, v *vantage, over bool) bool {
	f := &q.following
	for f.scan == nil || len(f.scan.left) > 0 {
		q.p.pause()
		switch {
		case !over && q.p.spent():
			return false
		case f.scan == nil:
			f.scan = q.newScan(v, over)
		default:
			q.look(f.scan)
		}
	}
	for _, c := range f.scan.leads {
		q.p.pause()
		q.split(v, c)
	}
	f.followed[v.Index], f.scan, q.surprised = f.scan.upTo, nil, now
	q.touch(now)
	return true
}

// refollow starts again at a vantage point whose tree is new.
func (q *inquiry) refollow(v *vantage) {
	f := &q.following
	if v.Index < len(f.followed) {
		f.followed[v.Index] = 0
	}
	if f.scan != nil && f.scan.v == v {
		f.scan = nil
	}
	q.resuming = true
}

func (q *inquiry) newScan(v *vantage, over bool) *scan {
	sc, odd := &scan{v: v, upTo: len(q.event.Leads)}, roaring.New()
	for _, lead := range q.event.Leads[q.following.followed[v.Index]:] {
		if lead.Only != "" && lead.Only != v.Name {
			continue
		}
		q.p.pause()
		c := q.onPaper(v, lead)
		q.allowForOthers(v, c, over)
		if q.p.work += 200; !c.stored.IsEmpty() || !c.odd.IsEmpty() {
			sc.leads = append(sc.leads, c)
			odd.Or(c.odd)
		}
	}
	sc.left = odd.ToArray()
	return sc
}

// onPaper finds the paths whose route in the tree, or in the overlay, crosses a lead.
func (q *inquiry) onPaper(v *vantage, lead event.Lead) *crossers {
	c := &crossers{lead: lead, stored: roaring.New(), gone: roaring.New(), on: roaring.New()}
	addCrossing(c.stored, v.tree, lead.Hop)
	c.odd = roaring.And(c.stored, v.Routes.Hidden())
	others := v.Routes.ThroughOverlay(lead.Hop)
	if d, ok := q.p.table.DestOf(lead.Hop); ok && v.Routes.Tracked().Contains(uint32(d)) {
		others = append(others, d)
	}
	for _, d := range others {
		if pos, ok := v.tree.Pos(d); ok {
			c.odd.Add(uint32(pos))
		} else {
			q.search(v).putAside(d)
		}
	}
	c.stored.Or(c.odd)
	q.p.work += c.stored.GetCardinality()/8 + 4*uint64(len(others))
	return c
}

// allowForOthers marks the paths that earlier events have moved off a lead, or may have moved off or onto it.
func (q *inquiry) allowForOthers(v *vantage, c *crossers, over bool) {
	hop := c.lead.Hop
	for _, o := range q.p.inquiries.live {
		s, r := o.existing(v), o.hops[hop]
		if s == nil || o.event.Began >= q.event.Began || r.left+r.joined <= 0 {
			continue
		}
		moved := s.reported()
		if over || o.power(hop) > 0.98 {
			c.gone.Or(roaring.And(moved, c.stored))
		} else {
			c.odd.Or(roaring.And(moved, c.stored))
		}
		if !over {
			c.odd.Or(roaring.And(moved, o.detouredOnto(v.tree, hop)))
		}
		q.p.work += 1000
	}
}

// look works out the routes of the next few paths.
func (q *inquiry) look(sc *scan) {
	byHop := map[route.Addr]*crossers{}
	for _, c := range sc.leads {
		byHop[c.lead.Hop] = c
	}
	var buf [route.MaxHops]route.Addr
	n := min(len(sc.left), 512)
	for _, x := range sc.left[:n] {
		d := sc.v.tree.Dest(routeset.Pos(x))
		r, sure := q.before(sc.v, d, buf[:0])
		o := q.p.owner(sc.v, d)
		for _, hop := range r.Hops {
			if c := byHop[hop]; c != nil && (sure || o == nil || o.hops[hop].left == 0) {
				c.on.Add(x)
			}
		}
	}
	sc.left = sc.left[n:]
	q.p.work += uint64(n * lookCost)
}

// split makes candidates of the paths that crossed a lead, in groups of their own, and sets aside those that did so only on paper.
func (q *inquiry) split(v *vantage, c *crossers) {
	c.on.And(c.odd)
	crossing := roaring.AndNot(c.stored, roaring.Or(c.odd, c.gone))
	crossing.Or(c.on)
	if c.stored.AndNot(crossing); !c.stored.IsEmpty() {
		s := q.search(v)
		s.aside.Or(c.stored)
		s.dirty, s.widened = true, true
	}
	if crossing.IsEmpty() {
		return
	}
	s := q.search(v)
	s.widen(crossing)
	q.p.work += 50 * uint64(len(s.groups))
	for _, g := range s.groups {
		if g.pool.broad || !g.paths.Intersects(crossing) {
			continue
		}
		part := roaring.And(g.paths, crossing)
		g.paths.AndNot(part)
		g.current = false
		if g.pool.sig == 0 && !q.resuming {
			// Those were probed for being suspect, and without knowing where to look.
			s.found.Or(roaring.And(part, &s.seen[moved]))
			s.forget(roaring.And(part, &s.seen[stayed]))
		}
		s.groups = append(s.groups, &group{pool: q.narrower(g.pool, c.lead), paths: part})
	}
	s.groups = append(s.groups[:1], slices.DeleteFunc(s.groups[1:], func(g *group) bool { return g.paths.IsEmpty() && g.counted == counts{} })...)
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
