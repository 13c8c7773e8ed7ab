package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Taking over a shard costs its new leader much. So a server that is owed leaderships asks for them one at a time,
// each only once it is warm there, and the next only when it has settled into those that it has.

// SetWarm says whether this server could lead a group without first having to prepare or, if it leads, has finished preparing.
// Until it is told otherwise, it is warm. A leader that must go, and an election, wait for nobody to be.
func (n *Node) SetWarm(id roster.Group, warm bool) { n.cold[id] = !warm }

// Next reports whether this server is the one to lead a group when its present leader goes or gives way.
func (n *Node) Next(id roster.Group) bool {
	if !n.has(id) {
		return false
	}
	leader := n.Leader(id)
	next, _ := first(n.Roster().Places[id], func(server roster.ID) bool {
		return server != leader && (server == n.id || n.up(n.peer(server)))
	})
	return next == n.id
}

// owed reports whether the group's leader comes after this server in the order of succession, or is not in it.
func (g *group) owed() bool {
	n := g.node
	place := slices.Index(g.places(), n.id)
	if place < 0 {
		return false
	}
	leader := n.Leader(g.id)
	return leader != 0 && !slices.Contains(g.places()[:place+1], leader)
}

// invite chooses the group to ask for. It takes them in turn, so that one whose leader holds on to it blocks no other.
func (n *Node) invite() {
	from := 0
	if n.invited != nil {
		from = int(*n.invited) + 1
	}
	n.invited = nil
	if slices.ContainsFunc(n.groups, func(g *group) bool { return g.won != 0 && !g.settled() }) {
		return
	}
	for i := range n.groups {
		if g := n.groups[(from+i)%len(n.groups)]; !n.cold[g.id] && g.owed() {
			n.invited = new(g.id)
			return
		}
	}
}

func (g *group) settled() bool { return g.leading != 0 && !g.node.cold[g.id] }

// accepted reports whether this server has settled into the group that it last asked for.
func (n *Node) accepted() bool { return n.invited != nil && n.groups[*n.invited].settled() }

func (g *group) invitedBy(id roster.ID) bool {
	p := g.node.peer(id)
	return g.node.up(p) && p.report.Invites != nil && *p.report.Invites == g.id
}
