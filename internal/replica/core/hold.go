package core

import (
	"fmt"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// hold keeps a disk out of use, and as it is, until the other servers have shown that it is the right one to use.
// Meanwhile this server only asks. An answer from it would pass for that of an empty disk.
type hold struct {
	genesis *roster.Genesis
	catalog *roster.Members
	// outdated are, for a disk of an earlier format or of too early a cluster version, the servers that may still run the release which wrote it.
	outdated []roster.ID
	// strangers are the peers that the disk has never heard of. They may be the cluster that it does not belong to.
	strangers []roster.ID
	ending    bool
}

// resume opens the groups of a disk that has some, now or when its hold ends.
func (n *Node) resume(saved *store.Server) error {
	if stillborn, err := n.stillborn(saved.Genesis); stillborn || err != nil {
		n.noteFounders(saved.Genesis)
		return err
	}
	h := &hold{genesis: saved.Genesis, catalog: saved.Genesis.Members(roster.Catalog)}
	catalog, err := store.ReadReplica(n.disk, roster.Catalog)
	if err != nil {
		return err
	}
	if catalog.Known != nil {
		h.catalog = catalog.Known
	}
	if shards := h.catalog.Roster.Shards(); n.cfg.Shards != shards && n.cfg.Shards != h.catalog.Roster.FirstShards() {
		n.cfg.Log.Warn("the setting of shards counts only for a new cluster: `changewatch servers shards` adds some to this one", "setting", n.cfg.Shards, "shards", shards)
	}
	others := func(r *roster.Roster) []roster.ID { return without(r.Staying(), n.id) }
	for _, id := range others(n.founders) {
		if slices.Contains(h.catalog.Roster.Staying(), id) {
			continue
		}
		// One that the disk has heard of is of no other cluster, but may have joined this one since.
		// And a disk that is no member's can revive no cluster, whose members may be waiting for its answer.
		if n.peer(id).stranger = true; n.incarnations.of(id) == 0 && h.catalog.Roster.Has(n.id) {
			h.strangers = append(h.strangers, id)
		}
	}
	if saved.Format < store.Format || n.version < n.cfg.OldestVersion {
		h.outdated = others(h.catalog.Roster)
	} else if len(h.strangers) == 0 {
		return n.begin(saved.Genesis)
	}
	n.hold = h
	n.meet(h.catalog.Roster)
	n.endHold()
	return nil
}

// weigh notes what a packet shows, if it is not from another cluster.
func (n *Node) weigh(packet *Packet) {
	h := n.hold
	if h.strangers = without(h.strangers, packet.From); packet.follows() >= n.cfg.OldestVersion {
		h.outdated = without(h.outdated, packet.From)
	}
	if packet.Cluster != 0 && packet.Report != nil && packet.Version >= n.cfg.OldestVersion { // the cluster is past that already
		h.outdated = nil
	}
	if packet.Cluster != 0 && (packet.claims() || slices.Contains(n.founders.Staying(), packet.From)) {
		h.strangers = nil
	}
	n.endHold()
}

// endHold stores this build's format, and a version that it can work under, before any group can write.
func (n *Node) endHold() {
	if h := n.hold; !h.ending && len(h.outdated)+len(h.strangers) == 0 {
		h.ending, n.version = true, max(n.version, n.cfg.OldestVersion)
		n.write(n.record().Write, func() {
			n.hold = nil
			must(n.begin(h.genesis))
			n.askAll()
			n.recover()
			if n.trusted {
				n.Trust()
			}
		})
	}
}

func (n *Node) holdAdvice() string {
	const lost = "If they are lost for good, and this disk is surely the one this server last ran with, restart it with --trust-disk."
	list := func(ids []roster.ID) string { return strings.Join(n.names(ids), ", ") }
	switch h := n.hold; {
	case len(h.strangers) > 0:
		return fmt.Sprintf("This server's data is of a cluster that has never had %s, which --peers names. It waits to hear that they are not another cluster. "+
			"Start them, or check this server's peers and data directory.", list(h.strangers))
	case len(h.outdated) > 0:
		return fmt.Sprintf("This server's data is from an earlier release, and is left as it is until this release runs on %s too. %s", list(h.outdated), lost)
	}
	return "This server is starting."
}

// OtherRelease notes that a server refused this one's packets for their version.
func (n *Node) OtherRelease(id roster.ID) {
	if p := n.peer(id); p != nil {
		n.setMisfit(p, "runs a release that cannot share a cluster with this one, so a rolling upgrade is refused. "+
			"Stop every server, then start the new release on all of them.")
	}
}

// misfit returns a peer that cannot be in one cluster with this server, or nil.
func (n *Node) misfit() *peer {
	if i := slices.IndexFunc(n.peers, func(p *peer) bool { return p.misfit != "" }); i >= 0 {
		return n.peers[i]
	}
	return nil
}

func (n *Node) setMisfit(p *peer, why string) {
	if why != "" && why != p.misfit {
		n.cfg.Log.Error("cannot work with a server", "cause", p.name+" "+why)
	}
	p.misfit = why
}

// refuseClaim stops a server that is a cluster by itself, or with a few others, while another counts them as members.
// That cluster's clients would come here, and be told that their changes were saved.
// A restored server yields only to a working cluster, and not to a survivor of the one that it replaces.
func (n *Node) refuseClaim(foreign *Packet) {
	if n.genesis == nil || !foreign.claims() {
		return
	}
	if len(n.Roster().Servers) > 1 {
		if foreign.fromLeader() && n.outgrownBy(foreign.catalog()) {
			must(fmt.Errorf("this server's data is of a small cluster, but another cluster is running with most of its servers, %s too, as members. "+
				"If that is a mistake, remove them from it and start again: the data here is whole. To join it, move this directory aside and list all its servers in --peers", n.cfg.Name))
		}
	} else if !n.genesis.Restored || foreign.fromLeader() {
		must(fmt.Errorf("this server's data makes it a cluster by itself, but another cluster is running with %s as a member. "+
			"If that is a mistake, remove this address from it and start again: the data here is whole. To join it, move this directory aside and list its servers in --peers", n.cfg.Name))
	}
}

func without(ids []roster.ID, id roster.ID) []roster.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other roster.ID) bool { return other == id })
}
