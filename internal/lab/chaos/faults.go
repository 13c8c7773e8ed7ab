package chaos

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// longestFault is long enough for a route to go stale and a lease to run out.
const longestFault = 14 * time.Second

// storm is one run's choice of faults. Leaving some kinds out lets the others go deeper.
type storm struct {
	process // dead once the faults have ended
	faults  []func()
	gap     time.Duration
	// reshaping runs add and remove servers.
	reshaping bool
}

func (s *sim) rage() {
	s.storm.gap = pick(s, 700*time.Millisecond, 2*time.Second, 6*time.Second)
	for _, fault := range []func(){
		s.kill, s.kill, s.blackout, s.stopGently, s.pause, s.partition, s.partition, s.tangle, s.cutLink, s.slowDown,
		s.loseDisk, s.loseDisk, s.ambush, s.stepClock, s.workload.strike, s.workload.strike,
	} {
		if s.chance(0.6) {
			s.storm.faults = append(s.storm.faults, fault)
		}
	}
	s.storm.faults = append(s.storm.faults, s.copyDisk)
	if s.storm.reshaping = len(s.servers) > 1 && s.chance(0.35); s.storm.reshaping {
		s.storm.faults = append(s.storm.faults, s.reshape, s.reshape, s.reshape)
	}
	s.net.loss, s.net.repeats, s.net.stragglers = pick(s, 0, 0.01, 0.1), pick(s, 0, 0.03), pick(s, 0, 0.002, 0.03)
	s.after(&s.storm.process, s.upTo(3*time.Second), s.strike)
	s.every(&s.storm.process, 130*time.Millisecond, func() {
		for _, server := range s.servers {
			server.forgetful = server.forgetful && !server.whole()
		}
	})
}

func (s *sim) strike() {
	pick(s, s.storm.faults...)()
	s.after(&s.storm.process, s.upTo(2*s.storm.gap), s.strike)
}

// calm ends the faults, and stops for good the servers that have left.
func (s *sim) calm() {
	s.say("the faults end")
	s.storm.dead = true
	s.net.cuts, s.net.loss, s.net.repeats, s.net.stragglers, s.net.censor = nil, 0, 0, 0, nil
	for _, server := range s.servers {
		if server.installed < s.newest {
			s.install(server, s.newest)
		}
		server.recoverSpeed()
		server.start()
	}
	s.runFor(time.Second)
	for end := s.now + calmLasts; s.now < end && !s.enrol(); {
		s.runFor(time.Second)
	}
	for _, server := range s.servers {
		if server.removed {
			server.crash()
		}
	}
}

func (s *sim) awhile() time.Duration {
	return s.upTo(pick(s, 50*time.Millisecond, time.Second, 4*time.Second, longestFault))
}

// victim is a leader more often than not.
func (s *sim) victim() *server {
	if leaders := s.leaders(roster.Group(s.rand.IntN(s.shards + 1))); len(leaders) > 0 && s.chance(0.5) {
		return leaders[0].server
	}
	return pick(s, s.servers...)
}

func (s *sim) restartLater(server *server, after time.Duration) {
	server.crash()
	s.after(&s.storm.process, after, server.start)
}

func (s *sim) kill() {
	s.count("crashes")
	s.restartLater(s.victim(), s.awhile())
}

func (s *sim) blackout() {
	s.count("blackouts")
	lasts := s.awhile()
	for _, server := range s.servers {
		s.restartLater(server, lasts+s.upTo(time.Second))
	}
}

func (s *sim) stopGently() {
	if l := s.victim().life; l != nil {
		s.count("gentle stops")
		s.say("%s is stopping", l.name)
		l.node.Stop()
		l.flushSoon()
		s.after(&l.process, s.upTo(time.Second), func() {
			l.crash()
			s.after(nil, s.upTo(time.Second), l.start)
		})
	}
}

func (s *sim) pause() {
	if l := s.victim().life; l != nil {
		s.count("pauses")
		l.pausedUntil = s.now + s.awhile()
		s.say("%s is paused until %v", l.name, l.pausedUntil)
	}
}

func (s *sim) partition() {
	s.count("partitions")
	c := pick(s, &cut{out: true, in: true}, &cut{out: true, in: true}, &cut{out: true}, &cut{in: true})
	for range 1 + s.rand.IntN(len(s.servers)/2+1) {
		c.inside = append(c.inside, &s.victim().host)
	}
	s.cutOff(c, s.awhile())
}

// cutLink parts two servers, for long enough that an event may come and go. Every other link works.
func (s *sim) cutLink() {
	one, other := s.victim(), pick(s, s.servers...)
	if leaders := s.leaders(roster.Catalog); len(leaders) > 0 && s.chance(0.5) {
		one = leaders[0].server
	}
	if one != other {
		s.count("cut links")
		s.part(one, other, s.upTo(2*longestFault))
	}
}

func (s *sim) part(one, other *server, lasts time.Duration) {
	s.say("%s and %s cannot reach each other for %v", one.name, other.name, lasts)
	s.net.sever(&cut{inside: []*host{&one.host}, only: &other.host, out: true, in: true}, lasts)
}

// tangle breaks some links between servers in one direction, so that who can reach whom follows no pattern.
func (s *sim) tangle() {
	s.count("tangles")
	broken := map[[2]*server]bool{}
	for _, from := range s.servers {
		for _, to := range s.servers {
			if broken[[2]*server{from, to}] = from != to && s.chance(0.35); broken[[2]*server{from, to}] {
				s.say("%s cannot reach %s", from.name, to.name)
			}
		}
	}
	until := s.now + s.awhile()
	s.say("that lasts until %v", until)
	s.net.censor = func(from, to *server, _ *core.Packet) bool { return s.now >= until || !broken[[2]*server{from, to}] }
}

