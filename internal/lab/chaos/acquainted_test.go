package chaos

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
)

func TestAnOldDiskWaitsForPeersThatItHadOnlyHeardOf(t *testing.T) {
	sim := newSim(Plain, 1, 2, nil)
	sim.net.latency, sim.limits = time.Millisecond, core.DefaultLimits
	p, _ := sim.workload.(*plain)
	s := script{p, t}
	first := s.addServer()
	first.peers = []*server{first}
	first.start()
	p.begin()
	s.runFor(6 * time.Second)
	first.crash()
	s.addServer().start()
	s.addServer().start()
	first.peers = s.servers
	first.start()
	s.runFor(6 * time.Second)
	acquainted := first.disk.afterPowerLoss(0)
	s.await("the cluster has grown", func() bool { return s.enrol() && s.unready() == "" })
	s.runFor(3 * time.Second)

	first.crash()
	first.disk = acquainted
	s.cutOff(&cut{inside: []*host{&first.host}, out: true, in: true}, 6*time.Second)
	first.start()
	s.runFor(5 * time.Second)
	if phase := first.life.node.Status().Groups[0].Phase; phase != core.Waiting {
		t.Fatalf("having heard neither of its peers, it is %s", phase)
	}
	s.await("it has caught up", func() bool { return s.unready() == "" && len(first.life.node.Roster().Servers) == 3 })
	s.end()
}

func TestAServerThatWasNeverAddedHoldsUpNoRestart(t *testing.T) {
	s := newSim(Plain, 1, 1, nil)
	members := []*server{s.addServer(), s.addServer(), s.addServer()}
	restart := func(peers []*server, servers ...*server) {
		for _, server := range servers {
			server.crash()
			server.peers = peers
			server.start()
		}
		s.runFor(10 * time.Second)
	}
	restart(members, members...)
	spare := s.addServer()
	withSpare := slices.Clone(s.servers)
	restart(withSpare, withSpare...)
	// The next spare has not been told of the first, and so does not answer it.
	next := s.addServer()
	restart([]*server{members[0], next}, next)
	restart([]*server{spare, next}, spare)
	restart(withSpare, members...)
	for _, member := range members {
		if status := member.life.node.Status(); !status.Ready {
			t.Errorf("every server is up, and %s says %q", member.name, status.Advice)
		}
	}
}
