package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// triage finds out, for a few probes each, which mismatches are signs of something larger.
type triage struct {
	// news holds the loose changes that may yet prove to be an event's, oldest first. Most loose ones are stale imports.
	news []*change
	// inherited are the changes that an earlier leader left undecided.
	inherited []*shard.Change
	// unruled are the changes that wait for the test of a balancer, whose probes may be held up for long.
	unruled []ruling
	// traces holds when a mismatch at each hop was last sent to be traced.
	traces map[route.Addr]route.Time
	ran    route.Time
	// contrasted is the time until which its rate of contrasts is spent.
	contrasted route.Time
}

// ruling rules on a change when it is due, unless that has been done.
type ruling struct {
	due  route.Time
	rule func(route.Time)
}

// suspect is a path that disagreed with its stored route at a TTL, or somewhere if that is zero.
type suspect struct {
	dest       routeset.Dest
	ttl, tries int
}

const (
	// mostSuspects wait for a trace. Nothing is lost beyond that: the shard keeps the doubt, and the chores come back to it.
	mostSuspects = 16
	// siftShare of the budget is the most mismatches whose likes are asked.
	siftShare = 0.04
	// traceGap spaces the traces of one hop's mismatches. In a large event's first seconds they all show the same.
	traceGap = 400 * time.Millisecond
)

// path is one vantage point's to one destination.
type path struct {
	v    *vantage
	dest routeset.Dest
}

// suspect asks a few like paths whether they have left the hop too. Most mismatches are stale imports, whose likes have not.
func (p *Planner) suspect(now route.Time, v *vantage, d routeset.Dest, r route.Route, ttl int, reply route.Addr) {
	ttl = min(ttl, len(r.Hops))
	hop, s := r.At(ttl), suspect{dest: d, ttl: ttl}
	if v.outdated(d) || p.refer(now, path{v, d}, r) || p.expected(v, d) {
		return
	}
	if !reply.Answers() && r.Stop != route.Reached || p.excused(path{v, d}, r, hop, reply) {
		v.chores.add(s)
		return
	}
	if !reply.Answers() {
		s.ttl = 0 // a remap would work back through the silence, a hop at a time
	}
	// More mismatches than stale imports give are a sign by themselves.
	if !spend(&v.sifted, now, siftShare*float64(v.budget)) {
		p.traceSoon(now, v, s, hop)
		return
	}
	if !reply.Answers() && hop == p.table.Addr(d) {
		ttl, hop = 0, route.Silent
	}
	likes := p.likes(v, d, ttl, hop)
	// One like path in twenty differs by chance. A route that we measured ourselves cannot be a stale import.
	waiting, wanted := len(likes), 1
	if imported, _ := v.Routes.Imported(d); imported {
		wanted = min(len(likes), 2)
	}
	if len(likes) == 0 || reply.Answers() && reply != p.table.Addr(d) && p.atlas.Paths(p.atlas.ID(reply)) == 0 && p.heard(hop) != 0 && p.atlas.Paths(p.atlas.ID(hop)) >= manyPaths {
		p.traceSoon(now, v, s, hop)
		return
	}
	verdict := func(now route.Time, moved bool) {
		if waiting--; moved {
			if wanted--; wanted == 0 {
				p.traceSoon(now, v, s, hop)
			}
		}
		if waiting == 0 && wanted > 0 {
			v.chores.add(s)
		}
	}
	for _, like := range likes {
		r, _ := like.v.Routes.Route(like.dest, nil)
		at := slices.Index(r.Hops, hop) + 1
		if !hop.Answers() {
			at = len(r.Hops)
		}
		if wanted <= 0 || !p.book(now, pace.Urgent, p.evenRate(), r.At(at), reply) {
			verdict(now, true) // the router is busy, so something is afoot
			continue
		}
		like.v.urgent = append(like.v.urgent, checkTask(like.dest, onward(r, at), probe.Triage, func(now route.Time, f *shard.Finding) {
			verdict(now, p.differs(r, f) && !p.excused(like, r, r.Expect(int(f.Result.TTL)), f.Result.Hop))
		}))
	}
}

func (p *Planner) traceSoon(now route.Time, v *vantage, s suspect, hop route.Addr) {
	if hop.Answers() && now.Sub(p.triage.traces[hop]) < traceGap {
		return
	}
	if p.triage.traces[hop] = now; len(v.suspects) == mostSuspects {
		pop(&v.suspects)
	}
	v.suspects = append(v.suspects, s)
}

// nextSuspect takes the newest first, since it is likeliest to be a sign of something that is still going on.
func (p *Planner) nextSuspect(now route.Time, v *vantage) (task, bool) {
	for i, s := range slices.Backward(v.suspects) {
		r, _ := v.Routes.Route(s.dest, nil)
		switch {
		case v.outdated(s.dest):
			v.suspects = slices.Delete(v.suspects, i, i+1)
		case v.busy[s.dest] == 0 && p.book(now, pace.Urgent, p.evenRate(), around(r, s.ttl)...):
			v.suspects = slices.Delete(v.suspects, i, i+1)
			t := traceTask(s.dest, s.ttl, probe.Triage)
			t.spreads, t.done = true, p.retryIfUnheard(v, s)
			return t, true
		}
	}
	return task{}, false
}

