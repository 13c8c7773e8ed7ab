package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Raft is ticked only while it leads. Its own election timer draws on the system's randomness; ours
// follows the seed, and lets successors stand one after another, so that votes are seldom split.
const (
	forgetTicks   = 5  // of silence, after which a follower will vote for another
	electionTicks = 7  // of silence, after which the first successor stands
	ballotTicks   = 10 // that an election is given at least
	rankTicks     = 3  // between one successor and the next
	quickBallots  = 3  // that may fail by chance. After those, a vote that is needed must be slow to come
	quorumTicks   = 15 // a leader that hears no majority for this long steps down
	// backlogLimit is how many entries a server may have left to apply and still lead.
	backlogLimit = 500
)

type election struct {
	silent     int  // ticks without a leader's message or a vote
	patience   int  // how many of those before standing
	failed     int  // terms since a leader was heard
	voted      bool // for a candidate that may yet win, which may be this server
	lastLeader roster.ID
}

func (g *group) noteContact(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= g.ballot.Term {
			g.election = election{lastLeader: m.GetFrom()}
		}
	case pb.MsgHeartbeatResp:
		if g.won != 0 {
			g.follower(m.GetFrom()).heard = g.node.now
		}
	default:
	}
}

// awaitElection gives an election time to finish: longer each time, in case disks or links are slow.
func (g *group) awaitElection() {
	if g.raft.BasicStatus().Lead != raft.None {
		return
	}
	slowness := min(max(g.failed-quickBallots, 0)*ballotTicks, lapTicks) + g.node.grace
	g.silent, g.patience = 0, ballotTicks+slowness+g.rank()*rankTicks+g.node.rand.IntN(1+rankTicks*min(g.failed, 10))
	g.failed++
	g.voted = g.members.Votes(g.ballot.Vote)
}

// voteTicks is how long the disks of the quickest majority may take over their votes: the write under way, and then the vote's own.
// Whoever stands again before that throws those votes away.
func (g *group) voteTicks() (most int) {
	n := g.node
	for _, voters := range [][]roster.ID{g.members.Voters, g.members.Outgoing} {
		var takes []int
		for _, id := range voters {
			if id == n.id {
				takes = append(takes, n.writeTicks())
			} else if p := n.peer(id); n.up(p) {
				takes = append(takes, p.report.WriteTicks)
			}
		}
		if needed := quorum(len(voters)); len(takes) >= needed {
			slices.Sort(takes)
			most = max(most, takes[needed-1])
		}
	}
	return min(2*most, lapTicks)
}

// grantPreVotes delivers the pre-votes among responses, and returns the rest. They promise nothing, so they need not wait for the disk.
// Behind a slow write those of all successors would come together, and split the vote.
func (g *group) grantPreVotes(responses []*pb.Message) (rest []*pb.Message) {
	for i, m := range responses {
		if m.GetType() == pb.MsgPreVoteResp && !m.GetReject() {
			g.responder(responses[i : i+1])()
		} else {
			rest = append(rest, m)
		}
	}
	return rest
}

// creditVoters lets a new leader pass Raft's first check of its quorum on the votes that it won. A distant voter's first answer comes too late for that.
func (g *group) creditVoters() {
	for _, id := range without(slices.Concat(g.members.Voters, g.members.Outgoing), g.node.id) {
		g.credit(id)
	}
}

// credit tells Raft that a voter is there. It confirms no read.
func (g *group) credit(id roster.ID) {
	g.stepRaft(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(id), Term: new(g.won)})
}

// rank is how many servers should stand before this one.
func (g *group) rank() (ahead int) {
	for _, id := range g.places() {
		if id == g.node.id {
			break
		}
		if id != g.lastLeader && g.members.Votes(id) {
			ahead++
		}
	}
	return min(ahead, 4)
}

func (g *group) places() []roster.ID { return g.node.Roster().Places[g.id] }

func (g *group) tickFollower() {
	grace := g.node.graceOf(g.lastLeader)
	if g.silent++; g.silent >= forgetTicks+grace && g.raft.BasicStatus().Lead != raft.None {
		_ = g.raft.ForgetLeader() // never refused
	}
	patience := g.patience
	if patience == 0 {
		patience = electionTicks + grace + g.rank()*rankTicks
	}
	if !slices.Equal(g.members.Voters, []roster.ID{g.node.id}) && !g.able() {
		patience += 2 * ballotTicks
	}
	if g.voted {
		patience += g.voteTicks()
	}
	if g.silent >= patience {
		g.stand()
	}
}

// stand asks for pre-votes, which disturbs nobody, so it may soon be tried again.
func (g *group) stand() {
	g.silent, g.patience, g.voted = 0, rankTicks+g.node.rand.IntN(2*rankTicks), false
	g.commitKnown()
	if g.electable(g.log.last()) && !g.node.stopping && g.members.Votes(g.node.id) {
		_ = g.raft.Campaign() // never refused
	}
}

// commitKnown commits the log up to a change of members that another server has applied. That change may have made this one
// a voter, with the only log that the others will vote for, and no leader left to tell it so.
func (g *group) commitKnown() {
	known := g.record.Known
	if term, err := g.log.Term(known.Index); err == nil && term == known.Term {
		g.commitUpTo(known.Index)
	}
}

func (g *group) commitUpTo(index uint64) {
	if status := g.raft.BasicStatus(); status.GetCommit() < index {
		// A heartbeat is the only way to tell Raft. Its answer goes to nobody.
		g.stepRaft(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(roster.Nobody), Term: new(status.GetTerm()), Commit: new(index)})
		_ = g.raft.ForgetLeader() // never refused
	}
}

// raiseTerm makes this server a follower in that term, if it is a new one.
func (g *group) raiseTerm(term uint64) {
	if term > g.raft.BasicStatus().GetTerm() {
		g.stepRaft(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)})
	}
}

// resign ends a leadership or candidacy, and stands afresh.
func (g *group) resign() {
	g.raiseTerm(g.raft.BasicStatus().GetTerm() + 1)
	g.drain()
	g.silent, g.patience = 0, 1
}
