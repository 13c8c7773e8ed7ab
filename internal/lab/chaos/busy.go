package chaos

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/reach"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// overwork founds a cluster whose servers are short of cores now and then, and not always warm.
func (s *sim) overwork() {
	s.beacons = true
	s.found(pick(s, 3, 5))
	s.rage()
	s.storm.faults = append(s.storm.faults, s.starveSome, s.starveSome, s.chill, s.chill)
}

func (s *sim) starveSome() {
	s.count("spells short of cores")
	for _, server := range pick(s, s.servers, []*server{s.victim()}) {
		s.starve(server, pick(s, 200*time.Millisecond, time.Second), s.awhile())
	}
}

// starve lets a server run only in short turns, with waits of up to longest between them.
func (s *sim) starve(server *server, longest, lasts time.Duration) {
	s.say("%s waits up to %v for a core, for %v", server.name, longest, lasts)
	end := s.now + lasts
	var wait func()
	wait = func() {
		waits := s.upTo(longest)
		if l := server.life; l != nil {
			l.pausedUntil = max(l.pausedUntil, s.now+waits)
		}
		if s.now < end {
			s.after(nil, waits+20*time.Millisecond, wait)
		}
	}
	wait()
}

// chill has a server say for a while that it is not warm in some group.
func (s *sim) chill() {
	s.count("cold replicas")
	if l, id := s.victim().life, roster.Group(s.rand.IntN(s.shards+1)); l != nil {
		l.node.SetWarm(id, false)
		s.after(&l.process, s.awhile(), func() { l.node.SetWarm(id, true) })
	}
}

// sendBeacons also gives each server the grace that the last ones call for.
func (l *life) sendBeacons() {
	servers := l.node.Roster().Servers
	for _, b := range l.reach.Tick(l.mono(), servers) {
		to := l.sim.serverOf(b.To)
		post(&l.sim.net, &l.host, &to.host, b, func(b *reach.Beacon) { to.life.reach.Hear(to.life.mono(), b) })
	}
	for _, s := range servers {
		id := roster.IDOf(s.Name)
		l.node.SetGrace(id, l.reach.Grace(id))
	}
}
