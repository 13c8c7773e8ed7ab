package chaos

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// slowReplacement replaces a lone server with one that gets none of the shard until the censor is lifted.
func slowReplacement(t *testing.T) (s script, leaver, heir *server) {
	sim := newSim(Plain, 1, 1, nil)
	sim.net.latency, sim.limits = time.Millisecond, core.DefaultLimits
	p, _ := sim.workload.(*plain)
	s = script{p, t}
	leaver = s.addServer()
	leaver.peers = []*server{leaver}
	leaver.start()
	p.begin()
	s.runFor(6 * time.Second)
	s.censor(func(m core.Message) bool { return m.Group != roster.Catalog })
	heir = s.addServer()
	heir.start()
	s.await("the new server is listed", s.enrol)
	leaver.removed = true
	s.await("the old one is leaving", func() bool { return !s.enrol() && len(heir.life.node.Roster().Staying()) == 1 })
	return s, leaver, heir
}

func (s script) censor(drop func(core.Message) bool) {
	s.net.censor = func(_, _ *server, p *core.Packet) bool {
		p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), drop)
		return true
	}
}

func (s script) finishReplacement(heir *server) {
	s.net.censor = nil
	s.runFor(20 * time.Second)
	s.await("the old server has left", func() bool { return len(heir.life.node.Roster().Servers) == len(s.servers)-1 })
	s.end()
}

func TestALeaverStaysInTheCatalogWhileItHoldsAShard(t *testing.T) {
	s, leaver, heir := slowReplacement(t)
	for range 300 {
		if s.runFor(core.TickEvery); !slices.Contains(catalogAt(heir).Voters, leaver.name) {
			t.Fatalf("it has left the catalog, and is %s in the shard", leaver.life.node.Status().Groups[1].Phase)
		}
	}
	s.finishReplacement(heir)
}

func TestALeaverThatWasTakenForDeadKeepsItsCatalogAndIsTakenBack(t *testing.T) {
	s, leaver, heir := slowReplacement(t)
	s.addServer().start()
	s.await("three vote in the catalog", func() bool { return !s.enrol() && len(catalogAt(heir).Voters) == 3 })
	s.runFor(3 * time.Second)
	// It hears the others' reports, and so that it is out.
	inner := s.net.censor
	s.net.censor = func(from, to *server, p *core.Packet) bool { return from != leaver && inner(from, to, p) }
	s.await("the catalog goes on without it", func() bool { return !slices.Contains(catalogAt(leaver).Voters, leaver.name) })
	s.runFor(30 * time.Second)
	record, err := store.ReadReplica(leaver.disk, roster.Catalog)
	if check(err); record.DroppedAt != 0 {
		t.Error("it has emptied its catalog while it holds a shard")
	}
	s.net.censor = inner
	s.await("it follows the catalog again", func() bool { return catalogAt(leaver).Phase == core.Following })
	s.finishReplacement(heir)
}