// retryIfUnheard has a suspect traced once more if the hop in question gave the trace no reply.
func (p *Planner) retryIfUnheard(v *vantage, s suspect) func(route.Time, *shard.Finding) {
	return func(now route.Time, f *shard.Finding) {
		if f != nil && f.Change == nil && f.Result.Missed.Has(s.ttl) && s.tries < 2 {
			s.tries++
			p.traceSoon(now, v, s, route.Silent)
		}
	}
}

// likes returns a few paths that cross a hop as one does: from its vantage point, and to its destination.
// If the hop is silent, the destination itself has fallen silent.
func (p *Planner) likes(v *vantage, d routeset.Dest, ttl int, hop route.Addr) (likes []path) {
	var buf [route.MaxHops + 1]route.Addr
	consider := func(o *vantage, d routeset.Dest, limit int) {
		if len(likes) >= limit || o.absent || o.outdated(d) || !p.mayProbe(o, d) || slices.Contains(likes, path{o, d}) {
			return
		}
		if r, _ := o.Routes.Route(d, buf[:0]); len(r.Hops) > 0 && (!hop.Answers() || r.Crosses(hop)) {
			likes = append(likes, path{o, d})
		}
	}
	for i, from := 0, p.rng.IntN(len(p.vantages)); i < min(len(p.vantages), 12); i++ {
		if o := p.vantages[(from+i)%len(p.vantages)]; o != v {
			consider(o, d, 2)
		}
	}
	limit, class := max(len(likes)+2, 3), p.atlas.Class(d)
	siblings := p.atlas.Dests(class.Origin)
	for i, from := 0, p.rng.IntN(len(siblings)+1); i < min(len(siblings), 12); i++ {
		if o := siblings[(from+i)%len(siblings)]; o != d && p.atlas.Class(o) == class && v.Routes.Has(o, ttl, hop) {
			consider(v, o, limit)
		}
	}
	// Neighbours in the tree share most of the route beyond the hop.
	if pos, ok := v.Routes.Tree().Pos(d); ok {
		for _, step := range []int{1, -1, 3, -3, 9, -9} {
			if at := int(pos) + step; at >= 0 && at < v.Routes.Tree().Paths() {
				consider(v, v.Routes.Tree().Dest(routeset.Pos(at)), limit)
			}
		}
	}
	return likes
}

// votes counts the trees' routes to a destination, and if siblings is set to those routed like it, that cross the old
// hop or any of the others. It reads the trees, which the change itself cannot have swayed yet.
func (p *Planner) votes(d routeset.Dest, siblings bool, old route.Addr, others ...route.Addr) (votes pool.Votes) {
	const most = 40
	if len(p.vantages) == 0 {
		return votes
	}
	class, dests := p.atlas.Class(d), []routeset.Dest{d}
	if all := p.atlas.Dests(class.Origin); siblings && p.atlas.AS(old) != class.Origin.AS() {
		for i, from := 0, p.rng.IntN(len(all)+1); i < min(len(all), most) && len(dests) < max(most/len(p.vantages), 6); i++ {
			if o := all[(from+i)%len(all)]; o != d && p.atlas.Class(o) == class {
				dests = append(dests, o)
			}
		}
	}
	ids := []routeset.HopID{p.atlas.ID(old)}
	for _, hop := range others {
		ids = append(ids, p.atlas.ID(hop))
	}
	nodes := make([][]routeset.Node, len(ids))
	for _, v := range p.vantages {
		tree, found := v.Routes.Tree(), 0
		for i, id := range ids {
			if nodes[i] = nil; p.atlas.Paths(id) > 0 && votes.Came < most {
				nodes[i] = tree.FindID(id)
			}
			found += len(nodes[i])
		}
		for i := 0; i < len(dests) && found > 0; i++ {
			pos, planted := tree.Pos(dests[i])
			if crossed := slices.IndexFunc(nodes, func(of []routeset.Node) bool { return planted && below(tree, of, pos) }); crossed >= 0 {
				votes.Came, votes.Old = votes.Came+1, votes.Old+1-min(crossed, 1)
			}
		}
	}
	p.work += uint64(len(dests) * len(p.vantages))
	return votes
}

// below reports whether a path crosses any of a hop's nodes.
func below(tree *routeset.Tree, nodes []routeset.Node, pos routeset.Pos) bool {
	_, found := slices.BinarySearchFunc(nodes, pos, func(n routeset.Node, pos routeset.Pos) int {
		if lo, hi := tree.Span(n); pos < lo {
			return 1
		} else if pos >= hi {
			return -1
		}
		return 0
	})
	return found
}

// zoneVotes says how usual a zone's old way was among the like routes that came to its branch.
func (p *Planner) zoneVotes(d routeset.Dest, z route.Zone) pool.Votes {
	left := z.Left()
	if len(left) == 0 || !z.Branch.Answers() || left[0] == p.table.Addr(d) {
		return pool.Votes{}
	}
	// Whatever crosses the first new hop has come from the branch's router, by any of its addresses.
	next := route.Silent
	if len(z.New) > 0 && len(z.Old) > 0 && z.Old[0].Answers() && p.router(p.atlas.Before(p.atlas.ID(z.New[0]))) == p.router(z.Branch) {
		next = z.New[0]
	}
	return p.votes(d, true, left[0], z.Branch, next)
}
