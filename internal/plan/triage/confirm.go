package triage

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// darkWait lets the silence of a failed link end, as it does once its routers have heard.
const darkWait = time.Second

// confirm has a change sighted if it lasts. One trace cannot tell it from a lost reply, or from a balancer's other way.
func (p *Triage) confirm(now route.Time, c *looseChange, sight func()) {
	z := c.Zones[0]
	ttl := term.Answering(c.Old, z.OldAt+1)
	switch {
	case ttl == 0:
		sight()
	case c.faint:
		p.contrast(now, c, sight)
	case c.Spell().Dark():
		p.confirmSilence(c, ttl, sight)
	case !c.MayBeFork(z) || p.keyed(c) || c.hinted:
		sight()
	case p.Atlas.Paths(p.Atlas.ID(c.Old.At(ttl))) >= term.ManyPaths:
		// A large event should not wait, and so busy a balancer is soon learnt.
		sight()
		p.confirmSteady(now, c, ttl, func() {})
	default:
		p.confirmSteady(now, c, ttl, sight)
	}
}

func (p *Triage) confirmSilence(c *looseChange, ttl int, sight func()) {
	t := spend.CheckTask(c.Dest, spend.TTLs{uint8(len(c.Old.Hops)), uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
		if f != nil && (!f.Result.Hop.Answers() || f.Result.Manner == probe.Refused) {
			sight()
		} else {
			c.Stale = true
			c.V.TraceSoon(now, spend.Suspect{Dest: c.Dest, TTL: ttl}, route.Silent)
		}
	})
	t.Ahead = true
	c.V.Urge(t)
}

// confirmSteady asks the first TTL at which both routes answer, and differ, many times.
func (p *Triage) confirmSteady(now route.Time, c *looseChange, from int, sight func()) {
	ttl := from
	for at := len(c.Old.Hops); at >= from; at-- {
		if was, is := c.Old.At(at), c.New.At(at); was.Answers() && is.Answers() && was != is {
			ttl = at
		}
	}
	p.spend.Pacer.Book(now, p.Router(c.New.At(ttl)), evidence.Burst, p.spend.EvenRate())
	c.V.SendBurst(c.Dest, ttl, func(now route.Time, replies []route.Addr) {
		heard := len(replies)
		switch runs := slices.Compact(replies); {
		case len(c.Zones) == 0: // another burst has found the balancer
		case len(runs) > 2 && c.V.WayGone(c.Old.At(ttl)) && !slices.Contains(runs, c.Old.At(ttl)):
			sight() // it is the ways that are left which waver
		case len(runs) > 2:
			c.V.LearnFork(now, atlas.ForkAt(c.Zones[0]))
			c.Decide(shard.Balancing, 0)
			c.Stale, c.Zones = true, nil
		case slices.Contains(runs, c.Old.At(ttl)):
			c.Stale = true
		case heard < evidence.Burst/3 && c.New.At(ttl).Answers():
		default:
			sight()
		}
	})
}
