package scene

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Site is one of an event's, with what this shard's probes have shown of it.
type Site struct {
	cause.Site
	e *Footprint
	// lost is the time since its first sign in which the shard measured nothing.
	lost time.Duration
	// seenAway is the time of the last probe that found a path off it, and regained when a look last found one back.
	seenAway, regained route.Time
	// away counts the looks that found it still down, and that the pool has not had.
	away int
}

func (e *Footprint) addSite(s cause.Site) *Site {
	p, q := e.p, &Site{Site: s, e: e}
	if q.lost = p.Start.Sub(max(p.lastResult, s.Seen)); q.lost <= term.LeastGap {
		q.lost = 0
	}
	e.sites, p.byID[s.ID], p.atHop[s.Cell.Hop] = append(e.sites, q), q, append(p.atHop[s.Cell.Hop], q)
	if d, ok := p.Table.DestOf(s.Cell.Dest); ok && s.Cell.Dest.Answers() {
		e.NoteMoved(d)
	}
	e.scope.AddHops(s.Cell.Hop)
	return q
}

// SawAway takes in the time of a probe that found a path off the site.
func (q *Site) SawAway(at route.Time) { q.seenAway = max(q.seenAway, at) }

// SawBack takes in that a look has found one back.
func (q *Site) SawBack(now route.Time) { q.regained = now }

// CountAway counts a look that found the site still down.
func (q *Site) CountAway() { q.away++ }

// TakeAway returns that count, and starts it again.
func (q *Site) TakeAway() (n int) {
	n, q.away = q.away, 0
	return n
}

// ClaimLag is how much earlier than a site another event must have begun, for its detours to count as the routes before.
const ClaimLag = 3 * time.Second

// Telling returns the TTL at which a route shows whether it is still in a cell, or zero if it is not in it.
func Telling(cell cause.Cell, r route.Route) int {
	ttl := slices.Index(r.Hops, cell.Hop) + 1
	if ttl > 0 && cell.Past {
		return term.Answering(r, ttl+1)
	}
	return ttl
}

// Age is for how long the shard has been able to work on the site.
func (q *Site) Age(now route.Time) time.Duration { return now.Sub(q.Seen) - q.lost }

// Dests returns the destinations of a site that is not wide. The result is read-only.
func (q *Site) Dests() []routeset.Dest {
	if d, ok := q.e.p.Table.DestOf(q.Cell.Dest); ok && q.Cell.Dest.Answers() {
		return []routeset.Dest{d}
	}
	return q.e.p.Atlas.Dests(q.Cell.Origin)
}

// TookOver reports whether an earlier event at the same cell took a path only as this site began. It was the site's first sign.
func (q *Site) TookOver(was Former) bool {
	return was.Left >= q.Seen.Add(-term.EarlySign) && slices.ContainsFunc(was.By.sites, func(o *Site) bool { return o.Cell == q.Cell })
}

// ImportedOff returns the moves by which other tools have found a vantage point's paths off a site, since it began to move.
func (q *Site) ImportedOff(v *Vantage) (moves []shard.ImportedMove) {
	p := q.e.p
	for _, m := range v.ImportedOff(q.Cell.Hop, q.Seen.Add(-term.EarlySign)) {
		if len(v.Formers(m.Dest)) == 0 && q.Cell.Admits(v.Name, p.Table.Addr(m.Dest), p.Atlas.Class(m.Dest).Origin) && q.Cell.Left(m.From, v.Stored(m.Dest)) {
			moves = append(moves, m)
		}
	}
	return moves
}

// Passes reports whether a change has left a site on the way for another event's border, and not for its own.
func (q *Site) Passes(c *Change) bool {
	has := func(e *Footprint) bool {
		return slices.ContainsFunc(e.keys, func(k cause.Key) bool { return k.Origin == 0 && k.Mark.IsBorder() && slices.Contains(c.Marks, k.Mark) })
	}
	return q.OnTheWay && !has(q.e) && slices.ContainsFunc(q.e.p.live, has)
}

// Footprint returns that of the site's event.
func (q *Site) Footprint() *Footprint { return q.e }

// Lost returns the time since its first sign in which the shard measured nothing.
func (q *Site) Lost() time.Duration { return q.lost }

// Regained returns when a look last found a path back at it.
func (q *Site) Regained() route.Time { return q.regained }

// SeenAway returns the time of the last probe that found a path off it.
func (q *Site) SeenAway() route.Time { return q.seenAway }
