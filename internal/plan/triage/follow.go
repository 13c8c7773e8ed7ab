package triage

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// offerAfter leaves the pool time to find a site that explains a change better than the present ones.
	offerAfter = 3 * time.Second
	// decideAfter is well within the ledger's deadline, even if a leader is lost meanwhile.
	decideAfter = 14 * time.Second
)

// looseLife is how long a change is kept for sites that are found late.
const looseLife = time.Minute

// follow takes the next step with a loose change, if one is due.
func (p *Triage) follow(now route.Time, c *looseChange) {
	if now < c.due || c.Taken {
		return
	}
	age := now.Sub(c.Key.At)
	if c.sight && c.amidUndo(now) && now < c.decideBy {
		return
	}
	if c.due = now.Add(offerAfter / 2); c.sight {
		c.sight, c.due = false, now.Add(offerAfter)
		if stack := c.V.Formers(c.Dest); len(stack) > 0 {
			stack[len(stack)-1].By.Hurry(now)
		}
		if c.amidUndo(now) {
			return
		}
		p.confirm(now, c, func() {
			c.Confirmed = true
			for _, z := range c.Zones {
				p.sightIfSpread(now, c, z)
			}
		})
		return
	}
	if age >= offerAfter && !c.Stale && !c.claimed && len(c.Zones) > 0 {
		p.offer(now, c)
		p.sightListed(now, c)
	}
	if now >= c.decideBy || c.Stale && !c.unsure {
		p.dismiss(c)
	}
	if c.Decided && !p.mayStandAlone(now, c) {
		c.due = now.Add(looseLife / 4)
	}
}

// dismiss gives a change its fate, if no event has taken it.
func (p *Triage) dismiss(c *looseChange) {
	switch {
	case c.Taken || c.Decided:
	case c.undoes != nil && (!c.New.Stop.Broken() || !c.Stands()):
		c.Decide(shard.Undo, c.undoes.ID)
	case c.back:
		c.Decide(shard.Undo, 0)
	case p.tracedLate(c):
	case c.Imported && !c.fromHome && (c.Stale || !p.mayHaveFailed(c)):
		c.Decide(shard.Correction, 0)
	default:
		c.Decide(shard.NotSpreading, 0)
	}
}

// mayHaveFailed reports whether a change left a hop that had answered, and has not since, or could not be put to the pool.
// An event may yet be found for it, and a correction can prove none.
func (p *Triage) mayHaveFailed(c *looseChange) bool {
	heard := p.evidence.Heard(c.Spell().Departure())
	return heard != 0 && heard <= c.Key.At || p.PoolAway
}

// amidUndo reports whether a change came with a return, and the others that return are still taken to be on the detour.
// A roll call would then ask them at the detour's TTLs, and find that all had moved.
func (c *looseChange) amidUndo(now route.Time) bool {
	e := c.undoes
	return e != nil && (now.Sub(e.Stirred()) < time.Second || !e.Over() && now.Sub(e.Stirred()) < term.Converging/4)
}
