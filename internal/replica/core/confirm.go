package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// A read needs the leader's commit index, and a majority that was still in the leader's term, both from after the read began.
// That is Raft's ReadIndex. From cluster version 4 it is done here, beside Raft: a busy server asks of every group hundreds of
// times a second, and Raft spends a heartbeat to each member, and a Ready at each, on every request. Nothing here changes Raft's state.

// Confirmation is one step in confirming a round of reads.
type Confirmation struct {
	Step Step
	// Term is the sender's. Round is numbered by the one who asks: within its Run for a Question, and within the Term for a Poll.
	Term, Round, Run uint64
	Index            uint64
}

// Step says what a Confirmation is.
type Step uint8

// A reader's server sends a Question to the leader, and gets an Answer. In between, unless the two of them are a majority,
// the leader sends each voter a Poll, and gets a Nod.
const (
	Question Step = iota + 1
	Answer
	Poll
	Nod
)

// polls is a leader's record of the questions that wait for a majority.
type polls struct {
	sent      uint64
	questions []question
}

type question struct {
	from   roster.ID
	answer Confirmation
	// poll is the first that leaves after the question came.
	poll uint64
}

func (g *group) tell(to roster.ID, c Confirmation) {
	if p := g.node.peer(to); p != nil {
		p.urgent = append(p.urgent, Message{Group: g.id, Members: g.members.Index, Raft: RaftMessage{Confirmation: c}})
	}
}

// question asks a leader, which may be this server, for the index that a round must wait for.
func (g *group) question(leader roster.ID, status *raft.BasicStatus, round uint64) {
	n := g.node
	if c := (Confirmation{Step: Question, Term: status.GetTerm(), Round: round, Run: n.incarnations.of(n.id)}); leader == n.id {
		g.hearQuestion(n.id, c, status)
	} else {
		g.tell(leader, c)
	}
}

func (g *group) confirm(from roster.ID, c Confirmation) {
	if c.Step == Answer {
		if c.Run == g.node.incarnations.of(g.node.id) {
			g.gotIndex(c.Round, c.Index)
		}
		return
	}
	switch status := g.raft.BasicStatus(); {
	case c.Step == Question:
		g.hearQuestion(from, c, &status)
	case c.Term != status.GetTerm():
	case c.Step == Poll:
		g.tell(from, Confirmation{Step: Nod, Term: c.Term, Round: c.Round})
	case c.Step == Nod && g.commits(&status):
		f := g.follower(from)
		f.nodded = max(f.nodded, c.Round)
		g.answerPolled()
	}
}

// commits reports whether this server leads, and has committed in its term. Until then its commit index may be an old one.
func (g *group) commits(status *raft.BasicStatus) bool {
	return status.RaftState == raft.StateLeader && g.leading == status.GetTerm()
}

// hearQuestion ignores one that it cannot answer. The reader's server asks again.
func (g *group) hearQuestion(from roster.ID, c Confirmation, status *raft.BasicStatus) {
	if !g.commits(status) {
		return
	}
	q := question{from, Confirmation{Step: Answer, Round: c.Round, Run: c.Run, Index: status.GetCommit()}, g.polls.sent + 1}
	if g.agreed(func(id roster.ID) bool { return id == from && c.Term == g.leading }) { // the asker was in this term once its read had begun
		g.answer(q)
		return
	}
	if g.polls.questions = append(g.polls.questions, q); !slices.Contains(g.node.polling, g) {
		g.node.polling = append(g.node.polling, g)
	}
}

// agreed reports whether this server and some others are a majority: during a change, of both sets of voters.
func (g *group) agreed(others func(roster.ID) bool) bool {
	most := func(voters []roster.ID) bool {
		return count(voters, func(id roster.ID) bool { return id == g.node.id || others(id) }) >= quorum(len(voters))
	}
	return most(g.members.Voters) && (!g.members.Changing() || most(g.members.Outgoing))
}

func (g *group) answer(q question) {
	if q.from == g.node.id {
		g.gotIndex(q.answer.Round, q.answer.Index)
	} else {
		g.tell(q.from, q.answer)
	}
}

// answerPolled answers the questions from before the latest poll that a majority has nodded to.
func (g *group) answerPolled() {
	waiting := g.polls.questions
	for ; len(waiting) > 0 && g.agreed(func(id roster.ID) bool { return g.follower(id).nodded >= waiting[0].poll }); waiting = waiting[1:] {
		g.answer(waiting[0])
	}
	g.polls.questions = append(g.polls.questions[:0], waiting...)
}

// poll sends one for each group that has had questions since its last, unless Pace keeps it back.
func (n *Node) poll() {
	n.polling = slices.DeleteFunc(n.polling, func(g *group) bool {
		if n.work.Round = n.work.Round || g.wide(); g.wide() && n.pacing {
			return false
		}
		if len(g.polls.questions) > 0 { // or the term has ended
			g.polls.sent++
			for _, p := range n.peers {
				if g.members.Votes(p.id) {
					g.tell(p.id, Confirmation{Step: Poll, Term: g.leading, Round: g.polls.sent})
				}
			}
		}
		return true
	})
}
