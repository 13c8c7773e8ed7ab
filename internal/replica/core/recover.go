package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// Raft assumes that a server remembers its votes and the entries it acknowledged. A server cannot
// tell that its disk is old, so it treats every start as a loss of memory:
//
//  1. It takes a new incarnation. Every packet carries all known incarnations, and whoever learns
//     of a new one stops counting the votes and acknowledgements of the old.
//  2. It takes no part in a group until it has answers from enough others to overlap every quorum
//     that it may have been in.
//  3. It never votes in a term that those had reached, nor for a log that ends before the longest
//     of theirs, the floor. Once its own log reaches the floor it is whole again.

const (
	askEvery     = 2  // ticks, until the first answers are in
	recheckEvery = 10 // ticks, while catching up
)

// incarnations is never altered in place, as packets share it.
type incarnations []store.Incarnation

func (in incarnations) of(id roster.ID) uint64 {
	for _, i := range in {
		if i.Server == id {
			return i.Number
		}
	}
	return 0
}

func (in incarnations) with(id roster.ID, number uint64) incarnations {
	others := slices.DeleteFunc(slices.Clone(in), func(i store.Incarnation) bool { return i.Server == id })
	return append(others, store.Incarnation{Server: id, Number: number})
}

// era changes whenever any server restarts. Answers count only if all are from the current era.
func (in incarnations) era() (sum uint64) {
	for _, i := range in {
		sum += i.Number
	}
	return sum
}

// reincarnate takes a number above any known for this server. Its low half is random,
// so that a run that forgot an earlier one does not repeat that one's number.
func (n *Node) reincarnate() {
	number := (n.incarnations.of(n.id)>>32+1)<<32 | uint64(n.rand.Uint32())
	n.incarnations, n.unsaved = n.incarnations.with(n.id, number), true
	for _, g := range n.groups {
		g.recovered = false
	}
	n.askAll()
}

func (n *Node) learn(theirs incarnations) {
	for _, i := range theirs {
		before := n.incarnations.of(i.Server)
		if i.Number <= before {
			continue
		}
		n.drain() // so that messages for the old incarnation are seen to be such
		n.incarnations, n.unsaved = n.incarnations.with(i.Server, i.Number), true
		if i.Server == n.id {
			n.reincarnate()
			continue
		}
		if p := n.peer(i.Server); p != nil {
			p.urgent, p.appends, p.round, p.report, p.damaged = nil, nil, nil, nil, false
			p.runs, p.started = append(p.runs[max(0, len(p.runs)-runsKept):], before), n.now
		}
		for _, g := range n.groups {
			g.discount(i.Server)
		}
	}
}

// discount stops counting on what a server's last run promised.
func (g *group) discount(id roster.ID) {
	g.stir()
	delete(g.followers, id)
	if id == g.lastLeader {
		g.lastLeader = 0 // it will stand too, and two of one rank split the vote
	}
	state := g.raft.BasicStatus().RaftState
	switch {
	case !g.members.Has(id):
	case state == raft.StateCandidate, state == raft.StateLeader && g.members.Changing():
		g.resign()
	case state == raft.StateLeader:
		g.resetProgress(id)
	}
}

// resetProgress makes the leader forget how much log a follower has, which Raft otherwise only does at
// an election. The follower is taken out of this server's view of the group and put back. A voter that
// never answers holds its seat meanwhile, so no quorum is smaller than before.
func (g *group) resetProgress(id roster.ID) {
	apply := func(kind pb.ConfChangeType, id roster.ID) {
		g.raft.ApplyConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(id)})
	}
	if !g.members.Votes(id) {
		apply(pb.ConfChangeRemoveNode, id)
		apply(pb.ConfChangeAddLearnerNode, id)
		return
	}
	apply(pb.ConfChangeAddNode, roster.Nobody)
	apply(pb.ConfChangeRemoveNode, id)
	apply(pb.ConfChangeAddNode, id)
	apply(pb.ConfChangeRemoveNode, roster.Nobody)
}

func (n *Node) ask() {
	every := recheckEvery
	if n.genesis == nil || slices.ContainsFunc(n.groups, func(g *group) bool { return !g.recovered }) {
		every = askEvery
	} else if n.whole() {
		return
	}
	n.unwholeAt = n.now
	if n.now%every == 0 {
		n.askAll()
		n.recover()
	}
}

func (n *Node) askAll() {
	for _, p := range n.peers {
		// One that heard of this run, and was not waited for, would later seem to share its history.
		if !n.ignored(p) || n.awaited(p) || n.hold != nil || n.Roster().Has(p.id) || p.report != nil {
			n.send(p.id, Packet{Ask: true, Catalog: n.catalog(), LatestVersion: n.cfg.LatestVersion})
		}
	}
}

// answer reports this server's state once it is all on disk. A floor made of entries that a crash
// could still take away might never be reached.
func (n *Node) answer(to *peer) {
	if to.answering {
		return
	}
	to.answering = true
	r := n.report()
	r.Genesis, r.Era = n.genesis, n.incarnations.era()
	if last := len(to.runs) - 1; last >= 0 {
		r.EarlierRuns, r.RunBefore = to.runs[:last], to.runs[last]
	}
	n.save()
	n.write(nil, func() {
		to.answering = false
		n.send(to.id, Packet{Report: r})
	})
}

// answerOf returns a server's answer if it still counts.
func (n *Node) answerOf(id roster.ID) *Report {
	if p := n.peer(id); p != nil && p.answer != nil && p.answer.Era == n.incarnations.era() {
		return p.answer
	}
	return nil
}

