package chaos

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestAnOldBuildAppliesNoEntryOfAVersionThatItHasNotHeardOf(t *testing.T) {
	s := newScript(t)
	x := s.servers[4]
	without := func(p *core.Packet, lost func(core.Message) bool) {
		p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), lost)
	}

	// The new version is proposed, and cannot commit until x is at work on the old release again.
	proposed := false
	s.net.censor = func(_, _ *server, p *core.Packet) bool {
		without(p, func(m core.Message) bool {
			changes := slices.ContainsFunc(m.Raft.GetEntries(), func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
			proposed = proposed || changes
			return changes
		})
		return true
	}
	s.newest++
	for _, server := range s.servers {
		s.install(server, s.newest)
	}
	s.await("the version is proposed", func() bool { return proposed })
	s.install(x, roster.FirstVersion)
	s.runFor(4 * time.Second)

	// From then on x hears only from its shard.
	s.net.censor = func(_, to *server, p *core.Packet) bool {
		without(p, func(m core.Message) bool { return to == x && m.Group == roster.Catalog })
		return to != x || p.Report == nil
	}
	s.await("the shard's leader has the version", func() bool { return s.leaders(1)[0].node.Version() == s.newest })
	s.write(1)
	s.runFor(2 * time.Second)
	if s.end(); s.result.Counts["old builds refused"] != 1 {
		t.Errorf("the counts are %v", s.result.Counts)
	}
}
