package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// grown is a cluster that began as one server and has three. It returns copies of the first one's disk from before each step.
func grown(t *testing.T, replicas int) (s script, alone, growing *disk) {
	sim := newSim(Plain, 1, 2, nil)
	sim.net.latency, sim.limits, sim.replicas = time.Millisecond, core.DefaultLimits, replicas
	p, _ := sim.workload.(*plain)
	s = script{p, t}
	first := s.addServer()
	first.peers = []*server{first}
	first.start()
	p.begin()
	s.runFor(6 * time.Second)
	alone = first.disk.afterPowerLoss(0)
	first.crash()
	first.start()

	second := s.addServer()
	s.await("a second server is listed", s.enrol)
	s.runFor(time.Second)
	growing = first.disk.afterPowerLoss(0)
	second.start()
	s.addServer().start()
	s.await("the cluster has grown", func() bool { return s.enrol() && s.unready() == "" })
	s.runFor(3 * time.Second)
	return s, alone, growing
}

func TestTheFirstServerOfAGrownClusterCatchesUp(t *testing.T) {
	for name, c := range map[string]struct {
		disk func(alone, growing *disk) *disk
		// listed gives it all the servers as peers. They are out of its reach for away.
		listed bool
		away   time.Duration
	}{
		"from an empty disk":                      {disk: func(_, _ *disk) *disk { return newDisk() }},
		"from when it was alone":                  {disk: func(alone, _ *disk) *disk { return alone }},
		"from when it was alone, with slow peers": {disk: func(alone, _ *disk) *disk { return alone }, listed: true, away: 5 * time.Second},
		"from when it was the only voter":         {disk: func(_, growing *disk) *disk { return growing }, away: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, alone, growing := grown(t, 0)
			first := s.servers[0]
			first.crash()
			if first.disk = c.disk(alone, growing); c.listed {
				first.peers = s.servers
			}
			s.cutOff(&cut{inside: []*host{&first.host}, out: true, in: true}, c.away)
			// Answers take longer than an election does.
			s.net.latency = 200 * time.Millisecond
			first.start()
			s.runFor(c.away + 3*time.Second)
			s.net.latency = time.Millisecond
			s.await("it has caught up", func() bool { return s.unready() == "" && len(first.life.node.Roster().Servers) == 3 })
			s.end()
		})
	}
}

func TestAShardsOnlyVoterAsksWhetherItStillIs(t *testing.T) {
	s, _, _ := grown(t, 1)
	first := s.servers[0]
	first.crash()
	s.connect(s.servers[1:])
	first.start()
	s.runFor(10 * time.Second)
	for id := range roster.Group(s.shards + 1) {
		if phase := first.life.node.Status().Groups[id].Phase; phase != core.Waiting {
			t.Errorf("having heard nobody, it is %s in %v", phase, id)
		}
	}
	s.end()
}
