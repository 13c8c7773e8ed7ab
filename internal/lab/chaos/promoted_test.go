package chaos

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestANewVoterWithTheLongestLogCanStandWithoutALeadersWord(t *testing.T) {
	s := newScript(t)
	founders, x := slices.Clone(s.servers), s.addServer()

	// Only x gets what follows its promotion, and it does not hear from the leader that the promotion has committed.
	var promotion uint64
	s.net.censor = func(_, to *server, p *core.Packet) bool {
		var passed []core.Message
		for _, m := range p.Messages {
			if m.Group == roster.Catalog && m.Raft.Message != nil {
				for _, e := range m.Raft.GetEntries() {
					change := &pb.ConfChangeV2{}
					if promotion == 0 && e.GetType() == pb.EntryConfChangeV2 && proto.Unmarshal(e.GetData(), change) == nil && len(change.GetContext()) > 0 {
						promotion = e.GetIndex()
					}
				}
				if promotion != 0 && to == x {
					m.Raft.Message = proto.CloneOf(m.Raft.Message)
					m.Raft.Commit = new(min(m.Raft.GetCommit(), promotion-1))
				} else if promotion != 0 && m.Raft.GetIndex()+uint64(len(m.Raft.GetEntries())) > promotion && m.Raft.GetType() == pb.MsgApp {
					continue
				}
			}
			passed = append(passed, m)
		}
		p.Messages = passed
		return true
	}
	x.start()
	s.await("x is promoted", func() bool { return s.enrol() && promotion != 0 })
	s.runFor(time.Second)

	// The others take x's log for their floor, and the leader's copy of it is lost.
	for _, server := range founders {
		server.crash()
	}
	founders[0].disk, s.net.censor = newDisk(), nil
	for _, server := range founders {
		server.start()
	}
	s.await("the catalog has a leader", func() bool { return len(s.leaders(roster.Catalog)) > 0 })
	s.end()
}
