package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// group is this server's part in one Raft group. Every server has one for every group;
// where it holds no copy, the log is empty and nothing is sent to it.
type group struct {
	node *Node
	id   roster.Group
	raft *raft.RawNode
	log  *raftLog

	record  store.Replica
	ballot  store.Ballot
	members *roster.Members // as of the last entry handed to the applier
	handed  uint64          // that entry
	applied uint64
	reach   uint64 // of its rows
	// applying holds when each unfinished task of entries was issued.
	applying []int
	writes   int  // unfinished
	loading  int  // unfinished load tasks
	stirred  bool // something has happened to it since the last Flush
	swept    bool // generations left by a crash are deleted, so new ones may be made

	// Recovery.
	recovered bool
	floor     store.Position // zero once the log has reached it
	votedUpTo uint64         // the last term in which an earlier run may have voted
	askedAll  bool           // it recovered on the word of every server that it knew of, so each of those knows this run
	witness

	// Leadership.
	leading uint64      // the term announced to the applier, or zero
	queued  []*pb.Entry // proposals not yet given to Raft
	tags    []any       // of proposals not yet handed to the applier
	election
	leadership
	shunned      roster.ID // a server that failed to take over
	shunnedUntil int

	reads        reads
	checkpoints  checkpoints
	arrived      *arrivedCopy
	neededAt     uint64 // the newest configuration under which a message was sent here
	knownSince   int
	knownAtStart uint64 // the index of the configuration that the disk had
}

func openGroup(n *Node, id roster.Group) (*group, error) {
	g := &group{node: n, id: id}
	var err error
	if g.record, err = store.ReadReplica(n.disk, id); err != nil {
		return nil, err
	}
	if g.ballot, err = store.ReadBallot(n.disk, id); err != nil {
		return nil, err
	}
	if g.stored, err = store.ReadCommitted(n.disk, id); err != nil {
		return nil, err
	}
	g.committed = g.stored
	if g.log, err = openLog(n.disk, id, g.record.Base); err != nil {
		return nil, err
	}
	if g.reach, err = g.rows().ReadReach(n.disk); err != nil {
		return nil, err
	}
	checkpoint, err := g.rows().ReadCheckpoint(n.disk)
	if err != nil {
		return nil, err
	}
	if checkpoint == nil {
		checkpoint = g.origin()
	}
	g.ballot.Commit = max(g.ballot.Commit, checkpoint.At.Index)
	if checkpoint.At.Index < g.log.base.Index || g.ballot.Commit > g.log.last().Index {
		return nil, fmt.Errorf("%v is damaged: its log (%d to %d) does not fit its checkpoint (%d) and commit index (%d)",
			id, g.log.base.Index+1, g.log.last().Index, checkpoint.At.Index, g.ballot.Commit)
	}
	if g.record.Known == nil || g.record.Known.Index < checkpoint.Members.Index {
		g.record.Known = checkpoint.Members
	}
	g.knownAtStart = g.record.Known.Index
	g.startFrom(*checkpoint)
	g.write(g.rows().DeleteOthers, func() { g.swept = true })
	g.load(g.rows(), checkpoint.At)
	return g, g.startRaft()
}

// added reports whether the cluster was founded without the group.
func (g *group) added() bool { return int(g.id) >= len(g.node.genesis.Roster.Places) }

func (g *group) origin() *store.Checkpoint {
	if g.added() {
		return &store.Checkpoint{At: store.Origin, Members: g.node.Roster().GrowthOf(g.id).Members(g.id)}
	}
	return &store.Checkpoint{At: store.Origin, Members: g.node.genesis.Members(g.id)}
}

func (g *group) rows() store.Rows { return store.Rows{Group: g.id, Generation: g.record.Generation} }

func (g *group) startFrom(c store.Checkpoint) {
	g.members, g.handed = c.Members, c.At.Index
	g.noteCommitted(c.At)
	g.checkpoints.reset(c, g.node.now)
}

func (g *group) startRaft() (err error) {
	size := uint64(g.node.cfg.Limits.MessageBytes)
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: g.node.id, Storage: storage{g.log, g}, Applied: g.handed, Logger: quiet{g.id},
		HeartbeatTick: 1, ElectionTick: quorumTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: size, MaxCommittedSizePerReady: 8 * size, MaxInflightMsgs: 256, MaxInflightBytes: 8 * size,
	})
	return err
}

