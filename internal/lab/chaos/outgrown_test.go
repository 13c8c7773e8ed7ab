package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// outgrown is a cluster that began as two servers and has five. The two have crashed, and have their disks from before it grew.
func outgrown(t *testing.T) (s script, pair, rest []*server) {
	sim := newSim(Plain, 1, 1, nil)
	sim.net.latency, sim.limits = time.Millisecond, core.DefaultLimits
	p, _ := sim.workload.(*plain)
	p.groups = make([]plainGroup, 2)
	s = script{p, t}
	pair = []*server{s.addServer(), s.addServer()}
	for _, server := range pair {
		server.peers = pair
		server.start()
	}
	s.runFor(6 * time.Second)
	old := []*disk{pair[0].disk.afterPowerLoss(0), pair[1].disk.afterPowerLoss(0)}
	rest = []*server{s.addServer(), s.addServer(), s.addServer()}
	for _, server := range rest {
		server.start()
	}
	s.await("the cluster has grown", func() bool { return s.enrol() && s.unready() == "" })
	s.write(roster.Catalog)
	s.write(1)
	s.runFor(3 * time.Second)
	for i, server := range pair {
		server.crash()
		server.disk = old[i]
	}
	return s, pair, rest
}

func TestTwoOldDisksOfFiveCatchUp(t *testing.T) {
	for name, c := range map[string]struct {
		listed bool
		away   time.Duration // how long the other three are out of reach
	}{
		"with all five as peers":   {true, 10 * time.Second},
		"with each other as peers": {false, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, pair, rest := outgrown(t)
			s.connect(pair, rest)
			for _, server := range pair {
				if c.listed {
					server.peers = s.servers
				}
				server.start()
			}
			s.runFor(c.away)
			for _, server := range pair {
				for _, g := range server.life.node.Status().Groups {
					if g.Phase != core.Waiting {
						t.Fatalf("%s is %s in %v", server.name, g.Phase, g.ID)
					}
				}
			}
			s.net.censor = nil
			s.await("they have caught up", func() bool { return s.unready() == "" && len(pair[0].life.node.Roster().Servers) == 5 })
			if unlisted := pair[0].life.node.Status().Unlisted; unlisted == c.listed {
				t.Errorf("Unlisted is %v", unlisted)
			}
			s.end()
		})
	}
}

// evict has one server's reports tell another that it was removed from every group, at that index.
func (s script) evict(liar, victim *server, index uint64) {
	without, err := liar.life.node.Roster().Remove(victim.name)
	check(err)
	s.net.censor = func(from, to *server, p *core.Packet) bool {
		if from == liar && to == victim && p.Report != nil {
			p.Report = recoded(p.Report)
			for id := range p.Report.Groups {
				known := p.Report.Groups[id].Known
				known.Index, known.Voters = index, without.Staying()
			}
			p.Report.Groups[roster.Catalog].Known.Roster = without.Forget(victim.name)
		}
		return true
	}
}

func TestMembersThatTheLogContradictsAreNotBelieved(t *testing.T) {
	s := newScript(t)
	victim := s.servers[3]
	s.evict(s.servers[4], victim, catalogAt(victim).Commit)
	for range 300 {
		if s.runFor(10 * time.Millisecond); !victim.life.node.Status().Ready {
			t.Fatalf("it says: %s", victim.life.node.Status().Advice)
		}
	}
	s.end()
}

func TestNoGroupIsErasedOnHearsay(t *testing.T) {
	s := newScript(t)
	victim := s.servers[3]
	s.evict(s.servers[4], victim, 1000)
	s.runFor(30 * time.Second)
	for id := range roster.Group(s.shards + 1) {
		record, err := store.ReadReplica(victim.disk, id)
		if check(err); record.Known.Index != 1000 || record.DroppedAt != 0 {
			t.Errorf("of %v it has the record %+v", id, record)
		}
	}
}

func TestEmptyServersPreferTheirPeersToASurvivor(t *testing.T) {
	s := newScript(t)
	survivor := s.servers[0]
	for _, server := range s.servers[1:] {
		server.crash()
	}
	s.runFor(5 * time.Second)

	// The heir has a cluster of its own with two of the old names, as after a restore.
	heir := s.addServer()
	next := []*server{s.servers[1], s.servers[2], heir}
	s.connect(next)
	for _, server := range next {
		server.peers, server.disk = next, newDisk()
		server.start()
	}
	s.await("the new cluster is ready", func() bool { return heir.life.node.Status().Ready })
	for _, server := range next[:2] {
		server.crash()
		server.disk = newDisk()
		server.start()
	}
	s.connect([]*server{survivor, next[0], next[1]})
	s.runFor(5 * time.Second)
	s.net.censor = nil
	s.runFor(10 * time.Second)
	for _, server := range next {
		if status := server.life.node.Status(); !status.Ready || status.Cluster != heir.life.node.Cluster() {
			t.Errorf("%s has status %+v", server.name, status)
		}
	}
}
