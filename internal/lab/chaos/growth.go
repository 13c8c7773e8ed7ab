package chaos

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// grownShards is how many a cluster that grows comes to have. It begins with two.
const grownShards = 4

// expand founds a cluster that is given more shards during the storm.
func (s *sim) expand() {
	s.firstShards, s.replicas = 2, pick(s, 0, 0, 3)
	s.found(pick(s, 1, 3, 3, 3, 5, 6))
	s.rage()
	s.after(nil, s.upTo(stormLasts/2), func() { s.setShards(grownShards - 1) })
	s.after(nil, s.upTo(stormLasts*3/4), func() { s.setShards(grownShards) })
}

// setShards keeps asking until it is done. Most often a fault comes just as it is, and a disk from before may come back later.
func (s *sim) setShards(shards int) {
	for _, l := range s.leaders(roster.Catalog) {
		if l.node.Roster().Shards() >= shards {
			return
		}
		_, err := l.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return l.node.SetShards(r, shards) })
		if l.flushSoon(); err == nil {
			s.count("growths")
			s.say("the operator asks for %d shards", shards)
			s.copyDisk()
			s.after(&s.storm.process, s.upTo(pick(s, 4*s.net.latency, time.Second)), pick(s, s.kill, s.blackout, s.partition, s.loseDisk, s.ambush, s.copyDisk))
		}
	}
	s.after(nil, 500*time.Millisecond, func() { s.setShards(shards) })
}

// place has the catalog give a vantage point a shard once the cluster has grown, and then loads it.
// Those before it stand for what an earlier format stored.
func (p *product) place(vp *vantagePoint) {
	if vp.group != roster.Catalog {
		p.load(vp)
		return
	}
	p.after(nil, 500*time.Millisecond, func() { p.place(vp) })
	for _, r := range p.leaders(roster.Catalog) {
		if r.node.Roster().Shards() < p.shards {
			continue
		}
		placing := &catalog.Placing{Shards: p.shards, FirstShards: p.firstShards, New: []route.VP{vp.name}}
		for _, old := range p.vps[:p.firstShards] {
			placing.AtHome = append(placing.AtHome, old.name)
		}
		r.propose(r.term, encode(&catalog.Entry{Placing: placing}), func(_ any, known bool) {
			if known {
				vp.group = roster.Group(r.catalog().Placement().Shards[vp.name] + 1)
			}
		})
	}
}

// readShardOf reads a vantage point's replica. If the catalog beside that would lead elsewhere, it waits for the catalog first, as an answer does.
func (p *product) readShardOf(vp *vantagePoint, r *replica, then func()) {
	if r.catalog().Placement().Of(vp.name, p.firstShards) == int(r.id)-1 {
		r.read(then)
	} else {
		r.readCatalog(func() { r.read(then) })
	}
}
