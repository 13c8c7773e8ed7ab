package chaos

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/store"
)

func TestWipedFoundersWithAnOldKeyWaitForTheirCluster(t *testing.T) {
	s, pair, rest := outgrown(t)
	s.keyAges = true
	s.connect(pair, rest)
	for _, server := range pair {
		server.disk = newDisk()
		server.start()
	}
	s.runFor(time.Minute)
	for _, server := range pair {
		if status := server.life.node.Status(); status.Cluster != 0 || !strings.Contains(status.Advice, "start s0 once with --found") {
			t.Fatalf("%s has status %+v", server.name, status)
		}
	}
	s.net.censor = nil
	s.settle()
	s.end()
}

func TestADiskFromAFoundingThatNobodyHeardOfJoinsTheLaterOne(t *testing.T) {
	s := newSim(Plain, 1, 1, nil)
	first := s.addServer()
	s.addServer()
	s.addServer()
	for _, server := range s.servers {
		server.start()
	}
	s.runFor(time.Second)
	s.cutOff(&cut{inside: []*host{&first.host}, out: true}, 3*time.Second)
	s.runFor(2 * time.Second)
	unheard := first.life.node.Cluster()
	for _, next := range []*disk{newDisk(), first.disk.afterPowerLoss(0)} {
		first.crash()
		first.disk = next
		first.start()
		s.runFor(10 * time.Second)
		if why := s.unready(); why != "" || unheard == 0 || first.life.node.Cluster() == unheard {
			t.Fatalf("it first founded %d, and now has %d: %s", unheard, first.life.node.Cluster(), why)
		}
	}
}

func TestADiskThatHasSeenOnlyAFoundingAsksAllTheFounders(t *testing.T) {
	s := newSim(Plain, 1, 1, nil)
	first, second, third := s.addServer(), s.addServer(), s.addServer()
	for _, server := range s.servers {
		server.start()
	}
	for saved := new(store.Server); saved == nil || saved.Genesis == nil; saved, _ = store.ReadServer(first.disk) {
		s.runFor(time.Millisecond)
	}
	early := first.disk.afterPowerLoss(0)
	s.runFor(5 * time.Second)
	s.cutOff(&cut{inside: []*host{&third.host}, out: true, in: true}, time.Hour)
	s.runFor(time.Second) // for its last packets to arrive
	for i, next := range []*disk{early, newDisk()} {
		s.servers[i].crash()
		s.servers[i].disk, s.servers[i].peers = next, []*server{first, second}
	}
	first.start()
	second.start()
	if s.runFor(10 * time.Second); first.life.node.Cluster() != 0 {
		t.Error("it founded a second cluster")
	}
}

func TestNewcomersThatHaveMetAClusterFoundNoOther(t *testing.T) {
	s := newSim(Plain, 1, 1, nil)
	founders := []*server{s.addServer(), s.addServer(), s.addServer()}
	for _, server := range founders {
		server.start()
	}
	s.runFor(6 * time.Second)
	newcomers := []*server{s.addServer(), s.addServer()}
	for _, newcomer := range newcomers {
		newcomer.start()
		var saved *store.Server
		for ; saved == nil || saved.Genesis == nil; saved, _ = store.ReadServer(newcomer.disk) {
			s.enrol()
			s.runFor(time.Millisecond)
		}
		newcomer.crash()
		newcomer.disk = newDisk() // it keeps the founding, and nothing that came after
		batch := newcomer.disk.Batch()
		saved.Write(batch)
		check(batch.Commit(true))
	}
	for _, founder := range founders {
		founder.crash()
	}
	s.runFor(time.Second) // for their last packets to arrive
	for _, newcomer := range newcomers {
		newcomer.peers = newcomers
		newcomer.start()
	}
	if s.runFor(10 * time.Second); newcomers[0].life.node.Cluster() != 0 {
		t.Error("they founded a second cluster")
	}
}
