package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

const (
	// staleCrowd is how many of a shard's imported routes may share a hop that was gone before we began.
	staleCrowd = 24
	// outvote is how many routes must have a zone's new side, for each that has its old one, to call it stale.
	outvote = 4
)

// corrects reports whether a change merely corrects an import that was wrong from the start.
func (p *Planner) corrects(ch *change) bool {
	if !ch.imported {
		return false
	}
	if !ch.ownFlow && !p.heard(ch) {
		return true
	}
	return p.uses(corrections) && !slices.ContainsFunc(p.zones(ch.old, ch.new), func(z route.Zone) bool { return !p.stale(ch, z) })
}

// heard reports whether every hop that the path left has answered us. Until then, a route that was measured
// on another flow may differ from ours by load balancing alone.
func (p *Planner) heard(ch *change) bool {
	return !slices.ContainsFunc(ch.marks, func(m event.Mark) bool {
		id, ok := p.table.HopID(m.Hop)
		return !m.Joined && m.Hop.Answers() && (!ok || !p.links.wasSeen(id))
	})
}

// otherFlow reports whether the change on trial is just a balancer's other branch: the import was measured on
// another flow than ours, other imports know the new branch, and the old one is still in use.
func (p *Planner) otherFlow(t *trial) bool {
	ch, unknown := t.changes[0], func(h route.Addr) bool { return p.crossing(h) == 0 }
	return ch.imported && !ch.ownFlow && t.stayed > 0 && !ch.new.Stop.Broken() && !slices.ContainsFunc(t.zone.Joined(), unknown)
}

// stale reports whether the other stored routes knew of a zone's change already. A router sends like paths the
// same way, so if they took the new side while this one had the old, this one was out of date.
func (p *Planner) stale(ch *change, z route.Zone) bool {
	if !ch.imported || ch.new.Stop.Broken() {
		return false
	}
	left, joined := z.Left(), z.Joined()
	onOld := sharing(ch.v.tree, ch.old, z.OldAt+len(z.Old)+1)
	if sharing(ch.v.tree, ch.new, z.NewAt+len(z.New)+1) > outvote*onOld {
		return true
	}
	if len(joined) > 0 && onOld <= 2 {
		if onOld, onNew := p.witnesses(ch, left, joined); onNew > outvote*onOld {
			return true
		}
	}
	busiest := 0
	for _, h := range joined {
		n := p.crossing(h)
		if n == 0 {
			return false // no import knew of it
		}
		busiest = max(busiest, n)
	}
	return slices.ContainsFunc(left, func(h route.Addr) bool {
		id, _ := p.table.HopID(h)
		n := p.links.crossing(id)
		return !p.links.wasSeen(id) && (n < staleCrowd || busiest > 2*outvote*n) && !p.corroborated(ch, h)
	})
}

// corroborated reports whether too many like paths cross a hop for all of them to be stale.
func (p *Planner) corroborated(ch *change, hop route.Addr) bool {
	crossing, all := [2]int{}, [2]int{}
	p.likePaths(path{ch.v, ch.key.Dest}, func(v *vantage, r route.Route) {
		kind := 0
		if v == ch.v {
			kind = 1
		}
		if all[kind]++; r.Crosses(hop) {
			crossing[kind]++
		}
	})
	return crossing[0] >= max(2, all[0]/6) || crossing[1] >= max(2, all[1]/4)
}

// sharing counts the paths in a tree whose first n hops are those of r, leaving out its destination.
func sharing(t *routeset.Tree, r route.Route, n int) int {
	if n >= len(r.Hops) && r.Stop == route.Reached {
		n = len(r.Hops) - 1
	}
	hops := route.Trim(r.Hops[:min(n, len(r.Hops))])
	if len(hops) == 0 {
		return 0
	}
	for _, node := range t.Find(hops[len(hops)-1]) {
		at, depth := node, len(hops)
		for t.Depth(node) == len(hops) && depth > 0 && (t.Hop(at) == hops[depth-1] || !hops[depth-1].Answers()) {
			at, depth = t.Parent(at), depth-1
		}
		if lo, hi := t.Span(node); depth == 0 {
			return int(hi - lo)
		}
	}
	return 0
}

// witnesses counts the like paths that cross all of each side of a zone.
func (p *Planner) witnesses(ch *change, left, joined []route.Addr) (onOld, onNew int) {
	p.likePaths(path{ch.v, ch.key.Dest}, func(_ *vantage, r route.Route) {
		if crossesAll(r, joined) {
			onNew++
		} else if crossesAll(r, left) {
			onOld++
		}
	})
	return onOld, onNew
}

// likePaths visits the imports of the same destination from other vantage points, and of its origin AS from this one.
func (p *Planner) likePaths(pa path, visit func(*vantage, route.Route)) {
	const most = 24
	var buf [route.MaxHops]route.Addr
	ask := func(like path) {
		if r, ok := like.planted(buf[:0]); ok && like != pa {
			visit(like.v, r)
		}
	}
	for _, v := range p.vantages[:min(len(p.vantages), most)] {
		ask(path{v, pa.dest})
	}
	if int(pa.dest) < len(p.origins.of) {
		kin := p.origins.dests[p.origins.of[pa.dest]]
		for _, other := range kin[:min(len(kin), most)] {
			ask(path{pa.v, other})
		}
	}
}

// crossing returns how many of the shard's paths crossed the hop when the trees were built.
func (p *Planner) crossing(hop route.Addr) int {
	id, ok := p.table.HopID(hop)
	if !ok {
		return 0
	}
	return p.links.crossing(id)
}

// vouches reports whether a change fits the event so well that it is part of it even if it looks like a correction.
// An event made mostly of such changes is itself just a patch of stale imports, and vouches for none.
func (q *inquiry) vouches(fit event.Fit) bool {
	return q != nil && fit >= event.OneSide && q.staleness <= 2
}

// mended returns a change without the zones that only correct its import, if it has others too.
// Triage would otherwise test the wrong zone, and the event take on marks that are none of its own.
func (p *Planner) mended(ch *change) *change {
	zones := route.Diff(ch.old, ch.new)
	if !ch.imported || len(zones) < 2 || !p.uses(corrections) {
		return ch
	}
	old, left := ch.old.Clone(), len(zones)
	for _, z := range slices.Backward(zones) {
		if z.Join.Answers() && p.stale(ch, z) {
			old.Hops, left = slices.Replace(old.Hops, z.OldAt, z.OldAt+len(z.Old), z.New...), left-1
		}
	}
	if left == 0 || left == len(zones) {
		return ch
	}
	mended := p.newChange(ch.v, ch.key, old, ch.new)
	mended.since, mended.imported, mended.ownFlow = ch.since, ch.imported, ch.ownFlow
	return mended
}