func (g *group) tick() {
	g.stir()
	g.log.fetched = nil
	if g.recovered {
		if g.raft.BasicStatus().RaftState == raft.StateLeader {
			g.tickLeader()
		} else {
			g.tickFollower()
		}
		g.dropIfGone()
		g.resumeAfterLoss()
		g.tickDescent()
	}
	if g.node.now%witnessEvery == 0 {
		g.storeCommitted()
	}
	g.tickCheckpoints()
}

func (g *group) step(m *pb.Message) {
	if !g.mayStep(m) {
		return
	}
	g.noteContact(m)
	g.stepRaft(m)
}

// stepRaft ignores Raft's refusals: they are for strangers' messages, and for proposals
// whose loss shows as a lost leadership or is made good at the next tick.
func (g *group) stepRaft(m *pb.Message) {
	g.stir()
	_ = g.raft.Step(m)
}

// stir has the next Flush attend to the group. It passes over the others, of which a large cluster has hundreds.
func (g *group) stir() {
	if !g.stirred {
		g.stirred, g.node.work.Stirred = true, append(g.node.work.Stirred, g.id)
	}
}

func (g *group) propose(entry []byte, tag any) {
	g.stir()
	g.queued = append(g.queued, &pb.Entry{Data: entry})
	g.tags = append(g.tags, tag)
}

// drain turns all that Raft has to say into work.
func (g *group) drain() {
	g.checkLeading()
	if len(g.queued) > 0 {
		g.stepRaft(&pb.Message{Type: pb.MsgProp.Enum(), From: new(g.node.id), Entries: g.queued})
		g.queued = nil
	}
	g.askIndex()
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.store(m)
			case raft.LocalApplyThread:
				g.hand(m)
			default:
				g.send(m)
			}
		}
		g.gotIndexes(ready.ReadStates)
		g.releaseReads()
		g.checkLeading()
		g.pursueHandover()
	}
}

func (g *group) send(m *pb.Message) {
	to := g.node.peer(m.GetTo())
	message := Message{Group: g.id, Members: g.members.Index, Raft: RaftMessage{Message: m}}
	switch {
	case to == nil || !g.recovered:
		if m.GetType() == pb.MsgSnap {
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		}
	case m.GetType() == pb.MsgSnap:
		g.node.work.Snapshots = append(g.node.work.Snapshots, g.node.packet(to.id, Packet{Messages: []Message{message}}))
	case m.GetType() == pb.MsgHeartbeat && len(m.GetContext()) > 0 && g.wide():
		to.round = &message
	case m.GetType() != pb.MsgApp || g.onlyCommits(m):
		to.urgent = append(to.urgent, message)
	case !g.justSent(m):
		to.appends = append(to.appends, message)
	}
}

