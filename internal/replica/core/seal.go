package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// One of three voters that restarts needs answers from both others, since its disk may be old. A clean stop can spare it one.
// Its last write seals the disk with its run, and names as witnesses the servers that were up. If a group has just one of those,
// any later run must be answered by that one before it takes part: by this rule with this disk, and by the usual one with any other.
// So if the witness has heard of no run between the sealed one and this one, the disk has forgotten nothing.

// Seal returns the last write of a server that is stopping, if it has on disk all that it ever promised.
// The node must not be used afterwards, and no other write may follow.
func (n *Node) Seal() []*Write {
	if n.genesis == nil || !n.whole() || len(n.writing) > 0 && n.writing[0] <= n.unwholeAt+1 {
		return nil
	}
	record := n.record()
	record.Seal = &store.Seal{Run: n.incarnations.of(n.id)}
	for _, p := range n.peers {
		if n.up(p) {
			record.Seal.Witnesses = append(record.Seal.Witnesses, p.id)
		}
	}
	return []*Write{{change: record.Write}}
}

func (n *Node) whole() bool {
	return !slices.ContainsFunc(n.groups, func(g *group) bool { return !g.whole() })
}

// sealHolds reports whether the group's only witness has vouched for this disk, under the voters that the disk knows.
func (g *group) sealHolds() bool {
	n, known := g.node, g.record.Known
	if n.seal == nil || len(known.Voters) != 3 || known.Changing() || !known.Votes(n.id) || known.Index != g.knownAtStart {
		return false
	}
	witnessed := func(id roster.ID) bool { return slices.Contains(n.seal.Witnesses, id) }
	witness, _ := first(known.Voters, witnessed)
	r := g.answerOf(witness)
	return count(known.Voters, witnessed) == 1 && r != nil && r.Whole && n.answerOf(witness).RunBefore == n.seal.Run &&
		r.Known.Index == known.Index && len(r.Proposed)+len(g.log.proposedAfter(known.Index)) == 0
}