// Trust ends the wait for servers that have not answered. The operator vouches that this
// server's disk is the one it last ran with; if it is not, acknowledged data may be lost.
func (n *Node) Trust() {
	// A server that shows itself to be of another cluster or release is not lost.
	if h := n.hold; h != nil && n.misfit() == nil {
		h.outdated, h.strangers, n.trusted = nil, nil, true
		n.endHold()
	}
	for _, g := range n.groups {
		if s := g.survey(); !g.recovered {
			n.cfg.Log.Warn("trusting this disk", "group", g.id, "unheard", n.names(s.missing))
			g.conclude(s)
		}
	}
}

func (n *Node) recover() {
	if n.Genesis() == nil {
		n.found()
	}
	for _, g := range n.groups {
		if g.whole() {
			continue
		}
		if s := g.survey(); len(s.missing) == 0 && !s.early {
			g.conclude(s)
		}
	}
}

func (g *group) whole() bool { return g.recovered && g.floor == store.Position{} }

// survey is what the answers so far say about a group.
type survey struct {
	term    uint64
	floor   store.Position
	voter   bool        // this server may have been in a quorum
	missing []roster.ID // servers that could complete the survey; none if it is complete
	early   bool        // servers that this one does not know of may yet call
	// unvouched means that too few voters are whole to overlap every quorum.
	unvouched bool
}

func (g *group) survey() survey {
	known := g.record.Known
	s := survey{voter: known.Votes(g.node.id)}
	// Until a change of voters has ended, nothing commits without a majority of the old ones.
	voters := known.Voters
	if known.Changing() {
		voters = known.Outgoing
	}
	g.surveyVoters(&s, voters)
	g.surveyProposed(&s, g.log.proposed)
	for _, p := range g.node.peers {
		if r := g.answerOf(p.id); r != nil {
			s.term = max(s.term, r.Term)
			g.surveyProposed(&s, r.Proposed)
		}
	}
	if s.unvouched {
		g.surveyBeyond(&s)
	}
	if restored := (store.Position{Term: store.Origin.Term + 1}); g.node.genesis.Restored && !g.added() && s.floor.Before(restored) {
		s.floor = restored
	}
	return s
}

// surveyProposed covers the voters of each change whose end is in some log: it may have been applied elsewhere.
func (g *group) surveyProposed(s *survey, log []Proposed) {
	voters := g.record.Known.Voters
	for _, p := range log {
		switch {
		case p.Index <= g.record.Known.Index:
		case p.Voters != nil:
			voters = p.Voters
			s.voter = s.voter || slices.Contains(voters, g.node.id)
		default:
			g.surveyVoters(s, voters)
		}
	}
}

// surveyVoters needs either enough whole servers to overlap every quorum, or all the servers:
// while only a minority has lost data, one of those has each committed entry.
func (g *group) surveyVoters(s *survey, voters []roster.ID) {
	var whole int
	var silent []roster.ID
	for _, id := range voters {
		if id != g.node.id && g.node.answerOf(id) == nil {
			silent = append(silent, id)
		} else if r := g.answerOf(id); r != nil {
			if r.Whole {
				whole++
			}
			if s.floor.Before(r.Last) {
				s.floor = r.Last
			}
		}
	}
	if whole <= len(voters)-quorum(len(voters)) && !g.sealHolds() {
		s.missing, s.unvouched = append(s.missing, g.withoutDamaged(silent, voters)...), true
	}
}

func (g *group) answerOf(id roster.ID) *GroupReport {
	if r := g.node.answerOf(id); r != nil {
		return r.of(g.id)
	}
	return nil
}

func quorum(voters int) int { return voters/2 + 1 }

func (g *group) conclude(s survey) {
	g.stir()
	g.node.unwholeAt = g.node.now
	if !s.voter {
		s.floor = store.Position{}
	}
	switch {
	case !g.recovered:
		g.recovered, g.floor = true, s.floor
		g.askedAll = len(s.missing)+len(g.node.unanswered()) == 0
		g.noteIfAlone()
		g.raiseTerm(s.term)
		g.drain()
		g.votedUpTo = g.ballot.Term
		g.silent, g.patience = 0, 1+g.rank()*rankTicks
		g.node.cfg.Log.Debug("recovered", "group", g.id, "term", g.votedUpTo, "last", g.log.last(), "floor", g.floor, "members", g.record.Known.Index)
	case s.floor.Before(g.floor):
		// The floor was an entry that never committed, and its holder has lost it since.
		g.floor = s.floor
	}
	g.checkFloor()
}

func (g *group) checkFloor() {
	if !g.log.last().Before(g.floor) {
		g.floor = store.Position{}
	}
}

// mayStep keeps out what a server that forgot nothing might have refused.
func (g *group) mayStep(m *pb.Message) bool {
	candidate := store.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	switch m.GetType() {
	case pb.MsgVote:
		return m.GetTerm() > g.votedUpTo && g.electable(candidate)
	case pb.MsgPreVote:
		return g.electable(candidate)
	case pb.MsgTimeoutNow:
		return g.electable(g.log.last())
	case pb.MsgReadIndex:
		return g.mayAskIndex(new(g.raft.BasicStatus()))
	default:
		return true
	}
}

// electable also refuses a log that lacks an entry known to be committed, such as the newest change of members. Servers that were removed
// have no floor, and those of them that lost their disks could otherwise revive the old configuration.
func (g *group) electable(last store.Position) bool {
	return !last.Before(g.floor) && !last.Before(g.required())
}
