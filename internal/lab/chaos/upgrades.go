package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// rollOut founds a cluster that is given one release after another, while some servers are put back on the one before.
func (s *sim) rollOut() {
	s.replicas, s.confirmsFrom = pick(s, 0, 3), roster.SecondVersion
	s.found(pick(s, 3, 3, 5, 6))
	s.rage()
	s.storm.faults = append(s.storm.faults, s.upgrade, s.upgrade, s.rollBack, s.rollBack)
	s.after(&s.storm.process, s.upTo(stormLasts/4), s.upgrade)
}

// rollToFourth founds a cluster at the third version, and upgrades it early in the storm.
func (s *sim) rollToFourth() {
	s.newest, s.foundedAtThird, s.replicas = roster.ThirdVersion, true, pick(s, 0, 3)
	s.confirmsFrom = roster.FourthVersion
	s.found(pick(s, 3, 3, 5))
	s.runFor(3 * time.Second)
	s.rage()
	s.after(&s.storm.process, s.upTo(stormLasts/4), s.upgrade)
}

// mixedDescents names a shard whose replicas have yet to take one leader's rows, or returns "".
func (s *sim) mixedDescents() string {
	for id := roster.Catalog + 1; s.foundedAtThird && int(id) <= s.shards; id++ {
		var descents []uint64
		for _, server := range s.members() {
			record, err := store.ReadReplica(server.disk, id)
			check(err)
			saved, err := store.Rows{Group: id, Generation: record.Generation}.ReadCheckpoint(server.disk)
			if check(err); server.life.node.Hosts(id) && server.life.node.Genesis().Roster.Version < roster.FourthVersion {
				descents = append(descents, cmp.Or(saved, &store.Checkpoint{}).Descent)
			}
		}
		if slices.Contains(descents, 0) || len(slices.Compact(descents)) > 1 {
			return fmt.Sprintf("the replicas of %v are of the descents %v", id, descents)
		}
	}
	return ""
}

// upgrade restarts each server in turn on a new release. Sometimes one goes back just as the cluster takes up its version.
func (s *sim) upgrade() {
	s.count("releases")
	s.newest++
	var at time.Duration
	for _, server := range s.servers {
		at += s.upTo(2 * time.Second)
		s.after(&s.storm.process, at, func() { s.install(server, s.newest) })
	}
	if s.chance(0.7) {
		s.after(&s.storm.process, at+s.upTo(2*time.Second), s.rollBack)
	}
}

func (s *sim) rollBack() {
	server := s.victim()
	s.install(server, max(server.installed-1, roster.FirstVersion))
	s.after(&s.storm.process, s.awhile(), func() { s.install(server, s.newest) })
}

func (s *sim) install(server *server, version int) {
	s.say("%s is given the release of version %d", server.name, version)
	s.restartLater(server, s.upTo(time.Second))
	server.installed, server.newestInstalled = version, max(server.newestInstalled, version)
}

// refuse does what a server that is too old tells the operator to.
func (s *server) refuse(cause error) {
	s.sim.count("old builds refused")
	s.sim.say("%s exits: %v", s.name, cause)
	s.crash()
	s.installed, s.newestInstalled = s.sim.newest, s.sim.newest
	s.sim.after(nil, s.sim.upTo(time.Second), s.start)
}

// checkVersion checks that no version begins before each member has had its release.
func (l *life) checkVersion() {
	r := l.node.Roster()
	if r.Version <= l.sim.version {
		return
	}
	l.sim.count("cluster versions")
	l.sim.version = r.Version
	for _, member := range r.Servers {
		if l.sim.serverOf(roster.IDOf(member.Name)).newestInstalled < r.Version {
			l.sim.breach(Agreement, "version %d began, and %s has never had its release", r.Version, member.Name)
		}
	}
}
