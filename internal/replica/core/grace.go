package core

import "changewatch.dev/changewatch/internal/replica/roster"

// SetGrace says how many ticks longer than usual a server, or this one, may take over anything because it is busy.
// Every remedy for a server that has stopped makes more work for one that is only behind. No answer's truth rests on it.
func (n *Node) SetGrace(id roster.ID, ticks int) {
	if id == n.id {
		n.grace = ticks
	} else if p := n.peer(id); p != nil {
		p.grace = ticks
	}
}

func (n *Node) graceOf(id roster.ID) int {
	if p := n.peer(id); p != nil {
		return p.grace
	}
	return n.grace
}

func (n *Node) widestGrace() int {
	widest := n.grace
	for _, p := range n.peers {
		widest = max(widest, p.grace)
	}
	return widest
}

// creditBusy keeps Raft from counting a follower as gone while its grace lasts.
func (g *group) creditBusy() {
	for _, id := range g.members.Voters {
		if f := g.followers[id]; f != nil {
			if silent := g.node.now - f.heard; silent > 0 && silent%activeTicks == 0 && silent <= g.node.graceOf(id) {
				g.credit(id)
			}
		}
	}
}
