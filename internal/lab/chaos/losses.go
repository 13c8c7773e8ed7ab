package chaos

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// bereave founds a cluster and strikes all the servers of one shard, which are a minority of the catalog's.
// The storm then rages while the loss is noticed, accepted and made good. No data may go missing before it is accepted, and none after.
func (s *sim) bereave() {
	p, _ := s.workload.(*plain)
	s.replicas, s.keyAges = pick(s, 1, 2, 3, 3, 3), true
	s.found([]int{1: 3, 2: 6, 3: 7}[s.replicas])
	// The others hear within a second of how far a shard has come. A loss of less than that may go unnoticed.
	for range 2 {
		p.resting = false
		s.runFor(8 * time.Second)
		p.resting = true
		s.runFor(2 * time.Second)
		s.copyDisk()
	}
	p.resting = false
	for _, victim := range s.ruin(roster.Group(1 + s.rand.IntN(s.shards))) {
		fate := pick(s, "empty disks", "empty disks", "old disks", "servers removed")
		s.count(fate)
		s.say("%s is among the %s", victim.name, fate)
		if victim.disk = newDisk(); fate == "old disks" {
			victim.disk = victim.copies[0]
		}
		victim.removed = fate == "servers removed"
		victim.buried = victim.removed
		s.after(nil, s.upTo(3*time.Second), victim.start)
	}
	s.enrolSoon()
	s.runFor(20 * time.Second) // for the dead to leave the catalog, or the next restart would wait for them

	s.rage()
	s.storm.faults = []func(){s.kill, s.kill, s.blackout, s.stopGently, s.pause, s.partition, s.tangle, s.cutLink, s.slowDown}
	s.after(nil, s.upTo(stormLasts/2), func() { s.every(nil, time.Second, s.acceptLosses) })
}

// ruin crashes and returns the servers of a shard.
func (s *sim) ruin(id roster.Group) (victims []*server) {
	groups := s.leaders(roster.Catalog)[0].node.Status().Groups
	for _, name := range groups[id].Voters {
		victim := s.serverOf(roster.IDOf(name))
		victim.crash()
		victims = append(victims, victim)
		for _, g := range groups {
			s.logs[g.ID].ruined = s.logs[g.ID].ruined || slices.Contains(g.Voters, name)
		}
	}
	return victims
}

// acceptLosses does what status says.
func (s *sim) acceptLosses() {
	for _, l := range s.leaders(roster.Catalog) {
		for id := range roster.Group(s.shards + 1) {
			if l.node.Lost(id) == "" {
				continue
			}
			if _, err := l.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return l.node.AcceptLoss(r, []roster.Group{id}, dawn) }); err == nil {
				s.say("the operator accepts: %s", l.node.Lost(id))
			}
			l.flushSoon()
		}
	}
}

// checkLosses holds every workload to this: no fault that the promises cover makes a server tell the operator to give data up,
// unless a server that the shard still needs was removed and has fallen silent.
func (l *life) checkLosses() {
	for id, log := range l.sim.logs {
		if lost := l.node.Lost(roster.Group(id)); lost != "" && !log.ruined && !l.missesLeaver(roster.Group(id)) {
			l.sim.breach(Saved, "%s says: %s", l.name, lost)
		}
	}
}

// missesLeaver reports whether a shard has a removed voter that neither this server nor any voter that stays has heard from.
// The last seconds do not count, since word of them may still be on its way.
func (l *life) missesLeaver(id roster.Group) bool {
	const silence, wordTakes = 9 * time.Second, 3 * time.Second
	var leavers []*server
	listeners := []*life{l}
	for _, name := range l.node.Status().Groups[id].Voters {
		if voter := l.sim.serverOf(roster.IDOf(name)); voter.removed {
			leavers = append(leavers, voter)
		} else if voter.life != nil {
			listeners = append(listeners, voter.life)
		}
	}
	counts := func(at time.Duration) bool { return l.sim.now-at < silence && l.sim.now-at > wordTakes }
	return slices.ContainsFunc(leavers, func(leaver *server) bool {
		return leaver != l.server && !slices.ContainsFunc(listeners, func(o *life) bool { return slices.ContainsFunc(o.reports[leaver], counts) })
	})
}

// excuse forgets what a shard lacks when it is first led or read after an accepted loss.
func (p *plain) excuse(r *replica) {
	loss := r.node.Roster().Loss(r.id)
	if _, at := r.applier.State(); loss == nil || at.Term < loss.Members.Term || p.groups[r.id].resumed >= loss.Members.Term {
		return
	}
	g, log := &p.groups[r.id], p.logs[r.id]
	p.count("shards resumed")
	if g.resumed != 0 && r.entries < len(log.sums) {
		p.breach(Saved, "%v lost data a second time", r.id)
	}
	g.resumed, g.seen, log.sums = loss.Members.Term, min(g.seen, r.entries), log.sums[:r.entries]
	g.acked = slices.DeleteFunc(slices.Clone(g.acked), func(a ackedNumber) bool { return a.place > r.entries })
}
