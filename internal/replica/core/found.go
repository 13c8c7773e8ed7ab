package core

import (
	"fmt"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// found makes a new cluster. Only the first server does, and only when all say that they know of none.
func (n *Node) found() {
	if n.founders.Servers[0].Name != n.cfg.Name || n.listening() || len(n.unanswered()) > 0 {
		return
	}
	if n.cfg.JoinOnly {
		if !n.declined {
			n.cfg.Log.Warn(n.joinOnlyAdvice())
		}
		n.declined = true
		return
	}
	founders := n.founders
	if version := n.sharedVersion(founders); version > roster.FirstVersion { // so that nothing is ever stored by older rules
		founders = founders.WithVersion(version)
		n.version = max(n.version, version)
	}
	must(n.begin(&roster.Genesis{Cluster: n.rand.Uint64() | 1, Roster: founders}))
	if n.cfg.Founded != nil {
		n.cfg.Founded(n.founders.Staying())
	}
	n.cfg.Log.Info("founded a new cluster", "servers", len(n.founders.Servers), "shards", n.cfg.Shards)
}

func (n *Node) joinOnlyAdvice() string {
	return fmt.Sprintf("This server has no data, and its key is not new, so it waits for the cluster that has this key. List that cluster's servers in --peers, or restore a backup. "+
		"To found a new, empty cluster instead, start %s once with --found and today's date, or give every server a new key.", n.founders.Servers[0].Name)
}

// stillborn reports whether the disk has seen a cluster founded, and no election in it. It is then as good as empty,
// and must be taken so: the others may never have heard of that founding, and have gone on from a later one.
func (n *Node) stillborn(genesis *roster.Genesis) (bool, error) {
	for id := range roster.Group(len(genesis.Roster.Places)) {
		if ballot, err := store.ReadBallot(n.disk, id); err != nil || ballot.Term > store.Origin.Term {
			return false, err
		}
		if record, err := store.ReadReplica(n.disk, id); err != nil || record.Known != nil {
			return false, err
		}
	}
	return !genesis.Restored, nil
}
