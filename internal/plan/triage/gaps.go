package triage

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A change has a few seconds in which to find its event, and its path never differs again. If probing stops in that time,
// or the pool is away, the path is traced once more afterwards, and the change is ruled on as if that had found it.

// gaps is what a vantage point has to make up for.
type gaps struct {
	cutShort []*shard.Change
	// tracing counts those that are being traced again.
	tracing int
	// dismissed holds the changes that earlier leaders found no event for. It is nil until it is needed.
	dismissed []*shard.Change
	// unsampled has those that were cut short, and may have been dismissed for that, until an event has them or it is too late.
	unsampled []unsampled
}

type unsampled struct {
	*shard.Change
	until route.Time
}

// NoteResult notices that probing has stopped and started again, by the times of two results in a row.
func (p *Triage) NoteResult(v *scene.Vantage, last, at route.Time) {
	if last != 0 && at.Sub(last) > term.LeastGap {
		p.reconsider(v, last.Add(-looseLife/2), last)
	}
}

// NoteNews notices that the pool has been away. It must hear of an answer before the term does.
func (p *Triage) NoteNews(now route.Time) {
	if last := max(p.PoolHeard, p.Start); now.Sub(last) > term.LeastGap {
		for _, v := range p.scene.Vantages() {
			p.reconsider(v, last.Add(-looseLife/2), now.Add(-term.LeastGap))
		}
	}
}

// ReconsiderAll is for when an outage ends without an undo. The sites that were found while it held its paths have yet to consider them.
func (p *Triage) ReconsiderAll() {
	for _, v := range p.scene.Vantages() {
		for _, a := range p.books.AccountsAt(v) {
			for _, t := range a.Estimates() {
				p.ReconsiderFor(t.Site, v)
			}
		}
	}
}

// inherit rules on the changes that an earlier leader left undecided. If an outage has outlasted their deadline they get their time again,
// and as long as they are undecided any later leader will see to that too.
func (p *Triage) inherit(now route.Time, changes []*shard.Change) {
	for _, stored := range changes {
		v := p.scene.Vantages()[p.State.VP(stored.Key.VP).Index]
		c := newChange(now, v, stored)
		if p.outlasted(stored) {
			c.decideBy = p.Start.Add(decideAfter)
		}
		// Probing may have stopped and started again under the earlier leader, which had no time to make up for it.
		if p.Start.Sub(stored.Key.At) > term.LeastGap {
			p.at(v).gaps.add(stored)
		}
		p.books.NoteReplies(v, c.Dest, &route.Trace{Route: stored.New})
		p.rule(now, c, spend.Job{Spreads: true, Sifted: true})
	}
}

func (p *Triage) reconsider(v *scene.Vantage, since, until route.Time) {
	for _, c := range p.State.Unexplained(v.VantagePoint, since, until) {
		p.at(v).gaps.add(c)
	}
}

// ReconsiderFor makes up for a site that was found late. A change that left it before, at a hop that has not answered since, was its first sign.
// The path is stored outside the site, and would pass for one that stayed.
func (p *Triage) ReconsiderFor(q *scene.Site, v *scene.Vantage) {
	until := q.Seen.Add(-term.EarlySign)
	if !q.Cell.Wide() || !q.Cell.Past && p.evidence.Heard(q.Cell.Hop) > until {
		return
	}
	since := until.Add(-term.Pursuit)
	earlier := p.dismissed(v, since)
	if q.Dark {
		earlier = append(p.State.LastMoves(v.VantagePoint, since, until), earlier...)
	}
	for _, c := range earlier {
		if c.Key.At <= since || (c.New.Stop == route.Dark) != q.Dark || !c.Old.Crosses(q.Cell.Hop) {
			continue
		}
		z := route.Diff(c.Old, c.New)
		i := slices.IndexFunc(z, q.Cell.Has)
		if i >= 0 && len(z[i].Left()) > 0 && p.evidence.Heard(z[i].Left()[0]) <= c.Key.At {
			p.at(v).gaps.add(c)
		}
	}
}

