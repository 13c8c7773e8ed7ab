package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// darkWait lets the silence of a failed link end, as it does once its routers have heard.
const darkWait = time.Second

// confirm has a change sighted if it lasts. One trace cannot tell it from a lost reply, or from a balancer's other way.
func (p *Planner) confirm(now route.Time, c *change, sight func()) {
	z := c.zones[0]
	ttl := answering(c.old, z.OldAt+1)
	switch {
	case ttl == 0:
		sight()
	case c.faint:
		p.contrast(now, c, sight)
	case p.spell(c).Dark():
		p.confirmSilence(c, ttl, sight)
	case !p.mayBeFork(c, z) || p.keyed(c) || c.hinted:
		sight()
	case p.atlas.Paths(p.atlas.ID(c.old.At(ttl))) >= manyPaths:
		// A large event should not wait, and so busy a balancer is soon learnt.
		sight()
		p.confirmSteady(now, c, ttl, func() {})
	default:
		p.confirmSteady(now, c, ttl, sight)
	}
}

// silenceTells reports whether a path that is silent from a TTL on, at a time, can be taken to be cut off.
// A destination does not run out of replies. Routers do, and our own probes can see to that, but they go on answering some.
// One may also cease to answer at all. So it takes two, of which the last has answered nobody lately.
func (p *Planner) silenceTells(r route.Route, ttl int, at route.Time) bool {
	const refill = 2 * time.Second
	if r.Stop != route.Gap || !p.state.Follows(roster.SecondVersion) { // an older pool does not rule out rations
		return r.Stop == route.Reached
	}
	first := answering(r, ttl)
	return first > 0 && r.At(first) != r.Last() && at.Sub(max(p.heard(r.Last()), p.start)) > refill
}

func (p *Planner) confirmSilence(c *change, ttl int, sight func()) {
	c.v.urgent = append(c.v.urgent, checkTask(c.dest, ttls{uint8(len(c.old.Hops)), uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
		if f != nil && (!f.Result.Hop.Answers() || f.Result.Manner == probe.Refused) {
			sight()
		} else {
			c.stale = true
			p.traceSoon(now, c.v, suspect{dest: c.dest, ttl: ttl}, route.Silent)
		}
	}))
}

// confirmSteady asks the first TTL at which both routes answer, and differ, many times.
func (p *Planner) confirmSteady(now route.Time, c *change, from int, sight func()) {
	ttl := from
	for at := len(c.old.Hops); at >= from; at-- {
		if was, is := c.old.At(at), c.new.At(at); was.Answers() && is.Answers() && was != is {
			ttl = at
		}
	}
	p.pacer.Book(now, p.router(c.new.At(ttl)), burst, p.evenRate())
	p.sendBurst(c.path, ttl, func(now route.Time, replies []route.Addr) {
		heard := len(replies)
		switch runs := slices.Compact(replies); {
		case len(runs) > 2 && p.wayGone(c.v, c.old.At(ttl)) && !slices.Contains(runs, c.old.At(ttl)):
			sight() // it is the ways that are left which waver
		case len(runs) > 2:
			p.learnFork(now, c.v, atlas.ForkAt(c.zones[0]))
			p.fate(c, shard.Balancing, 0)
			c.stale, c.zones = true, nil
		case slices.Contains(runs, c.old.At(ttl)):
			c.stale = true
		case heard < burst/3 && c.new.At(ttl).Answers():
		default:
			sight()
		}
	})
}
