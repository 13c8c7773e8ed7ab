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
)

// reads batches a group's readers into numbered rounds of Raft's ReadIndex.
// The answer to a round also serves every earlier one, so a lost round needs only a later one.
type reads struct {
	wanted, asked, answered uint64
	askedAt                 int
	askedOf                 roster.ID
	waiting                 []answeredRound // for the applier
}

type answeredRound struct{ round, index uint64 }

// Read asks for a group's machine to be brought up to date. The ticket will come in a Readable,
// or be passed by one, once a majority has been heard. Before the cluster is found it returns ErrNotHosted.
func (n *Node) Read(id roster.Group) (ticket uint64, err error) {
	if !n.Hosts(id) {
		return 0, ErrNotHosted
	}
	r := &n.groups[id].reads
	r.wanted = r.asked + 1
	return r.wanted, nil
}

// mayAskIndex is false in a leader that has yet to commit in its term. As a group's only voter,
// Raft would answer with the commit index that it read from disk.
func (g *group) mayAskIndex() bool {
	status := g.raft.BasicStatus()
	return status.RaftState != raft.StateLeader || g.leading == status.GetTerm()
}

func (g *group) askIndex() {
	r := &g.reads
	if r.wanted <= r.answered || !g.recovered {
		return
	}
	leader := g.raft.BasicStatus().Lead
	due := r.wanted > r.asked && r.asked-r.answered < readsInFlight || leader != r.askedOf || g.node.now-r.askedAt >= readRetryTicks
	if due && leader != raft.None && g.mayAskIndex() {
		r.asked, r.askedAt, r.askedOf = r.asked+1, g.node.now, leader
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(g.readPrefix(), r.asked))
	}
}

// readPrefix tells this run's rounds from an earlier run's.
func (g *group) readPrefix() []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 16), g.node.incarnations.of(g.node.id))
}

func (g *group) gotIndexes(states []raft.ReadState) {
	for _, s := range states {
		if rest, ours := bytes.CutPrefix(s.RequestCtx, g.readPrefix()); ours && len(rest) == 8 {
			if round := binary.BigEndian.Uint64(rest); round > g.reads.answered {
				g.reads.answered = round
				g.reads.waiting = append(g.reads.waiting, answeredRound{round, s.Index})
			}
		}
	}
	g.releaseReads()
}

func (g *group) releaseReads() {
	for r := &g.reads; len(r.waiting) > 0 && g.loading == 0 && r.waiting[0].index <= g.applied; r.waiting = r.waiting[1:] {
		g.node.work.Reads = append(g.node.work.Reads, Readable{g.id, r.waiting[0].round})
	}
}
