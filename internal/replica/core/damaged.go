package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// A silent voter is waited for, since it may have the only good copy of an entry: one of those that answer may have an old disk.
// But if it says that its own disk is damaged, it is among the minority that may have lost data. That is as good as an empty answer.

// HearDamaged takes a server's word that it cannot start, since its disk is damaged. That holds until a later run of it is heard of.
func (n *Node) HearDamaged(name string) {
	if p := n.peer(roster.IDOf(name)); p != nil && n.genesis != nil {
		p.damaged = true
		n.recover()
	}
}

func (n *Node) damaged(id roster.ID) bool { return n.peer(id) != nil && n.peer(id).damaged }

// withoutDamaged drops those of some silent servers that have damaged disks, unless they and the empty voters are no minority.
// Such a disk may then be worth a salvage, which is for an operator to judge.
func (g *group) withoutDamaged(silent, voters []roster.ID) []roster.ID {
	n := g.node
	lost := count(voters, func(id roster.ID) bool {
		if id == n.id {
			return !store.Origin.Before(g.log.last())
		}
		r := g.answerOf(id)
		return n.damaged(id) || n.answerOf(id) != nil && (r == nil || !store.Origin.Before(r.Last))
	})
	if lost > len(voters)-quorum(len(voters)) {
		return silent
	}
	return slices.DeleteFunc(silent, func(id roster.ID) bool { return n.damaged(id) && slices.Contains(voters, id) })
}
