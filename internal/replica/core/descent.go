package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// Before the fourth cluster version, one log could leave a shard's replicas different. So in a cluster that is older than that,
// a leader marks its next checkpoint with its term, and later checkpoints and snapshots inherit the mark. A follower of another
// descent takes the leader's rows in place of its own, and applies its log to them again. It keeps that log, and goes on voting.

const (
	// markAfterTicks lets the entries that were made under the earlier version reach the log first.
	markAfterTicks = 20
	// copyWaitTicks is how long a follower has to put a copy to use, before it drops that and is sent another.
	copyWaitTicks = 100
	// copyKeeps is for how many checkpoints' time a follower keeps the log that a copy will need.
	copyKeeps = 12
)

// marking is how far a leader has come in marking its rows.
type marking struct {
	ticks int
	after uint64 // the checkpoint must have this entry
}

// copying is how far it has come in giving them to a follower.
type copying struct {
	after     uint64 // the checkpoint must have this entry, since the follower may have dropped the earlier ones
	underWay  bool
	notBefore int
}

// arrivedCopy is a leader's rows on a follower's disk.
type arrivedCopy struct {
	rows       store.Rows
	checkpoint store.Checkpoint
	reach      uint64
	at         int
}

func (g *group) descent() uint64 { return g.checkpoints.latest.Descent }

// descentAt returns what another server lately said of its own, or zero.
func (g *group) descentAt(id roster.ID) uint64 {
	if p := g.node.peer(id); g.node.up(p) {
		return p.report.Descents[g.id]
	}
	return 0
}

// awaitsCopy reports whether the leader is of another descent.
func (g *group) awaitsCopy() bool {
	leaders := g.descentAt(g.raft.BasicStatus().Lead)
	return leaders != 0 && leaders != g.descent()
}

func (g *group) tickDescent() {
	n := g.node
	if g.id == roster.Catalog || n.version < roster.FourthVersion || n.genesis.Roster.Version >= roster.FourthVersion {
		return
	}
	if g.arrived != nil {
		g.tryCopy()
	}
	switch {
	case g.leading == 0:
	case g.checkpoints.descent == 0:
		g.markDescent()
	case g.descent() != 0:
		for _, p := range n.peers {
			if g.members.Has(p.id) && g.follower(p.id).follows && n.up(p) && g.descentAt(p.id) != g.descent() {
				g.sendCopy(p.id)
			}
		}
	}
}

func (g *group) markDescent() {
	m := &g.marking
	if m.ticks++; m.ticks == markAfterTicks {
		m.after = g.log.last().Index
	}
	if m.after != 0 && g.handed >= m.after {
		g.checkpoints.descent, g.checkpoints.wanted = g.leading, true
	}
}

// sendCopy sends one at a time, which leaves room for the snapshots of servers that have nothing.
func (g *group) sendCopy(to roster.ID) {
	n, c := g.node, &g.follower(to).copying
	if n.now < c.notBefore || slices.ContainsFunc(n.groups, (*group).sendsCopy) {
		return
	}
	if c.after == 0 {
		c.after = g.handed
	}
	if latest := g.checkpoints.latest; latest.At.Index < c.after {
		g.checkpoints.wanted = g.checkpoints.wanted || !g.checkpoints.running
	} else {
		c.underWay = true
		g.send(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(n.id), To: new(to), Term: new(g.leading), Snapshot: &pb.Snapshot{Metadata: metadata(latest)}})
	}
}

func (g *group) sendsCopy() bool {
	for _, f := range g.followers {
		if f.underWay {
			return true
		}
	}
	return false
}

func (g *group) copySent(to roster.ID) {
	if f := g.followers[to]; f != nil && f.underWay {
		f.copying = copying{notBefore: g.node.now + copyWaitTicks}
	}
}

// keepCopy takes a snapshot that Raft has no use for, if it is of another descent.
func (g *group) keepCopy(rows store.Rows, c store.Checkpoint) bool {
	if c.Descent == 0 || c.Descent == g.descent() || g.arrived != nil {
		return false
	}
	reach, err := rows.ReadReach(g.node.disk)
	must(err)
	g.arrived = &arrivedCopy{rows, c, max(reach, c.At.Index), g.node.now}
	return true
}

// tryCopy waits for the log to have all that wrote to the copy's rows, so that this replica is never worth less than it was.
func (g *group) tryCopy() {
	c := g.arrived
	at := c.checkpoint.At
	switch {
	case g.awaitsCopy() && g.descentAt(g.raft.BasicStatus().Lead) == c.checkpoint.Descent && g.loading == 0 &&
		g.handed >= c.reach && at.Index >= g.log.base.Index && g.log.at(at.Index) == at:
		g.arrived = nil
		g.takeCopy(c)
	case g.node.now-c.at >= copyWaitTicks:
		g.arrived = nil
		g.node.write(c.rows.Delete, nil)
	}
}

func (g *group) takeCopy(c *arrivedCopy) {
	g.record.Generation, g.reach = c.rows.Generation, c.reach
	g.checkpoints.reset(c.checkpoint, g.node.now)
	id, record, ballot := g.id, g.record, g.ballot
	g.loading++
	g.write(func(w kv.Writer) {
		record.Write(w, id)
		ballot.Write(w, id)
	}, func() {
		if g.won != 0 { // a leader's state must not change under it
			g.resign()
		}
		upTo := c.checkpoint.At.Index
		if g.rows() == c.rows { // or else a snapshot has come meanwhile
			upTo = g.handed
		}
		g.loading--
		g.loadUpTo(c.rows, c.checkpoint.At, upTo)
		g.node.cfg.Log.Info("took the leader's copy of a shard, since an earlier release may have left this one different", "group", g.id)
	})
}
