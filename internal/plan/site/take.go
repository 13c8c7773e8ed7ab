package site

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// Concerns reports whether a change is a path's leaving the site.
func (q *Inquiry) Concerns(c *scene.Change) bool {
	p := q.e.p
	return c.Key.At >= q.Seen.Add(-term.EarlySign) && c.Old.Crosses(q.Cell.Hop) &&
		q.Cell.Admits(c.V.Name, p.Table.Addr(c.Dest), p.Atlas.Class(c.Dest).Origin) && q.Cell.Left(c.Old, c.New) && !q.e.CutBefore(c) && !q.e.MendedBy(c) &&
		!q.e.IsAnothers(c.Path)
}

// Expects reports whether a change that concerns the site can be taken for its own without more ado.
func (q *Inquiry) Expects(now route.Time, c *scene.Change) bool {
	if q.Passes(c) {
		return false
	}
	chance := q.model.Rate()
	if part := q.part(c.V); part != nil {
		if i, ok := part.find(c.Dest); ok && part.marks[i].moved() && (!q.Dark || c.New.Stop.Broken()) {
			return true
		} else if ok {
			chance = part.chance(i)
		}
	}
	sign := unfamiliar
	for _, z := range c.Zones {
		for _, hop := range z.Joined() {
			if q.Cell.Has(z) {
				sign = max(sign, q.familiarity(hop))
			}
		}
	}
	if sign < typical && q.mayBeBalancing(c) {
		return false
	}
	if q.e.Bars(c) {
		sign = typical
	} else if q.Dark != (c.New.Stop == route.Dark) && now.Sub(q.Seen) > term.Converging/4 {
		return chance >= 0.9 && !q.Dark
	} else if q.Dark {
		sign = typical
	}
	return q.believes(now, chance, sign)
}

// mayBeBalancing reports whether a balancer explains a change better than the site does: it has the shape of one,
// and either begins at a known one or gets past a hole.
func (q *Inquiry) mayBeBalancing(c *scene.Change) bool {
	return !c.Confirmed && !slices.ContainsFunc(c.Zones, func(z route.Zone) bool {
		return !c.MayBeFork(z) || !q.Dark && (q.failed() || !c.V.Forks().Varies(c.Old, term.Answering(c.Old, z.OldAt+1)))
	})
}

// familiarity is how like the event's other moves a sign is.
type familiarity uint8

const (
	unfamiliar familiarity = iota
	// Some of the event's paths have joined a familiar hop, and a fair share of the site's a typical one.
	familiar
	typical
)

func (q *Inquiry) familiarity(hop route.Addr) familiarity {
	switch n := q.tells.joined[hop]; {
	case n > 0 && 8*n >= q.tells.traces:
		return typical
	case q.e.TimesJoined(hop) > 0:
		return familiar
	}
	return unfamiliar
}

// surprising is the chance below which a mismatch is likelier a stale import, or another event, than this one.
const surprising = 0.2

// believes reports whether a sign of a move is the site's doing. Once routers have converged the site moves no more
// paths, so one that it has every reason to think in place has been moved by something else.
func (q *Inquiry) believes(now route.Time, chance float64, sign familiarity) bool {
	if q.Age(now) < term.Converging {
		return sign >= familiar || chance >= surprising
	}
	return chance >= 0.9 || q.Age(now) < term.Pursuit && (chance >= 2*surprising || chance > 0 && sign >= familiar)
}

// Take makes a traced change part of the site.
func (q *Inquiry) Take(now route.Time, c *scene.Change) {
	p, a := q.e.p, q.e.HoldingAt(c.V)
	clean := !a.Foreign(c.Dest)
	q.e.Take(c)
	if part := q.part(c.V); part != nil {
		if i, ok := part.find(c.Dest); ok {
			part.offHop.Add(uint32(c.Dest))
			part.record(now, i, c.Key.At, traced, false)
		}
	}
	p.links.FollowUp(a.Account, c)
	ttl := slices.Index(c.Old.Hops, q.Cell.Hop) + 1
	_, leg, _ := p.placeOf(c.Old, ttl)
	if !clean || !q.tells.wants(leg) && !q.wantsNews(c.Key.At) {
		return
	}
	z := c.Zones[max(slices.IndexFunc(c.Zones, q.Cell.Has), 0)]
	lesson := pool.Lesson{Site: q.ID, Leg: leg, Change: *c.SpellZone(z), Stale: q.e.Opened == 0 && (c.LooksStale(z) || q.e.MayBePatch() && c.Uncorroborated(z))}
	p.Outbox.Bulletin.Lessons = append(p.Outbox.Bulletin.Lessons, lesson)
	q.Study(&lesson)
}

// wantsNews reports whether a site with enough lessons needs another. Its first show only where paths went while routers converged.
func (q *Inquiry) wantsNews(at route.Time) bool {
	const every = time.Second / 4
	return q.Cell.Wide() && at.Sub(q.Seen) < term.Converging && at.Sub(q.tells.latest) >= every
}

// Study learns from a trace, in this shard or another.
func (q *Inquiry) Study(l *pool.Lesson) {
	e, c := q.e, &l.Change
	e.CountLesson(c)
	for _, hop := range c.Joined() {
		q.tells.joined[hop]++
	}
	q.tells.traces, q.tells.latest = q.tells.traces+1, max(q.tells.latest, c.At)
	if d, ok := e.p.Table.DestOf(c.Dest); ok {
		e.NoteMoved(d)
	}
	// A loop or a silence is routers disagreeing for a moment, unless that is what the site does.
	if c.New.Stop != route.Loop && (c.New.Stop != route.Dark || q.Dark) {
		q.tells.learn(l.Leg, c, slices.Index(c.Old.Hops, q.Cell.Hop)+1)
	}
}

// Adopt makes a traced change part of the event, at the first site that it concerns if there is one. It reports whether there is.
func (e *Set) Adopt(now route.Time, c *scene.Change) bool {
	for _, q := range e.inquiries {
		if q.Concerns(c) {
			q.Take(now, c)
			return true
		}
	}
	e.Take(c)
	e.p.links.FollowUp(e.Account(c.V), c)
	return false
}
