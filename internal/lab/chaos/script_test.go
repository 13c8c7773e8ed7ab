package chaos

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// script walks five servers through one history. With five, a server that restarts need not ask
// all the others, so one of them can be left believing what its last run said.
type script struct {
	*plain
	t *testing.T
}

func newScript(t *testing.T) script {
	s := newSim(Plain, 1, 1, nil)
	s.net.latency, s.limits = time.Millisecond, core.DefaultLimits
	p, _ := s.workload.(*plain)
	p.groups = make([]plainGroup, 2)
	for range 5 {
		s.after(nil, 0, s.addServer().start)
	}
	s.runFor(6 * time.Second)
	return script{p, t}
}

// connect lets packets pass only within each of the sets.
func (s script) connect(sets ...[]*server) {
	s.net.censor = func(from, to *server, _ *core.Packet) bool {
		return slices.ContainsFunc(sets, func(set []*server) bool { return slices.Contains(set, from) && slices.Contains(set, to) })
	}
}

// elect lets nothing of Raft's pass but one candidate's election, and that only within a set.
func (s script) elect(candidate *server, set ...*server) {
	s.net.censor = func(from, to *server, p *core.Packet) bool {
		p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), func(m core.Message) bool {
			kind := m.Raft.GetType()
			asks, answers := kind == pb.MsgPreVote || kind == pb.MsgVote, kind == pb.MsgPreVoteResp || kind == pb.MsgVoteResp
			return (!asks || from != candidate) && (!answers || to != candidate)
		})
		return slices.Contains(set, from) && slices.Contains(set, to)
	}
}

func (s script) await(what string, done func() bool) {
	for end := s.now + 20*time.Second; !done(); s.runFor(10 * time.Millisecond) {
		if s.now > end {
			s.t.Fatalf("the script went astray before %s", what)
		}
	}
}

func (s script) end() {
	s.net.censor = nil
	s.runFor(5 * time.Second)
	if s.auditReplicas(); len(s.result.Broken) > 0 {
		s.t.Error(s.result)
	}
}

func catalogAt(s *server) core.GroupStatus { return s.life.node.Status().Groups[roster.Catalog] }

func TestAForgottenAcknowledgementIsNotCounted(t *testing.T) {
	s := newScript(t)
	leader, x, y, u, v := s.servers[0], s.servers[1], s.servers[2], s.servers[3], s.servers[4]

	// Only x stores an entry, and loses it. It recovers from three servers that never saw it.
	s.connect([]*server{leader, x})
	s.write(roster.Catalog)
	s.runFor(50 * time.Millisecond)
	s.connect([]*server{x, y, u, v})
	x.crash()
	x.disk = newDisk()
	x.start()
	s.await("x has recovered", func() bool { return catalogAt(x).Phase != core.Waiting })

	// With y's copy the leader would count three, had y not told it of x's restart.
	s.connect([]*server{leader, y})
	s.runFor(300 * time.Millisecond)
	if catalogAt(leader).Phase != core.Leading || catalogAt(y).Kept != catalogAt(leader).Kept {
		t.Fatal("the script went astray: y should have the entry from a leader that still leads")
	}
	s.connect([]*server{x, u, v})
	s.await("the other three commit", func() bool { return catalogAt(u).Phase == core.Leading || catalogAt(v).Phase == core.Leading })
	s.end()
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	s := newScript(t)
	a, b, x, y, z := s.servers[0], s.servers[1], s.servers[2], s.servers[3], s.servers[4]
	s.connect()
	s.runFor(4 * time.Second)
	before := x.disk.afterPowerLoss(0)

	// a wins with the votes of x and y, and is cut off before it can send them any entry.
	s.elect(a, a, x, y)
	s.await("a has won", func() bool { return catalogAt(a).Leader == a.name })
	term := catalogAt(a).Term

	// x forgets its vote, and b asks for it in the same term.
	x.crash()
	x.disk = before
	x.start()
	s.elect(nil, b, x, y, z)
	s.await("x has recovered", func() bool { return catalogAt(x).Phase != core.Waiting })
	s.elect(b, b, x, z)
	s.await("b has won", func() bool { return catalogAt(b).Leader == b.name })
	if catalogAt(b).Term == term {
		s.breach(Agreement, "a and b both won term %d", term)
	}
	s.end()
}

func TestAServerThatOnceDroppedAGroupCanRefillAnother(t *testing.T) {
	s := newScript(t)
	emptied, x := s.servers[0], s.servers[1]
	x.removed = true
	s.await("x has dropped the catalog", func() bool {
		record, err := store.ReadReplica(x.disk, roster.Catalog)
		check(err)
		return s.enrol() && record.DroppedAt > 0
	})
	x.removed = false
	s.await("x votes again", func() bool {
		return s.enrol() && catalogAt(x).Phase == core.Following && len(catalogAt(x).Voters) == len(s.servers)
	})
	s.runFor(time.Second)

	// The emptied server answers x under the first configuration, which is older than the one that x left under.
	emptied.crash()
	emptied.disk = newDisk()
	s.elect(x, s.servers...)
	s.await("x has won", func() bool { return catalogAt(x).Leader == x.name })
	s.net.censor = nil
	emptied.start()
	s.await("it is refilled", func() bool { return catalogAt(emptied).Applied > store.Origin.Index })
	if leader := catalogAt(emptied).Leader; leader != x.name {
		t.Errorf("it was not refilled until %s led", leader)
	}
	s.end()
}
