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
// A run that stops cleanly before it is whole passes the seal on, and adds itself to the runs that the witness may have heard of.

// runsKept is how many such runs in a row a seal outlasts.
const runsKept = 16

// Seal returns the last write of a server that is stopping, if it has on disk all that it ever promised.
// The node must not be used afterwards, and no other write may follow.
func (n *Node) Seal() []*Write {
	record := n.record()
	switch {
	case n.genesis == nil:
		return nil
	case n.whole() && (len(n.writing) == 0 || n.writing[0] > n.unwholeAt+1):
		record.Seal = &store.Seal{Run: n.incarnations.of(n.id), Witnesses: n.witnesses()}
	case n.seal != nil && len(n.seal.Since) < runsKept && !slices.ContainsFunc(n.groups, func(g *group) bool { return g.record.Known.Index != g.knownAtStart }):
		record.Seal = &store.Seal{Run: n.seal.Run, Witnesses: n.seal.Witnesses, Since: append(n.seal.Since, n.incarnations.of(n.id))}
	default:
		return nil
	}
	return []*Write{{change: record.Write}}
}

// witnesses returns the servers that could answer now. Any choice is safe. One that has just started has made no report yet.
func (n *Node) witnesses() (ids []roster.ID) {
	for _, p := range n.peers {
		if n.up(p) && p.report.WriteTicks < stalledAfter || p.report == nil && p.runs != nil && n.now-p.started <= freshFor {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// vouches reports whether an answer knows of no run since the sealed one, but those that had this disk.
func (n *Node) vouches(answer *Report) bool {
	runs := slices.DeleteFunc(append(slices.Clone(answer.EarlierRuns), answer.RunBefore), func(run uint64) bool { return slices.Contains(n.seal.Since, run) })
	return len(runs) > 0 && runs[len(runs)-1] == n.seal.Run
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
	return count(known.Voters, witnessed) == 1 && r != nil && r.Whole && n.vouches(n.answerOf(witness)) &&
		r.Known.Index == known.Index && len(r.Proposed)+len(g.log.proposedAfter(known.Index)) == 0
}
