package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// A server's settings and disk may date from before its cluster grew, and then say that it has nobody to ask.
// But the members keep calling it. So it listens before it founds a cluster or leads one by itself, and asks whoever calls or is in its Note.
// If the note is lost too, and they were all out of reach meanwhile, it has made a history of its own, and stops when they are back.

const (
	// listenTicks covers a caller's next attempt to connect, and its next report.
	listenTicks = 20
	// loneRunsKept bounds the runs that a roster vouches for. A disk from before those is refused.
	loneRunsKept = 64
)

func (n *Node) listening() bool { return n.now < listenTicks }

// catalog returns the catalog's members as the sender knows them, if the packet says.
func (p *Packet) catalog() *roster.Members {
	if p.Report != nil {
		if r := p.Report.of(roster.Catalog); r != nil {
			return r.Known
		}
	}
	return p.Catalog
}

// claims reports whether the sender is a member of a cluster that has the receiver too.
func (p *Packet) claims() bool {
	m := p.catalog()
	return m != nil && m.Roster.Has(p.From) && m.Roster.Has(p.To)
}

// fromLeader reports whether the packet shows that its sender leads the catalog, so that its cluster works.
func (p *Packet) fromLeader() bool {
	return p.Report != nil && p.Report.of(roster.Catalog) != nil && p.Report.of(roster.Catalog).Leading
}

// catalog returns the catalog's newest members heard of, or nil if the cluster is not known yet.
func (n *Node) catalog() *roster.Members {
	if n.hold != nil {
		return n.hold.catalog
	}
	if n.genesis == nil {
		return nil
	}
	return n.groups[roster.Catalog].record.Known
}

// meetCallers takes the sender's word for who the members are, unless this server knows better.
func (n *Node) meetCallers(packet *Packet) {
	theirs, own := packet.catalog(), n.catalog()
	if !packet.claims() || own != nil && own.Index >= theirs.Index {
		return
	}
	n.meet(theirs.Roster)
	if from := n.peer(packet.From); from != nil {
		from.cluster, from.claimed = packet.Cluster, theirs.Index
	}
}

// mayJoin reports whether an empty server may take the sender's cluster for its own. The servers in its settings come first:
// a caller that they do not name may be a survivor of the cluster which those replace.
func (n *Node) mayJoin(packet *Packet) bool {
	if n.founders.Has(packet.From) {
		return true
	}
	if !packet.claims() {
		return false
	}
	theirs := packet.catalog().Roster
	return !slices.ContainsFunc(n.peers, func(p *peer) bool {
		switch {
		case !n.founders.Has(p.id):
			return false
		case p.cluster != 0:
			return p.cluster != packet.Cluster
		case p.answer != nil, theirs.Gone(p.name): // it is empty too, or has no say
			return false
		}
		return !packet.fromLeader() || !theirs.Has(p.id) && incarnations(packet.Incarnations).of(p.id) == 0
	})
}

// awaited reports whether a peer may know of members that this server does not.
func (n *Node) awaited(p *peer) bool {
	own := n.catalog()
	return slices.Contains(n.Roster().Staying(), p.id) || p.stranger && !n.ignored(p) || n.noted(p.id) ||
		p.claimed > 0 && (own == nil || p.cluster == n.Cluster() && p.claimed > own.Index)
}

// mayHaveRegrown reports whether the settings name so many servers that a majority of the voters known here would be a minority of them.
// A server that was removed must then be asked like any other: it may have been added again since.
func (n *Node) mayHaveRegrown() bool {
	return len(n.founders.Servers) > 2*quorum(len(n.catalog().Voters))
}

// gone reports whether a server is known to have been removed. Release 0.1.0 kept no list of those, but a founder was a member.
func (n *Node) gone(name string) bool {
	id, genesis := roster.IDOf(name), n.Genesis()
	return n.Roster().Gone(name) || genesis != nil && genesis.Roster.Has(id) && !n.Roster().Has(id)
}

// ignored reports whether a peer is only left over in the settings.
func (n *Node) ignored(p *peer) bool {
	return p.stranger && n.gone(p.name) && !n.mayHaveRegrown()
}

// removedPeers names the servers in the settings that were removed, and are not ignored.
func (n *Node) removedPeers() (names []string) {
	for _, s := range n.founders.Servers {
		if s.Name != n.cfg.Name && n.gone(s.Name) && n.mayHaveRegrown() {
			names = append(names, s.Name)
		}
	}
	return names
}

// unanswered returns the servers that one with too few whole voters to ask must hear from.
func (n *Node) unanswered() (ids []roster.ID) {
	for _, p := range n.peers {
		if n.awaited(p) && n.answerOf(p.id) == nil {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// surveyBeyond is for a group in which most of the voters that this server knows of may have forgotten, as a sole voter always may.
// They can still be a minority: others may have joined the group since, or taken it over.
// The catalog is on every server, so those that are asked about it tell of that.
func (g *group) surveyBeyond(s *survey) {
	switch catalog := g.node.groups[roster.Catalog]; {
	case g.recovered:
	case g == catalog:
		s.missing, s.early = append(s.missing, g.withoutDamaged(g.node.unanswered(), g.record.Known.Voters)...), g.node.listening()
	case !catalog.recovered:
		s.missing, s.early = append(s.missing, catalog.survey().missing...), true
	}
}

// noteIfAlone records, before its first entry, a run that takes this server for the whole cluster.
func (g *group) noteIfAlone() {
	n, known := g.node, g.record.Known
	if g.id == roster.Catalog && len(known.Roster.Servers) == 1 && known.Roster.Has(n.id) && g.log.rosterAt <= known.Index {
		n.alone, n.unsaved = store.Alone{Members: known.Index, Runs: withRuns(n.alone.Runs, n.incarnations.of(n.id))}, true
		n.save()
	}
}

func withRuns(runs []uint64, more ...uint64) []uint64 {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run uint64) bool { return slices.Contains(more, run) })
	runs = append(runs, more...)
	return runs[max(0, len(runs)-loneRunsKept):]
}

// refuseFork stops a server that led alone in a run which the grown cluster does not descend from.
// Its terms and indexes are the cluster's too, so Raft would take its entries for the cluster's.
func (n *Node) refuseFork(packet *Packet) {
	theirs, runs := packet.catalog(), n.alone.Runs
	if theirs != nil && len(runs) > 0 && theirs.Index > n.alone.Members && !slices.Contains(theirs.Roster.LoneRuns, runs[len(runs)-1]) {
		must(errForked)
	}
}

// unlisted reports whether this server's settings name no other member, or only a minority of them.
// If those have empty or old disks, they depend on the rest calling in time.
func (n *Node) unlisted() bool {
	members := n.Roster().Staying()
	// An old disk may ignore one that once left, unless the settings name every member.
	asked := count(members, func(id roster.ID) bool {
		return n.founders.Has(id) && (id == n.id || !slices.Contains(n.Roster().Left, n.Name(id)))
	})
	return len(members) > 1 && count(members, n.founders.Has) < len(members) && (len(n.founders.Servers) == 1 || 2*asked < len(members))
}

func count(ids []roster.ID, is func(roster.ID) bool) (n int) {
	for _, id := range ids {
		if is(id) {
			n++
		}
	}
	return n
}
