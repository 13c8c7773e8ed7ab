package chaos

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// busy is a cluster with two shards that is written and read all the time.
func busy(t *testing.T, servers, replicas int) script {
	sim := newSim(Plain, 1, 2, nil)
	sim.net.latency, sim.limits, sim.replicas = time.Millisecond, core.DefaultLimits, replicas
	p, _ := sim.workload.(*plain)
	s := script{p, t}
	for range servers {
		s.after(nil, 0, s.addServer().start)
	}
	p.begin()
	for id := range roster.Group(s.shards + 1) {
		s.every(nil, 50*time.Millisecond, func() { s.write(id) })
	}
	s.runFor(8 * time.Second)
	return s
}

// settle waits until the roster is as the operator wants it, and every group has just the voters that it should.
func (s script) settle() {
	for end := s.now + calmLasts; !s.enrol() || s.unready() != ""; s.runFor(core.TickEvery) {
		if s.now > end {
			s.t.Fatalf("the change of members does not end: %s", s.unready())
		}
	}
}

func TestChangesOfMembersEndBesideASlowServer(t *testing.T) {
	t.Parallel()
	bury := func(gone *server) { gone.crash(); gone.removed = true }
	for how, handicap := range map[string]func(*server){
		"distant":      func(s *server) { s.slow, s.distance = true, 150*time.Millisecond },
		"very distant": func(s *server) { s.slow, s.distance = true, time.Second },
		"slow disk":    func(s *server) { s.slow, s.drag = true, 2*time.Second },
	} {
		for name, c := range map[string]struct {
			servers, replicas int
			change            func(script)
		}{
			"it succeeds a dead one":         {6, 3, func(s script) { handicap(s.servers[3]); bury(s.servers[2]) }},
			"it shares a shard with that":    {6, 3, func(s script) { handicap(s.servers[3]); bury(s.servers[4]) }},
			"it is one of the last two":      {3, 0, func(s script) { handicap(s.servers[1]); bury(s.servers[2]) }},
			"it succeeds a live one":         {3, 0, func(s script) { handicap(s.addServer()); s.servers[3].start(); s.servers[0].removed = true }},
			"it succeeds a shard's only one": {3, 1, func(s script) { handicap(s.servers[2]); s.servers[1].removed = true }},
		} {
			t.Run(how+"/"+name, func(t *testing.T) {
				s := busy(t, c.servers, c.replicas)
				c.change(s)
				s.runFor(5 * time.Second)
				s.settle()
				for _, g := range s.members()[0].life.node.Status().Groups {
					// Where every quorum needs it, nobody would lead any quicker.
					if len(g.Voters) > 2 && s.serverOf(roster.IDOf(g.Leader)).slow {
						t.Errorf("the slow server leads %v", g.ID)
					}
				}
				s.end()
			})
		}
	}
}

func TestStatusCountsTheVotersThatAShardHas(t *testing.T) {
	s := busy(t, 3, 3)
	s.addServer() // and never start it
	s.servers[2].crash()
	s.servers[2].removed = true
	s.await("the dead server has left", s.enrol)
	const want = "3 of 3 groups have fewer voters than they should, and may survive fewer losses: catalog has 2 of 3. They wait for s3 to catch up."
	if got := s.servers[0].life.node.Status().ShortOfVoters(); got != want {
		t.Errorf("status says %q", got)
	}
}
