package plan

import (
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

const (
	// A hop is followed if at most leadRatio paths cross it for each that has moved, and leadFloor more.
	// When one destination moves, it may leave a core link whose million other paths have no part in that.
	leadRatio = 20
	leadFloor = 200
	// causeBonus multiplies the ratio for what all of a wide event's changes have in common.
	causeBonus = 20
	// Beyond its cause, an event takes up to manyLeads, and one from each shard in leadEvery. Each makes twins scarcer.
	manyLeads = 96
	leadEvery = 400 * time.Millisecond
)

// affords reports whether a hop is worth following for an event that has moved so many of the shard's paths.
func (p *Planner) affords(hop route.Addr, size int) bool {
	return p.load(hop) <= leadFloor+leadRatio*size
}

// load estimates how many of the shard's paths cross a hop, those that events have moved onto it included.
func (p *Planner) load(hop route.Addr) int {
	n := p.crossing(hop)
	for _, q := range p.inquiries.large {
		n += q.panel.paths * int(max(q.hops[hop].joined, 0)) / max(q.lessons, 1)
	}
	return n
}

// size is about how many paths the event has moved in a shard that it concerns.
func (q *inquiry) size() int { return max(q.panel.paths, q.event.Paths/q.p.cfg.Shards) }

// leadsOf returns the hops of a zone that are worth following. The cause of a failure lies near one end or the other.
func (p *Planner) leadsOf(z route.Zone, size, most int) []route.Addr {
	leads := slices.DeleteFunc(z.Left(), func(h route.Addr) bool { return !p.uses(fanOut) || !p.affords(h, size) })
	if len(leads) > most && p.uses(learnRates) {
		leads = slices.Delete(leads, (most+1)/2, len(leads)-most/2)
	}
	return leads
}

// newLeads returns the hops that a change of the event gives reason to follow.
func (q *inquiry) newLeads(ch *change, z route.Zone) (leads []route.Addr) {
	p := q.p
	covered := q.leftLead(ch) || slices.ContainsFunc(ch.old.Hops, q.isHole) || ch.marks.Fit([]event.Marks{q.crossed}) > event.NoFit
	switch {
	case !p.uses(learnRates):
		leads = p.leadsOf(z, q.size(), 0)
	case !covered && ch.new.Stop != route.Loop && len(q.leads) < manyLeads && p.state.Now().Sub(q.led) > leadEvery:
		size := q.size()
		if q.event.Origin == 0 && len(z.Left()) == 1 && q.converging(ch.key.At) {
			// All the changes of a plain swap are alike, so they never add up to a cause beside another.
			size *= causeBonus
		}
		if leads = p.leadsOf(z, size, 2); len(leads) > 0 {
			q.led = p.state.Now()
		}
	}
	pointed, size := q.sharp(), causeBonus*q.size()
	if q.event.Origin != 0 && len(q.event.Causes) > 0 && q.lessons >= 3 {
		// A withdrawn route loses all its hops, and the link that lost it may be in the middle.
		pointed, size = q.event.Causes[0][:min(len(q.event.Causes[0]), event.SharpCause)], q.size()
	}
	for _, m := range pointed {
		if !m.Joined && p.uses(fanOut) && ch.old.Crosses(m.Hop) && m.Hop.Answers() && !q.leads[m.Hop] && !slices.Contains(leads, m.Hop) && p.affords(m.Hop, size) {
			leads = append(leads, m.Hop)
		}
	}
	return leads
}

// holeOf returns the last hop of a route that went dark, if it is worth following.
func (p *Planner) holeOf(ch *change, z route.Zone, size int) route.Addr {
	if ch.new.Stop != route.Dark || len(z.New) > 0 || !p.uses(learnRates) || !p.affords(z.Branch, size) {
		return route.Silent
	}
	return z.Branch
}

func (q *inquiry) isHole(hop route.Addr) bool {
	left, known := q.leads[hop]
	return known && !left
}

// sharp returns the marks of a wide event's causes that point to one place.
func (q *inquiry) sharp() (marks event.Marks) {
	for _, cause := range q.event.Causes {
		pointed := slices.DeleteFunc(slices.Clone(cause), func(m event.Mark) bool { return m.Joined != q.dark() })
		borders := slices.DeleteFunc(slices.Clone(pointed), func(m event.Mark) bool { return m.Hop.Answers() })
		if q.event.Origin == 0 && len(borders) <= event.SharpCause && len(pointed)-len(borders) <= event.SharpCause {
			marks = append(marks, pointed...)
		}
	}
	return marks
}

// followLeads spends a slice on the inquiries that are behind, a lead each in turn.
func (p *Planner) followLeads(now route.Time) {
	p.beginSlice(p.work + slice)
	for behind := slices.Clone(p.inquiries.live); len(behind) > 0 && !p.spent(); {
		behind = slices.DeleteFunc(behind, (*inquiry).caughtUp)
		for _, q := range behind {
			q.followNext(now)
		}
	}
}

func (q *inquiry) caughtUp() bool { return q.followed == len(q.event.Leads) }

func (q *inquiry) followNext(now route.Time) {
	lead := q.event.Leads[q.followed]
	q.followed++
	if id, ok := q.p.table.HopID(lead.Hop); ok && (q.p.uses(tomography) || !q.p.uses(learnRates)) {
		q.model.promote(q.model.hops, uint64(id), 1/float32(max(lead.Among, 1)))
	}
	for _, v := range q.p.vantages {
		q.followAt(v, lead)
		q.p.pause()
	}
	q.mentionDeparted(now, lead)
	q.enlist(lead)
	q.surprised = now
	q.touch(now)
}

// followAt makes candidates of a vantage point's paths that cross a lead: in the tree, as they were last traced,
// or on the detour of an earlier event.
func (q *inquiry) followAt(v *vantage, lead event.Lead) {
	if lead.Only != "" && lead.Only != v.Name {
		return
	}
	paths, others := roaring.New(), v.Routes.ThroughOverlay(lead.Hop)
	addSubtrees(paths, v.tree, v.tree.Find(lead.Hop)...)
	if d, ok := q.p.table.DestOf(lead.Hop); ok && v.Routes.Tracked().Contains(uint32(d)) {
		others = append(others, d)
	}
	traced := positionsOf(v.tree, others)
	differing := roaring.Xor(roaring.And(paths, v.Routes.Hidden()), traced)
	paths.Or(traced)
	paths.Or(q.detouredOnto(v, lead.Hop))
	if q.p.work += 100 + 4*uint64(len(others)); paths.IsEmpty() && len(others) == 0 {
		return
	}
	s := q.search(v)
	s.listed.Or(paths)
	s.astray.Or(differing)
	s.widen(paths)
	s.widened = true
	s.strays = append(s.strays, slices.DeleteFunc(slices.Clone(others), func(d routeset.Dest) bool { _, planted := v.tree.Pos(d); return planted })...)
}

// detouredOnto returns the paths that earlier events report and may have put on a hop.
func (q *inquiry) detouredOnto(v *vantage, hop route.Addr) *roaring.Bitmap {
	paths := roaring.New()
	for _, o := range q.earlier() {
		if s, l := o.existing(v), o.ledger(); s != nil && l != nil && o.hops[hop].joined > 0 {
			behind := roaring.New()
			for _, from := range l.Detours.Onto(hop) {
				addSubtrees(behind, v.tree, v.tree.Find(from)...)
				if id, ok := q.p.table.HopID(from); ok {
					q.model.promote(q.model.hops, uint64(id)|uint64(diverted), 1)
				}
			}
			paths.Or(roaring.And(behind, s.reported()))
			q.p.work += 1000
		}
	}
	return paths
}

// followCause widens the search to what a sharp cause points to but no lead covers: all the links of an AS border,
// and the other links into a router.
func (q *inquiry) followCause(now route.Time) {
	p := q.p
	if q.lessons < 3 && q.event.Paths < leadFloor || !p.uses(tomography) {
		return
	}
	for _, m := range q.sharp() {
		needs, known := q.pursued[m]
		if q.size() < needs || m.Only != "" || !known && len(q.pursued) >= 4*event.SharpCause {
			continue
		}
		var others []route.Addr
		ratio := leadRatio * causeBonus
		if m.Hop.Answers() {
			others, ratio = p.aliases([]route.Addr{m.Hop}), leadRatio
		}
		if !known {
			q.point(m, others)
		}
		q.pursued[m] = math.MaxInt
		for _, v := range p.vantages {
			paths := p.across(v.tree, m.Border)
			for _, hop := range others {
				addSubtrees(paths, v.tree, v.tree.Find(hop)...)
			}
			if n := int(paths.GetCardinality()); n > leadFloor+ratio*q.size() {
				q.pursued[m] = min(q.pursued[m], max((n-leadFloor)/ratio, 2*q.size())+1)
			} else if n > 0 {
				q.search(v).widen(paths)
			}
			p.pause()
		}
		q.touch(now)
	}
}

// point notes a border that the cause points to, or a hop with the other addresses of its router.
func (q *inquiry) point(m event.Mark, others []route.Addr) {
	if m.Hop.Answers() {
		q.beside = append(q.beside, others...)
		q.near = slices.Concat(q.near, others, q.p.aliases(q.p.before(m.Hop)))
	} else if m.Border[0] != 0 {
		q.crossed = append(q.crossed, m)
		q.model.promote(q.model.borders, borderKey(m.Border[0], m.Border[1]), 1)
	}
}

// across returns the paths that cross an AS border.
func (p *Planner) across(t *routeset.Tree, border [2]route.ASN) *roaring.Bitmap {
	paths := roaring.New()
	var within [route.MaxHops + 1]route.ASN
	for n := routeset.Node(1); border[0] != 0 && int(n) < t.Nodes(); n++ {
		was, is := within[t.Depth(n)-1], p.owners.of(p, t.HopID(n))
		if is == 0 {
			is = was
		}
		if within[t.Depth(n)] = is; [2]route.ASN{min(was, is), max(was, is)} == border {
			addSubtrees(paths, t, n)
			n = t.End(n) - 1
		}
	}
	if border[0] != 0 {
		p.work += uint64(t.Nodes() / 8)
	}
	return paths
}

// before returns a few of the hops that come just before one.
func (p *Planner) before(hop route.Addr) (hops []route.Addr) {
	const most = 8
	for _, v := range p.vantages {
		for _, n := range v.tree.Find(hop) {
			if h := v.tree.Hop(v.tree.Parent(n)); len(hops) < most && h.Answers() && !slices.Contains(hops, h) {
				hops = append(hops, h)
			}
		}
	}
	return hops
}

// aliases returns other addresses of the routers behind hops: those that lead on to the same next hops.
func (p *Planner) aliases(hops []route.Addr) []route.Addr {
	const most = 48
	var next, found []route.Addr
	add := func(list []route.Addr, h route.Addr) []route.Addr {
		if len(list) < most && h.Answers() && !h.Local() && !slices.Contains(list, h) {
			return append(list, h)
		}
		return list
	}
	visit := func(hops []route.Addr, do func(*routeset.Tree, routeset.Node)) {
		for _, h := range hops {
			for _, v := range p.vantages {
				for _, n := range v.tree.Find(h) {
					do(v.tree, n)
				}
			}
		}
	}
	visit(hops, func(t *routeset.Tree, n routeset.Node) {
		for c := n + 1; c < t.End(n) && len(next) < most; c = t.End(c) {
			next = add(next, t.Hop(c))
		}
	})
	visit(next, func(t *routeset.Tree, n routeset.Node) { found = add(found, t.Hop(t.Parent(n))) })
	return found
}