func (s *sim) cutOff(c *cut, lasts time.Duration) {
	for _, h := range c.inside {
		s.say("%s is cut off for %v (out %v, in %v)", h.name, lasts, c.out, c.in)
	}
	s.net.sever(c, lasts)
}

func (s *sim) slowDown() {
	s.count("slow disks and machines")
	server := s.victim()
	server.syncTime, server.applyTime = pick(s, 100*time.Millisecond, time.Second, 8*time.Second), pick(s, time.Millisecond, 300*time.Millisecond)
	s.say("%s takes up to %v to sync and %v to apply", server.name, server.syncTime, server.applyTime)
	s.after(nil, s.awhile(), server.recoverSpeed)
}

// stepClock sets a server's wall clock, which it reads when it starts.
func (s *sim) stepClock() {
	s.count("clock steps")
	server := s.victim()
	server.clockStep = pick(s, -2*time.Minute, -5*time.Second, 0, 5*time.Second, 10*time.Minute)
	s.say("%s has a wall clock that is off by %v", server.name, server.clockStep)
	if s.chance(0.5) {
		s.restartLater(server, s.awhile())
	}
}

func (s *sim) copyDisk() {
	for _, server := range s.servers {
		server.copies = append(server.copies, server.disk.afterPowerLoss(len(server.disk.unsynced)))
	}
}

func (s *sim) loseDisk() { s.forget(s.victim(), s.awhile()) }

// forget gives a server an old or empty disk, unless that would leave some group with a majority of such servers.
func (s *sim) forget(victim *server, downFor time.Duration) {
	spare := (len(s.servers) - 1) / 2
	if s.storm.reshaping || s.replicas != 0 {
		spare = min(spare, 1)
	}
	for _, server := range s.servers {
		if server.forgetful && server != victim {
			spare--
		}
	}
	if spare <= 0 {
		return
	}
	s.restartLater(victim, downFor)
	victim.forgetful = true
	if len(victim.copies) > 0 && s.chance(0.7) {
		s.count("old disks")
		s.say("%s gets an old disk", victim.name)
		victim.disk = pick(s, victim.copies...).afterPowerLoss(0)
	} else {
		s.count("empty disks")
		s.say("%s gets an empty disk", victim.name)
		victim.disk = newDisk()
	}
}

// ambush aims at recovery. A minority falls behind, so that a bare majority holds the latest entries.
// Then one of that majority forgets them, and the others are cut off, or all restart.
func (s *sim) ambush() {
	s.count("ambushes")
	s.copyDisk()
	servers := s.members()
	s.rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	minority := (len(servers) - 1) / 2
	isolate := func(servers []*server, lasts time.Duration) {
		for _, server := range servers {
			s.cutOff(&cut{inside: []*host{&server.host}, out: true, in: true}, lasts)
		}
	}
	lag := time.Second + s.upTo(2*time.Second)
	isolate(servers[:minority], lag)
	s.after(&s.storm.process, lag, func() {
		s.forget(servers[minority], 0)
		keepers := servers[minority+1:]
		if s.chance(0.5) {
			s.after(&s.storm.process, s.upTo(4*s.net.latency), func() { isolate(keepers, 4*time.Second) })
			return
		}
		for _, server := range keepers {
			s.restartLater(server, s.upTo(time.Second))
		}
	})
}

// reshape adds a server or removes one, and leaves at least three. The operator keeps asking until it is done.
func (s *sim) reshape() {
	members := s.members()
	if len(s.logs[roster.Catalog].leaders) == 0 {
		return // the founders are still being counted
	}
	if len(members) > 3 && s.chance(0.6) {
		s.count("servers removed")
		leaver := pick(s, members...)
		leaver.removed = true
		s.say("%s is to be removed", leaver.name)
	} else if len(s.servers) < 7 {
		s.count("servers added")
		s.after(&s.storm.process, s.awhile(), s.addServer().start)
	}
	s.enrolSoon()
}

func (s *sim) enrolSoon() {
	if !s.enrol() {
		s.after(&s.storm.process, 300*time.Millisecond, s.enrolSoon)
	}
}

// enrol asks for the next change that the roster needs, additions first. It reports whether none is left.
func (s *sim) enrol() bool {
	leaders := s.leaders(roster.Catalog)
	if len(leaders) != 1 {
		return false
	}
	l := leaders[0].life
	defer l.flushSoon()
	listed := func(server *server) bool {
		return slices.ContainsFunc(l.node.Roster().Servers, func(r roster.Server) bool { return r.Name == server.name })
	}
	// A refusal is as good as a lost request.
	if i := slices.IndexFunc(s.servers, func(s *server) bool { return !s.removed && !listed(s) }); i >= 0 {
		_, _ = l.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return r.Add(s.servers[i].name, s.servers[i].name) })
		return false
	}
	for _, server := range s.servers {
		if server.removed && slices.Contains(l.node.Roster().Staying(), roster.IDOf(server.name)) {
			_, _ = l.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return r.Remove(server.name) })
			return false
		}
	}
	return !slices.ContainsFunc(s.servers, func(s *server) bool { return s.removed && listed(s) })
}
