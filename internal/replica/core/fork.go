package core

import (
	"errors"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// A few servers that were once the whole cluster, and are back on their disks from then, go on by themselves
// if their settings name no other and none calls in time. Their entries have the cluster's terms and indexes,
// so the two sides must never mix.

var errForked = errors.New("this server's data is from before its cluster grew, and may hold changes that it took apart from the others, which they never got. " +
	"Move the directory aside, and start with an empty one and the cluster's servers in --peers; `changewatch salvage` can read the old one")

// sharesHistory reports whether the sender's members may descend from this server's. If not, the side that was outgrown stops.
func (n *Node) sharesHistory(packet *Packet) bool {
	theirs := packet.catalog()
	if theirs == nil || n.genesis == nil {
		return true
	}
	g := n.groups[roster.Catalog]
	if theirs.Index <= max(g.record.Known.Index, g.log.changeAt) {
		return true
	}
	// This server committed something else in that place.
	contradicted := theirs.Index <= g.ballot.Commit
	// News of any change since this server recovered comes with news of this run, so this one is from before.
	missed := g.recovered && g.askedAll && incarnations(packet.Incarnations).of(n.id) != n.incarnations.of(n.id)
	outgrown := packet.claims() && !n.Roster().Has(packet.From) && n.outgrownBy(theirs)
	switch {
	case outgrown && (contradicted || missed):
		n.alone.Forked, n.unsaved = true, true
		n.save()
		n.write(nil, func() { must(errForked) })
		return false
	case contradicted:
		if p := n.peer(packet.From); p != nil {
			n.setMisfit(p, "has a history that parted from this server's: one of them ran on an old disk, apart from the cluster.")
		}
		return false
	}
	return true
}

// outgrownBy reports whether a catalog has more voters than this server's, and most of these among them.
func (n *Node) outgrownBy(theirs *roster.Members) bool {
	own := n.catalog().Voters
	return len(theirs.Voters) > len(own) && count(own, theirs.Votes) >= quorum(len(own))
}