// dismissed returns nothing once this leader has seen every change since a time for itself.
func (p *Triage) dismissed(v *scene.Vantage, since route.Time) []*shard.Change {
	if since >= p.Start {
		p.at(v).gaps.dismissed = nil
	} else if p.at(v).gaps.dismissed == nil {
		p.at(v).gaps.dismissed = append([]*shard.Change{}, p.State.Unexplained(v.VantagePoint, p.Start.Add(-2*term.Pursuit), p.Start)...)
	}
	return p.at(v).gaps.dismissed
}

func (g *gaps) add(c *shard.Change) {
	if !slices.ContainsFunc(g.cutShort, func(o *shard.Change) bool { return o.Key == c.Key }) {
		g.cutShort = append(g.cutShort, c)
	}
}

// makeUp traces a few of those paths at a time, so that roll calls do not queue behind them.
func (p *Triage) makeUp(now route.Time, v *scene.Vantage) {
	g := &p.at(v).gaps
	for len(g.cutShort) > 0 && g.tracing <= v.Budget()/30 && now.Sub(p.PoolHeard) < term.LeastGap {
		if v.MayBeInHand(now, g.cutShort[0].Key.Dest) {
			return
		}
		c := term.Pop(&g.cutShort)
		if !slices.ContainsFunc(g.unsampled, func(o unsampled) bool { return o.Key == c.Key }) {
			g.unsampled = term.Newest(append(g.unsampled, unsampled{c, now.Add(term.Pursuit)}), mostReviewed)
		}
		if !v.Wanted(c.Key.Dest) || !p.unexplained(v, c) {
			continue
		}
		t := spend.TraceTask(c.Key.Dest, 0, probe.Triage)
		t.Done = func(now route.Time, f *shard.Finding) {
			if g.tracing--; f == nil {
				g.add(c)
			} else if f.Change == nil && p.unexplained(v, c) {
				p.renew(now, v, c, f.Result.At)
			}
		}
		v.Urge(t)
		g.tracing++
	}
}

// reviseFates gives each of those to the event, if any, that has proved its path to have made that very move.
func (p *Triage) reviseFates(now route.Time, v *scene.Vantage) {
	g := &p.at(v).gaps
	g.unsampled = slices.DeleteFunc(g.unsampled, func(c unsampled) bool {
		for _, id := range v.Reporting(c.Key.Dest) {
			l := p.State.Event(id)
			if l.Account(v.VantagePoint).State(c.Key.Dest) != ledger.Changed || len(route.Diff(c.New, v.Stored(c.Key.Dest))) > 0 {
				continue
			}
			if old := p.State.Before(l, v.VantagePoint, c.Key.Dest); len(old.Hops) > 0 && len(route.Diff(old, c.Old)) == 0 {
				if r, ok := p.State.Revision(c.Key, id); ok {
					p.Decisions.Revised = append(p.Decisions.Revised, r)
					return true
				} else if !p.State.Awaits(c.Key) {
					return true
				}
			}
		}
		return now > c.until
	})
}

// unexplained reports whether a path is still where a change took it, and no event has taken that since.
func (p *Triage) unexplained(v *scene.Vantage, c *shard.Change) bool {
	return len(route.Diff(c.New, v.Stored(c.Key.Dest))) == 0 && !slices.ContainsFunc(v.Formers(c.Key.Dest), func(was scene.Former) bool {
		return !was.By.Over() && len(route.Diff(was.From, c.Old)) == 0
	})
}

// renew rules on a change again, as one that was found at a later time.
func (p *Triage) renew(now route.Time, v *scene.Vantage, stored *shard.Change, at route.Time) {
	c := newChange(now, v, stored)
	c.Key.At = at
	if i := slices.IndexFunc(p.at(v).loose, func(o *looseChange) bool { return o.Stored == stored.Key && !o.Taken }); i >= 0 {
		was := p.at(v).loose[i]
		c.Old, c.Imported, c.otherFlow, c.hinted, c.Decided, c.decideBy = was.Old, was.Imported, was.otherFlow, was.hinted, was.Decided, was.decideBy
		c.unheard, c.moved = was.unheard, was.moved
		was.Taken = true // by its successor
	}
	p.rule(now, c, spend.Job{Spreads: true, Sifted: true})
}