// store writes what Raft asks, and holds back Raft's responses until that is on disk.
func (g *group) store(m *pb.Message) {
	respond := g.responder(g.grantPreVotes(m.GetResponses()))
	voted := m.GetTerm() != 0 && (m.GetTerm() != g.ballot.Term || m.GetVote() != g.ballot.Vote)
	if m.GetTerm() != 0 {
		g.ballot = store.Ballot{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	if voted {
		g.awaitElection()
	}
	switch {
	case m.GetSnapshot() != nil:
		g.install(m.GetSnapshot())
		g.write(g.appender(m.GetEntries()), respond)
	case voted || len(m.GetEntries()) > 0:
		g.write(g.appender(m.GetEntries()), respond)
	case g.writes > 0 && len(m.GetResponses()) > 0:
		g.write(nil, respond)
	default: // a new commit index alone can wait for the next write
		respond()
	}
	g.checkFloor()
}

// appender adds entries to the log in memory, and returns the same change for the disk.
func (g *group) appender(entries []*pb.Entry) func(kv.Writer) {
	oldEnd := g.log.last().Index + 1
	if len(entries) > 0 {
		g.log.append(entries)
	}
	id, ballot, end := g.id, g.ballot, g.log.last().Index+1
	return func(w kv.Writer) {
		if end < oldEnd {
			store.DeleteEntries(w, id, end, oldEnd)
		}
		for _, e := range entries {
			store.WriteEntry(w, id, e)
		}
		ballot.Write(w, id)
	}
}

// responder returns a function that delivers responses, except to servers that restart meanwhile.
func (g *group) responder(responses []*pb.Message) func() {
	then := g.node.incarnations
	return func() {
		for _, m := range responses {
			if to := m.GetTo(); to == g.node.id {
				g.stepRaft(m)
			} else if then.of(to) == g.node.incarnations.of(to) {
				g.send(m)
			}
		}
	}
}

func (g *group) write(change func(kv.Writer), then func()) {
	g.writes++
	g.node.write(change, func() {
		g.stir()
		g.writes--
		if then != nil {
			then()
		}
	})
}

// hand gives committed entries to the applier, and announces a leadership once its first entry is among them.
func (g *group) hand(m *pb.Message) {
	entries := m.GetEntries()
	task := &Task{entries: entries, tags: make([]any, len(entries))}
	var size int
	for i, e := range entries {
		size += cost(e)
		if e.GetType() != pb.EntryNormal {
			g.applyChange(e)
		} else if store.ForMachine(e) && e.GetTerm() == g.leading {
			// Every entry of our term is ours, and they commit in the order proposed.
			task.tags[i], g.tags[0], g.tags = g.tags[0], nil, g.tags[1:]
		}
	}
	g.checkpoints.grown += size
	task.backlog = g.won == 0 && size > g.node.cfg.Limits.MessageBytes/2
	last := entries[len(entries)-1]
	g.handed = last.GetIndex()
	g.noteCommitted(store.Position{Term: last.GetTerm(), Index: g.handed})
	respond := g.responder(m.GetResponses())
	g.applying = append(g.applying, g.node.now)
	g.task(task, func() {
		g.applying = g.applying[1:]
		g.setApplied(last.GetIndex())
		respond()
	})
	if status := g.raft.BasicStatus(); g.leading == 0 && status.RaftState == raft.StateLeader && last.GetTerm() == status.GetTerm() {
		g.leading = status.GetTerm()
		g.task(&Task{lead: new(g.leading)}, nil)
		g.node.cfg.Log.Debug("leading", "group", g.id, "term", g.leading)
	}
}

func (g *group) setApplied(index uint64) {
	g.applied = index
	g.log.evict(index, g.node.cfg.Limits.CacheBytes)
	g.releaseReads()
}

// checkLeading notes an election won, and announces the end of a leadership.
func (g *group) checkLeading() {
	var won uint64
	if status := g.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		won = status.GetTerm()
	}
	if won == g.won {
		return
	}
	if g.leading != 0 {
		g.task(&Task{lead: new(uint64(0)), tags: g.tags}, nil)
		g.node.cfg.Log.Debug("no longer leading", "group", g.id, "term", g.leading)
	}
	g.leading, g.queued, g.tags, g.leadership = 0, nil, nil, leadership{won: won}
}

func (g *group) task(t *Task, then func()) {
	t.Group, t.then = g.id, then
	g.node.work.Tasks = append(g.node.work.Tasks, t)
}

// storage is what Raft reads of a group.
type storage struct {
	*raftLog
	g *group
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	b := s.g.ballot
	return &pb.HardState{Term: new(b.Term), Vote: new(b.Vote), Commit: new(b.Commit)}, confState(s.g.members), nil
}

// quiet drops Raft's chatter, and turns its alarms into a Failure.
type quiet struct{ group roster.Group }

func (quiet) Debug(...any)                {}
func (quiet) Debugf(string, ...any)       {}
func (quiet) Info(...any)                 {}
func (quiet) Infof(string, ...any)        {}
func (quiet) Warning(...any)              {}
func (quiet) Warningf(string, ...any)     {}
func (quiet) Error(...any)                {}
func (quiet) Errorf(string, ...any)       {}
func (q quiet) Fatal(v ...any)            { q.Panic(v...) }
func (q quiet) Fatalf(f string, v ...any) { q.Panicf(f, v...) }
func (q quiet) Panicf(f string, v ...any) { q.Panic(fmt.Sprintf(f, v...)) }
func (q quiet) Panic(v ...any)            { must(fmt.Errorf("%v: raft: %s", q.group, fmt.Sprint(v...))) }
