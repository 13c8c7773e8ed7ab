package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// poll counts some stored routes, and those of them that cross a path's old hop and the one that has answered in its place.
type poll struct{ routes, old, next int }

func (c *poll) add(tree *routeset.Tree, d routeset.Dest, old, next routeset.HopID) {
	pos, planted := tree.Pos(d)
	if !planted {
		return
	}
	c.routes++
	for n := tree.Leaf(pos); n != 0; n = tree.Parent(n) {
		switch tree.HopID(n) {
		case 0:
		case old:
			c.old++
		case next:
			c.next++
		}
	}
}

// attests reports whether more cross the old hop than stale imports would, at one in twenty.
func (c poll) attests() bool {
	return c.old >= 2 && 10*c.old >= c.routes || c.old == 1 && c.routes <= 2
}

const mostSiblings = 8

// siblings polls the other routes from a path's vantage point to its origin.
func (p *Planner) siblings(o path, old, next routeset.HopID) (siblings poll) {
	all := p.atlas.Dests(p.atlas.Class(o.dest).Origin)
	for i, n := 0, min(len(all), mostSiblings); i < n; i++ {
		if d := all[(int(o.dest)+i*len(all)/n)%len(all)]; d != o.dest {
			siblings.add(o.v.Routes.Tree(), d, old, next)
		}
	}
	return siblings
}

// lone reports whether only an import has a path on a hop, and has none of its many siblings there.
func (p *Planner) lone(o path, hop route.Addr) bool {
	if imported, _ := o.v.Routes.Imported(o.dest); !imported {
		return false
	}
	siblings := p.siblings(o, p.atlas.ID(hop), 0)
	return siblings.routes >= mostSiblings/2 && siblings.old == 0
}

// excused reports whether a mismatch is best explained by a stale import: like routes do not cross the hop, and do go
// the way that the path has turned out to. Stale imports gather on spare links, where they can outnumber the true paths,
// so no rate tells them from an event. The trees are read, which the change itself cannot have swayed.
func (p *Planner) excused(o path, r route.Route, hop, reply route.Addr) bool {
	const mostOthers = 24
	old, next := p.atlas.ID(hop), p.atlas.ID(reply)
	// A stale import's route is a few hops longer or shorter. A refusal comes from far back.
	at := slices.Index(r.Hops, reply)
	shifted := at >= 0 && at >= slices.Index(r.Hops, hop)-3 || reply == p.table.Addr(o.dest)
	if at >= 0 && !shifted {
		return false
	}
	if imported, _ := o.v.Routes.Imported(o.dest); !imported || !reply.Answers() || old == 0 || !shifted && p.atlas.Paths(next) == 0 {
		return false
	}
	// An origin's destinations share the way to it, and a destination's vantage points the way inside.
	siblings, others := p.siblings(o, old, next), poll{}
	if siblings.attests() {
		return false
	}
	for i := 1; i < min(len(p.vantages), mostOthers+1); i++ {
		others.add(p.vantages[(o.v.Index+i)%len(p.vantages)].Routes.Tree(), o.dest, old, next)
	}
	p.work += uint64(4 * (siblings.routes + others.routes))
	return !others.attests() && (siblings.next+others.next > siblings.old+others.old || shifted && siblings.routes+others.routes >= mostSiblings/2)
}

// mayBePatch reports whether stale imports could have made all of an event's sites. They do not add up to very many paths,
// or to most of a large origin's at a hop, and those of different vantage points do not agree on one destination.
func (e *dossier) mayBePatch() bool {
	const many, busy, several = 500, 100, 4
	return e.size() <= many && !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool {
		return 3*q.Moved >= 2*q.Paths && (q.Moved >= busy && !q.Cell.Wide() || q.Cell.Dest.Answers() && q.First.Moved >= several)
	})
}

// uncorroborated reports whether nothing but a path's own import says that it ever went a zone's old way. Imports go
// stale one by one, while an event moves like paths together. Such a change may be an event's, but cannot vouch for one.
func (p *Planner) uncorroborated(c *change, z route.Zone) bool {
	left, joined := z.Left(), z.Joined()
	if !c.imported || c.new.Stop.Broken() || len(left) == 0 {
		return false
	}
	var next routeset.HopID
	if len(joined) > 0 {
		next = p.atlas.ID(joined[0])
	}
	siblings := p.siblings(c.path, p.atlas.ID(left[0]), next)
	return siblings.next > siblings.old || siblings.routes >= mostSiblings/2 && 3*siblings.old < siblings.routes
}
