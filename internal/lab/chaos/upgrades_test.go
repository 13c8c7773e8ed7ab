package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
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

// leapTo gives a server a release that cannot work under the first version.
func (s script) leapTo(server *server) {
	s.newest, server.oldest = roster.LatestVersion, roster.OldestVersion
	s.install(server, s.newest)
}

func TestAnUpgradeThatSkipsAReleaseIsRefusedUntilEveryServerHasIt(t *testing.T) {
	for name, wiped := range map[string]bool{"on its disk": false, "on an empty one": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.write(1)
			first := s.servers[0]
			if s.runFor(time.Second); wiped {
				first.crash()
				first.disk = newDisk()
			}
			s.leapTo(first)
			s.runFor(5 * time.Second)
			first.life.node.Trust()
			s.runFor(5 * time.Second)
			if status := first.life.node.Status(); status.Ready || !strings.Contains(status.Advice, "Upgrade every server to 0.5.0 first") {
				t.Fatalf("its status is %+v", status)
			}
			if saved, _ := store.ReadServer(first.disk); saved != nil && saved.Version > roster.FirstVersion || s.result.Counts["old builds refused"] > 0 {
				t.Fatalf("there is no way back from %+v, with %v", saved, s.result.Counts)
			}
			s.write(1)
			for _, server := range s.servers[1:] {
				s.leapTo(server)
			}
			s.await("a leader on the new release", func() bool {
				return slices.ContainsFunc(s.leaders(1), func(r *replica) bool { return r.node.Status().LatestVersion == s.newest })
			})
			if version := s.leaders(1)[0].node.Version(); version < roster.OldestVersion {
				t.Errorf("it leads under version %d", version)
			}
			s.settle()
			s.end()
		})
	}
}
