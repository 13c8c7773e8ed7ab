package core

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
)

// slowFollowerKeeps is how many times longer entries are kept for a follower that is fetching them.
const slowFollowerKeeps = 10

// leastFetchTicks is the least that comes to. If entries go sooner than a snapshot arrives, another snapshot must follow, for ever.
const leastFetchTicks = 20

type checkpoints struct {
	latest  store.Checkpoint
	at      int // when it was made
	size    int
	grown   int // bytes of log since
	wanted  bool
	running bool
	descent uint64 // of the next
	// uncompacted lists the checkpoints whose entries are still in the log, oldest first.
	uncompacted []datedIndex
}

type datedIndex struct {
	index uint64
	at    int
}

func (c *checkpoints) reset(latest store.Checkpoint, now int) {
	c.latest, c.at, c.grown, c.descent = latest, now, 0, latest.Descent
	c.uncompacted = []datedIndex{{latest.At.Index, now}}
}

func (g *group) tickCheckpoints() {
	c, limits, now := &g.checkpoints, g.node.cfg.Limits, g.node.now
	// Groups take turns, so that they do not all write at once.
	period := limits.CheckpointTicks + limits.CheckpointTicks*int(g.id)/len(g.node.groups)/2
	due := c.wanted || c.grown >= max(limits.CheckpointBytes, c.size) || now-c.at >= period
	if due && !c.running && g.loading == 0 && (g.handed > c.latest.At.Index || c.descent != c.latest.Descent) {
		g.checkpoint()
	}
	if len(c.uncompacted) == 0 {
		return
	}
	oldest := c.uncompacted[0]
	if now-oldest.at < copyKeeps*limits.CheckpointTicks && g.awaitsCopy() {
		return
	}
	if age := now - oldest.at; age >= max(limits.KeepTicks*slowFollowerKeeps, leastFetchTicks) || age >= limits.KeepTicks && !g.fetching(oldest.index) {
		c.uncompacted = c.uncompacted[1:]
		g.compact(oldest.index - 1) // a leader needs the last entry to probe its followers
	}
}

func (g *group) checkpoint() {
	c, rows := &g.checkpoints, g.rows()
	task := &Task{checkpoint: &store.Checkpoint{At: g.log.at(g.handed), Members: g.members, Descent: c.descent}}
	c.running, c.wanted, c.grown = true, false, 0
	g.task(task, func() {
		c.running = false
		if rows == g.rows() {
			c.latest, c.at, c.size = *task.checkpoint, g.node.now, task.size
			c.uncompacted = append(c.uncompacted, datedIndex{c.latest.At.Index, c.at})
		}
	})
}

// fetching reports whether a follower that is there still needs entries up to index.
func (g *group) fetching(index uint64) bool {
	if g.leading == 0 {
		return false
	}
	for _, p := range g.node.peers {
		if g.members.Has(p.id) && g.active(p.id) && g.progress(p.id).Match < index {
			return true
		}
	}
	return false
}

func (g *group) compact(index uint64) {
	g.drain()
	if index <= g.log.base.Index {
		return
	}
	from := g.log.base.Index
	g.log.compact(index)
	g.record.Base = g.log.base
	id, record := g.id, g.record
	g.write(func(w kv.Writer) {
		store.DeleteEntries(w, id, from, index+1)
		record.Write(w, id)
	}, nil)
}

// Snapshot implements raft.Storage. The rows are sent apart from the message, straight from the disk.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	c := &s.g.checkpoints
	if c.latest.Members.Index < s.g.members.Index || c.latest.At == store.Origin {
		c.wanted = true // a new member refuses a snapshot that does not name it
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: metadata(c.latest)}, nil
}

func metadata(c store.Checkpoint) *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: new(c.At.Index), Term: new(c.At.Term), ConfState: confState(c.Members)}
}

// SnapshotSent reports how the sending of one of Work.Snapshots ended.
func (n *Node) SnapshotSent(packet *Packet, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	g := n.groups[packet.Messages[0].Group]
	g.stir()
	g.copySent(packet.To)
	g.raft.ReportSnapshot(packet.To, status)
}

// staged is a snapshot whose rows are on this server's disk.
type staged struct {
	Generation store.Generation `cbor:"1,keyasint"`
	Checkpoint store.Checkpoint `cbor:"2,keyasint"`
}

// WantsSnapshot returns the group that a snapshot's packet is for, if its rows are worth receiving.
func (n *Node) WantsSnapshot(packet *Packet) (roster.Group, bool) {
	if n.admit(packet) == nil || len(packet.Messages) != 1 {
		return 0, false
	}
	m := packet.Messages[0]
	g := n.addressee(packet, m)
	return m.Group, g != nil && g.swept
}

// ReceiveSnapshot takes a snapshot's packet, once its rows have been stored. The rows are then the node's.
func (n *Node) ReceiveSnapshot(packet *Packet, rows store.Rows, c store.Checkpoint) {
	// The rows were read after the packet was made, so they may be from a later term than it.
	if id, ok := n.WantsSnapshot(packet); ok && c.At.Term <= packet.Messages[0].Raft.GetTerm() {
		g, m := n.groups[id], packet.Messages[0].Raft
		g.drain()
		g.step(&pb.Message{
			Type: pb.MsgSnap.Enum(), From: m.From, To: m.To, Term: m.Term,
			Snapshot: &pb.Snapshot{Metadata: metadata(c), Data: store.Encode(staged{rows.Generation, c})},
		})
		if g.drain(); g.rows() == rows || g.keepCopy(rows, c) {
			return
		}
	}
	n.write(rows.Delete, nil)
}

func (g *group) install(snapshot *pb.Snapshot) {
	var s staged
	must(codec.Unmarshal(snapshot.GetData(), &s))
	g.replace(s.Generation, s.Checkpoint)
	g.know(s.Checkpoint.Members)
	g.node.cfg.Log.Info("received a snapshot", "group", g.id, "index", s.Checkpoint.At.Index)
	g.reads.askAgain()
}

// replace makes a generation the group's rows as of a checkpoint, and empties the log.
func (g *group) replace(generation store.Generation, c store.Checkpoint) {
	g.log.reset(c.At)
	g.startFrom(c)
	g.record.Generation, g.record.Base = generation, c.At
	id, record, rows, ballot := g.id, g.record, g.rows(), g.ballot
	ballot.Commit = c.At.Index
	var err error
	g.reach, err = rows.ReadReach(g.node.disk)
	must(err)
	g.loading++
	g.write(func(w kv.Writer) {
		store.DeleteEntries(w, id, 0, math.MaxUint64)
		if c.At != store.Origin {
			rows.WriteCheckpoint(w, c)
		}
		record.Write(w, id)
		ballot.Write(w, id)
	}, func() {
		g.loading--
		g.load(rows, c.At)
	})
}

func (g *group) load(rows store.Rows, at store.Position) { g.loadUpTo(rows, at, at.Index) }

// loadUpTo also applies entries that have been handed to the applier before.
func (g *group) loadUpTo(rows store.Rows, at store.Position, index uint64) {
	g.loading++
	g.task(&Task{load: &rows, at: at, upTo: index}, func() {
		g.loading--
		g.setApplied(index)
	})
}
