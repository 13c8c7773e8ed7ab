package chaos

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
)

// cycle founds a cluster whose servers are often stopped cleanly, and then sometimes given the disk of an earlier stop.
func (s *sim) cycle() {
	s.replicas = 3
	s.found(pick(s, 3, 3, 3, 6))
	s.rage()
	s.storm.faults = append(s.storm.faults, s.restartCleanly, s.restartCleanly, s.restartWithOneAway, s.restartWithOneAway, s.restartWithOneAway)
}

// seal stops the server as at a signal, and keeps a copy of its disk.
func (s *server) seal() {
	l := s.life
	if l == nil {
		return
	}
	seal := l.node.Seal()
	s.sim.say("%s stops cleanly, with a seal: %v", s.name, seal != nil)
	check(core.Save(s.disk, append(l.saving, seal...)))
	l.saving = nil
	s.crash()
	s.copies = append(s.copies, s.disk.afterPowerLoss(0))
}

func (s *sim) restartCleanly() {
	s.count("clean restarts")
	server := s.victim()
	server.seal()
	s.restartLater(server, s.awhile())
}

// restartWithOneAway aims at the seal. While one server is cut off, a second restarts cleanly and goes on with the third, and perhaps later with the first alone.
// Then it gets its sealed disk again, and the one that it went on with is out of reach.
func (s *sim) restartWithOneAway() {
	s.count("restarts with one away")
	servers := s.members()
	s.rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	away, second, third := servers[0], servers[1], servers[2]
	isolate := func(server *server, lasts time.Duration) {
		s.cutOff(&cut{inside: []*host{&server.host}, out: true, in: true}, lasts)
	}
	noticed, goesOn := s.upTo(4*time.Second), time.Second+s.upTo(4*time.Second)
	isolate(away, noticed+goesOn)
	s.after(&s.storm.process, noticed, func() {
		second.seal()
		sealed := second.disk.afterPowerLoss(0)
		second.start()
		keeper, lags := third, time.Duration(0)
		if s.chance(0.5) {
			keeper, lags = away, 2*time.Second+s.upTo(time.Second)
		}
		s.after(&s.storm.process, goesOn, func() { isolate(third, lags) })
		s.after(&s.storm.process, goesOn+lags, func() {
			second.copies = []*disk{sealed}
			s.forget(second, 0)
			isolate(keeper, 4*time.Second)
		})
	})
}
