package core

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
)

// A change of a group's members is an entry of type EntryConfChangeV2, with the new voters as its context.
// A new roster is an entry of the older type EntryConfChange in the catalog, with the roster as its
// context. Raft admits one of either at a time, so each is made from the one before.

// dropTicks is how long a server keeps its copy of a group that has moved away.
const dropTicks = 100

// deadTicks is how long a leaver must be silent before its groups stop waiting for its successor.
const deadTicks = 100

// heirTicks is how long a leader that must go waits for a server that is fit to take over.
const heirTicks = 100

// ErrChanging means that the roster cannot be changed until an earlier change has been applied.
var ErrChanging = errors.New("another change of servers is under way")

func confState(m *roster.Members) *pb.ConfState {
	return &pb.ConfState{Voters: m.Voters, VotersOutgoing: m.Outgoing, Learners: m.Learners, AutoLeave: new(m.Changing())}
}

func decodeChange(e *pb.Entry) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	must(proto.Unmarshal(e.GetData(), change))
	return change
}

// proposal reports whether e begins or ends a change of voters.
func proposal(e *pb.Entry) (p Proposed, ok bool) {
	if e.GetType() != pb.EntryConfChangeV2 {
		return p, false
	}
	change := decodeChange(e)
	if len(change.GetContext()) > 0 {
		must(codec.Unmarshal(change.GetContext(), &p.Voters))
	}
	p.Index = e.GetIndex()
	return p, p.Voters != nil || change.LeaveJoint()
}

func (g *group) applyChange(e *pb.Entry) {
	next := *g.members
	next.Term, next.Index = e.GetTerm(), e.GetIndex()
	if e.GetType() == pb.EntryConfChangeV2 {
		state := g.raft.ApplyConfChange(decodeChange(e))
		next.Voters, next.Outgoing, next.Learners = state.GetVoters(), state.GetVotersOutgoing(), state.GetLearners()
	} else {
		change := &pb.ConfChange{}
		must(proto.Unmarshal(e.GetData(), change))
		next.Roster = &roster.Roster{}
		must(codec.Unmarshal(change.GetContext(), next.Roster))
	}
	g.members = &next
	g.know(g.members)
}

// know notes a configuration that some server has applied.
func (g *group) know(m *roster.Members) {
	if m.Index <= g.record.Known.Index {
		return
	}
	g.record.Known, g.knownSince = m, g.node.now
	if m.Roster != nil {
		g.node.learnVersion(m.Roster.Version)
	}
	g.node.save() // whoever hears of m from this disk must also hear of the runs that came before it
	id, record := g.id, g.record
	g.write(func(w kv.Writer) { record.Write(w, id) }, nil)
	if m.Roster != nil {
		g.node.meet(m.Roster)
		g.node.grow(m.Roster)
		g.node.heedLosses(m.Roster)
		if g.node.unlisted() {
			g.node.cfg.Log.Warn("this server's peers name too few of the members: add the rest, or with a lost or old disk it may take itself for the whole cluster")
		}
	}
	names := g.node.names
	g.node.cfg.Log.Debug("members", "group", g.id, "index", m.Index, "voters", names(m.Voters), "outgoing", names(m.Outgoing), "learners", names(m.Learners))
}

// ChangeRoster proposes what change makes of the roster, and returns the entry's place for Settled.
func (n *Node) ChangeRoster(change func(*roster.Roster) (*roster.Roster, error)) (store.Position, error) {
	if n.Term(roster.Catalog) == 0 {
		return store.Position{}, ErrNotLeader
	}
	g := n.groups[roster.Catalog]
	if g.changePending() || g.members.Changing() {
		return store.Position{}, ErrChanging
	}
	next, err := change(g.members.Roster)
	if err == nil && len(g.members.Roster.Servers) == 1 {
		next = next.WithLoneRuns(withRuns(next.LoneRuns, n.alone.Runs...))
	}
	if err == nil && !g.proposeChange(&pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: store.Encode(next)}) {
		err = ErrChanging
	}
	return g.log.last(), err
}

// Settled reports whether the catalog has committed some entry at a proposal's place, and whether that is surely the proposal.
func (n *Node) Settled(proposal store.Position) (settled, committed bool) {
	g := n.groups[roster.Catalog]
	if g.handed < proposal.Index {
		return false, false
	}
	term, _ := g.log.Term(proposal.Index) // zero once it has left the log
	return true, term == proposal.Term
}

func (g *group) changePending() bool { return g.applied < max(g.changeAt, g.members.Index) }

// proposeChange reports whether the change went into the log. While Raft may have an earlier one unapplied,
// as a new leader may, it puts an empty entry in its place without a word.
func (g *group) proposeChange(change pb.ConfChangeI) bool {
	g.drain()
	before := g.log.last()
	if g.raft.ProposeConfChange(change) != nil {
		return false
	}
	g.drain()
	g.changeAt = g.log.last().Index
	return g.changeAt > before.Index && g.log.cache[len(g.log.cache)-1].GetType() != pb.EntryNormal
}

// forgetLeavers takes a server off the roster once no group has it.
func (n *Node) forgetLeavers() {
	for _, s := range n.Roster().Servers {
		if s.Leaving && !slices.ContainsFunc(n.groups, func(g *group) bool { return g.record.Known.Has(roster.IDOf(s.Name)) }) {
			// Only the catalog's leader succeeds, and it tries again at each tick.
			_, _ = n.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return r.Forget(s.Name), nil })
			return
		}
	}
}

