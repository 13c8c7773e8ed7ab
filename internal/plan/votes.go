package plan

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// Stale imports that share a detour are neighbours in the tree, and bear each other out as the paths of an event do.
// But a router sends like paths the same way, so before an event its old side was the rule, and theirs is the exception.

// voters is how many paths through a zone have their like paths counted. Among thousands of zones, the few like paths
// of a single one are often stale together.
const voters = 8

// votes counts the stored routes that had a stretch, among all that could have.
type votes struct{ with, all int }

func (v *votes) add(paths int, with bool) {
	if v.all += paths; with {
		v.with += paths
	}
}

func (v votes) lost() bool { return v.all > outvote*max(v.with, 1) }

// outvoted reports whether the old side of a zone was the exception among the imports.
func (p *Planner) outvoted(ch *change, z route.Zone) bool {
	left, unknown := z.Left(), func(h route.Addr) bool { return p.crossing(h) == 0 }
	own := path{ch.v, ch.key.Dest}
	if r, _ := own.planted(nil); !p.uses(corrections) || ch.new.Stop.Broken() || slices.ContainsFunc(z.Joined(), unknown) || !crossesAll(r, left) {
		return false
	}
	// Behind many balancers every stretch is rare, so the new one must be known there too.
	joined := z.Joined()
	known := len(joined) == 0 || p.between(own, z.Branch, joined[len(joined)-1:], z.Join).with > 0
	return known && (p.between(own, z.Branch, left, z.Join).lost() || p.atFork(own, z.Branch, left[0]).lost()) ||
		p.phantom(own, left) || p.scattered(own, left[0])
}

// atFork takes a few of the paths that share a route as far as a hop, and counts their twins that come to the same
// branch by whether they go on to that hop. Within its origin AS, each destination has a way of its own.
func (p *Planner) atFork(pa path, branch, hop route.Addr) (n votes) {
	t := pa.v.tree
	own, _ := t.Pos(pa.dest)
	for _, node := range t.Find(hop) {
		lo, hi := t.Span(node)
		for pos := lo; lo <= own && own < hi && pos < hi; pos += 1 + (hi-lo)/voters {
			voter := path{pa.v, t.Dest(pos)}
			if p.cfg.ASOf(branch) == p.origins.asOf(voter.dest) {
				continue
			}
			p.likePaths(voter, func(v *vantage, r route.Route) {
				if branch.Answers() && r.Crosses(branch) && !branch.Local() || v == pa.v && (!branch.Answers() || r.Crosses(branch)) {
					n.add(1, r.Crosses(hop))
				}
			})
		}
	}
	return n
}

// phantom reports whether the least used hop of a stretch has never answered, and is rare among the like paths of those that cross it.
func (p *Planner) phantom(pa path, stretch []route.Addr) bool {
	hop := slices.MinFunc(stretch, func(a, b route.Addr) int { return cmp.Compare(p.crossing(a), p.crossing(b)) })
	if id, _ := p.table.HopID(hop); p.links.wasSeen(id) || p.crossing(hop) >= staleCrowd {
		return false
	}
	twins, sameDest := p.amongLike(pa, hop)
	return sameDest.lost() && outvote*twins.with <= twins.all
}

// scattered reports whether a hop has many paths, but only the odd one of any destination or set of twins.
// So it is with the detour of all the stale imports of a busy link, even if a few paths really take it.
func (p *Planner) scattered(pa path, hop route.Addr) bool {
	if p.crossing(hop) < leadFloor || p.origins.asOf(pa.dest) == 0 {
		return false
	}
	odd := func(v votes) bool { return v.all > 2*outvote*max(v.with, voters/2) }
	twins, sameDest := p.amongLike(pa, hop)
	return odd(twins) && odd(sameDest)
}

// amongLike draws paths through a hop, and counts which of their twins, and of the paths to their destinations, cross it too.
func (p *Planner) amongLike(pa path, hop route.Addr) (twins, sameDest votes) {
	for _, voter := range p.through(hop, pa.v) {
		p.likePaths(voter, func(v *vantage, r route.Route) {
			if v == voter.v {
				twins.add(1, r.Crosses(hop))
			} else {
				sameDest.add(1, r.Crosses(hop))
			}
		})
	}
	return twins, sameDest
}

func crossesAll(r route.Route, hops []route.Addr) bool {
	return !slices.ContainsFunc(hops, func(h route.Addr) bool { return !r.Crosses(h) })
}

// planted returns the route that the path has in its tree.
func (pa path) planted(buf []route.Addr) (route.Route, bool) {
	pos, ok := pa.v.tree.Pos(pa.dest)
	if !ok {
		return route.Route{}, false
	}
	return pa.v.tree.Route(pos, buf), true
}

// through draws a few paths that crossed a hop, from one vantage point and then from the next ones.
func (p *Planner) through(hop route.Addr, first *vantage) (paths []path) {
	for i := 0; i < len(p.vantages) && len(paths) < voters && (i == 0 || !hop.Local()); i++ {
		v := p.vantages[(first.Index+i)%len(p.vantages)]
		nodes := v.tree.Find(hop)
		for k := 0; k < voters && len(nodes) > 0; k++ {
			lo, hi := v.tree.Span(nodes[p.rng.IntN(len(nodes))])
			if pa := (path{v, v.tree.Dest(lo + routeset.Pos(p.rng.IntN(int(hi-lo))))}); !slices.Contains(paths, pa) {
				paths = append(paths, pa)
			}
		}
	}
	return paths
}

// between counts the routes from branch to join by whether they cross a stretch. Where the stretch runs to the end of
// the path, those are the routes to its destination.
func (p *Planner) between(pa path, branch route.Addr, stretch []route.Addr, join route.Addr) (n votes) {
	const mostNodes = 16
	var buf [route.MaxHops]route.Addr
	count := func(v *vantage, pos routeset.Pos, paths int) {
		if r := v.tree.Route(pos, buf[:0]); !branch.Answers() || r.Crosses(branch) {
			n.add(paths, crossesAll(r, stretch))
		}
		p.work += 16
	}
	for _, v := range p.vantages {
		switch {
		case v != pa.v && (!branch.Answers() || branch.Local() || join.Local()):
		case !join.Answers() || join == p.table.Addr(pa.dest):
			if pos, ok := v.tree.Pos(pa.dest); ok {
				count(v, pos, 1)
			}
		default:
			nodes := v.tree.Find(join)
			for i := 0; i < len(nodes); i += 1 + len(nodes)/mostNodes {
				lo, hi := v.tree.Span(nodes[i])
				count(v, lo, int(hi-lo))
			}
		}
	}
	return n
}
