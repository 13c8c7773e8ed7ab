package core

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"changewatch.dev/changewatch/internal/replica/roster"
)

const (
	// readsInFlight bounds the rounds under way in a group. More than one, so that on a long
	// link a reader need not first wait out the round before.
	readsInFlight  = 3
	readRetryTicks = 2
	// lagLimit is how many entries a copy may have left to apply and still be read: half a second of a busy shard's.
	lagLimit = 25
	// outOfTouchTicks outlasts an election. Others are told in half the time, so that when all have lost the catalog none yields.
	outOfTouchTicks = 20
)

// reads batches a group's readers into numbered rounds, each of which asks the leader for an index.
// The answer to a round also serves every earlier one, so a lost round needs only a later one.
type reads struct {
	wanted, asked, answered uint64
	askedAt                 int
	askedOf                 roster.ID
	waiting                 []answeredRound // for the applier
	// served is the latest round released. Some reader has waited since owedSince, if wanted is above that.
	served    uint64
	owedSince int
	listed    bool // in the node's asking
}

type answeredRound struct{ round, index uint64 }

// askAgain voids the rounds under way. A snapshot's rows are as new as its sender's, and may name what its checkpoint
// does not have yet. Only an index that is asked for afterwards is sure to cover them.
func (r *reads) askAgain() {
	if r.waiting, r.answered = nil, r.asked; r.wanted > r.served {
		r.wanted = r.asked + 1
	}
}

// Read asks for a group's machine to be brought up to date. The ticket will come in a Readable,
// or be passed by one, once a majority has been heard. Before the cluster is found it returns ErrNotHosted.
func (n *Node) Read(id roster.Group) (ticket uint64, err error) {
	if !n.Hosts(id) {
		return 0, ErrNotHosted
	}
	n.groups[id].askSoon()
	r := &n.groups[id].reads
	if r.wanted <= r.served {
		r.owedSince = n.now
	}
	r.wanted = r.asked + 1
	return r.wanted, nil
}

// mayAskIndex is false in a leader that has yet to commit in its term. As a group's only voter,
// Raft would answer with the commit index that it read from disk.
func (g *group) mayAskIndex(status *raft.BasicStatus) bool {
	return status.RaftState != raft.StateLeader || g.commits(status)
}

// askSoon has the next Flush call askIndex. Stirring the group would do that too, and far more.
func (g *group) askSoon() {
	if !g.reads.listed {
		g.reads.listed, g.node.asking = true, append(g.node.asking, g)
	}
}

func (n *Node) askIndexes() {
	for i := 0; i < len(n.asking); i++ { // one that is answered at once may ask again
		n.asking[i].reads.listed = false
		n.asking[i].askIndex()
	}
	n.asking = n.asking[:0]
}

func (g *group) askIndex() {
	r := &g.reads
	if r.wanted <= r.answered || !g.recovered {
		return
	}
	status := g.raft.BasicStatus()
	leader := status.Lead
	due := r.wanted > r.asked && r.asked-r.answered < readsInFlight || leader != r.askedOf || g.node.now-r.askedAt >= readRetryTicks+g.node.graceOf(leader)
	if !due || leader == raft.None || !g.mayAskIndex(&status) {
		return
	}
	r.asked, r.askedAt, r.askedOf = r.asked+1, g.node.now, leader
	if g.node.version >= g.node.cfg.ConfirmsFrom {
		g.question(leader, &status, r.asked)
	} else {
		g.stir()
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(g.readPrefix(), r.asked))
	}
}

// wide reports whether this is the catalog of a large cluster. If its leader asked every member at each
// request of each member, its work would grow with the square of the cluster.
func (g *group) wide() bool { return g.id == roster.Catalog && len(g.members.Voters) > 5 }

// Pace says whether Flush should keep back the polls or heartbeats that confirm a wide group's reads, so that later reads share them.
func (n *Node) Pace(on bool) { n.pacing = on }

// Lags reports whether a read would wait long for this server's copy of a group, while another server leads it.
func (n *Node) Lags(id roster.Group) bool {
	leader := n.Leader(id)
	if leader == 0 || leader == n.id {
		return false
	}
	g := n.groups[id]
	return !g.recovered || n.slow || g.behind(lagLimit)
}

// readPrefix tells this run's rounds from an earlier run's.
func (g *group) readPrefix() []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 16), g.node.incarnations.of(g.node.id))
}

func (g *group) gotIndexes(states []raft.ReadState) {
	for _, s := range states {
		if rest, ours := bytes.CutPrefix(s.RequestCtx, g.readPrefix()); ours && len(rest) == 8 {
			g.gotIndex(binary.BigEndian.Uint64(rest), s.Index)
		}
	}
}

func (g *group) gotIndex(round, index uint64) {
	if r := &g.reads; round > r.answered {
		r.answered, r.waiting = round, append(r.waiting, answeredRound{round, index})
		if g.releaseReads(); r.wanted > r.asked {
			g.askSoon()
		}
	}
}

func (g *group) releaseReads() {
	for r := &g.reads; len(r.waiting) > 0 && g.loading == 0 && r.waiting[0].index <= g.applied; r.waiting = r.waiting[1:] {
		g.node.work.Reads = append(g.node.work.Reads, Readable{g.id, r.waiting[0].round})
		r.served, r.owedSince = r.waiting[0].round, g.node.now
	}
}

// lacksCatalog reports whether, for a shard, readers here have waited so many ticks for the catalog:
// its leader cannot be reached, or the copy here lags. The wait may have begun under any leader, and an election waits out that one's grace.
func (g *group) lacksCatalog(ticks int) bool {
	r := &g.node.groups[roster.Catalog].reads
	return g.id != roster.Catalog && r.wanted > r.served && g.node.now-r.owedSince >= ticks+g.node.widestGrace() && g.node.Hosts(roster.Catalog)
}