// wanted returns the servers that the group should have. A shard is led and read by the catalog beside it,
// so the catalog keeps a leaver for as long as that is up and has a shard.
func (g *group) wanted() []roster.ID {
	n, ids := g.node, slices.Clone(g.places())
	for _, s := range n.Roster().Servers {
		if id := roster.IDOf(s.Name); g.id == roster.Catalog && s.Leaving && n.hasShard(id) && (id == n.id || n.up(n.peer(id))) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (n *Node) hasShard(id roster.ID) bool {
	return slices.ContainsFunc(n.groups, func(g *group) bool { return g.id != roster.Catalog && g.record.Known.Has(id) })
}

// reshape takes one step towards the roster. A new server first learns, and votes only once it follows;
// an old one goes only after that, so the group never has fewer good copies than it should. A dead one is no good copy.
func (g *group) reshape() {
	m, places := g.members, g.wanted()
	if g.leading == 0 || m.Changing() || g.changePending() {
		return
	}
	unwanted := func(id roster.ID) bool { return !slices.Contains(places, id) }
	if id, ok := first(places, func(id roster.ID) bool { return !m.Has(id) }); ok {
		g.proposeChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{single(pb.ConfChangeAddLearnerNode, id)}})
	} else if id, ok := first(m.Learners, unwanted); ok {
		g.proposeChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{single(pb.ConfChangeRemoveNode, id)}})
	} else if id, ok := first(m.Learners, g.follows); ok {
		g.changeVoters(append(slices.Clone(m.Voters), id), single(pb.ConfChangeAddNode, id))
	} else if id, ok := g.firstToGo(unwanted); ok && (len(m.Learners) == 0 || g.node.dead(id)) {
		g.removeVoter(id)
	} else if unwanted(g.node.id) && len(m.Learners) == 0 && slices.ContainsFunc(places, g.node.catalog().Votes) {
		// A leader hands over before it goes. But if all that stay are slow, they must elect one of themselves.
		if g.heirless++; g.heirless > heirTicks {
			g.removeVoter(g.node.id)
		}
	}
}

func (g *group) removeVoter(id roster.ID) {
	g.changeVoters(without(g.members.Voters, id), single(pb.ConfChangeRemoveNode, id))
}

func (n *Node) dead(id roster.ID) bool {
	p := n.peer(id)
	return p != nil && n.now-p.heard > deadTicks
}

// firstToGo prefers a voter that is down, and leaves out the leader.
func (g *group) firstToGo(unwanted func(roster.ID) bool) (roster.ID, bool) {
	if id, ok := first(g.members.Voters, func(id roster.ID) bool { return unwanted(id) && !g.active(id) }); ok {
		return id, true
	}
	return first(g.members.Voters, func(id roster.ID) bool { return unwanted(id) && id != g.node.id })
}

// changeVoters goes through a joint configuration even for one server, because recovery relies on it:
// once the old voters are out of the configuration, no entry can have been committed by them alone.
func (g *group) changeVoters(voters []roster.ID, change *pb.ConfChangeSingle) {
	if count(voters, g.follows) >= quorum(len(voters)) {
		g.proposeChange(&pb.ConfChangeV2{
			Transition: pb.ConfChangeTransitionJointImplicit.Enum(),
			Changes:    []*pb.ConfChangeSingle{change},
			Context:    store.Encode(voters),
		})
	}
}

func single(kind pb.ConfChangeType, id roster.ID) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)}
}

func first(ids []roster.ID, is func(roster.ID) bool) (roster.ID, bool) {
	if i := slices.IndexFunc(ids, is); i >= 0 {
		return ids[i], true
	}
	return 0, false
}

// placedHere reports whether the roster in this server's own catalog wants the group here. Nothing is erased on hearsay.
func (g *group) placedHere() bool {
	catalog := g.node.groups[roster.Catalog]
	if catalog.record.DroppedAt > catalog.members.Index { // its roster had removed this server
		return false
	}
	places := catalog.members.Roster.Places
	return int(g.id) >= len(places) || slices.Contains(places[g.id], g.node.id)
}

// idle reports whether no work on the group's copy is under way.
func (g *group) idle() bool {
	return g.writes == 0 && g.loading == 0 && g.applied == g.handed && !g.checkpoints.running && g.leading == 0
}

// dropIfGone frees the memory and disk of a group that has moved away. No leader can be counting on
// this copy: none has written to it under a configuration as new as the one that lacks this server,
// and from now on what leaders and candidates send under older ones is ignored.
// While the group has no leader, this copy may be the last.
func (g *group) dropIfGone() {
	n, known := g.node, g.record.Known
	gone := !known.Has(n.id) && g.neededAt < known.Index && !slices.Contains(g.places(), n.id) && n.now-g.knownSince >= dropTicks
	if !gone || g.placedHere() || g.log.last() == store.Origin || g.id == roster.Catalog && n.hasShard(n.id) || g.id != roster.Catalog && n.Leader(g.id) == 0 {
		return
	}
	g.drain()
	if !g.idle() || !g.whole() || g.record.Known != known || len(g.log.proposedAfter(known.Index)) > 0 {
		return
	}
	g.record.DroppedAt, g.ballot.Commit = known.Index, store.Origin.Index
	g.replace(store.Generation(n.rand.Uint64()), *g.origin())
	must(g.startRaft())
	n.cfg.Log.Info("dropped a group that moved away", "group", g.id)
}
