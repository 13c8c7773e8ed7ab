package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A change has a few seconds in which to find its event, and its path never differs again. If probing stops in that time,
// or the pool is away, the path is traced once more afterwards, and the change is ruled on as if that had found it.

const (
	// leastGap is longer than a failover, and short enough that the changes before it still count for a site found after it.
	leastGap = 4 * time.Second
	// overdue is an age that an undecided change reaches only if its shard has had no leader.
	overdue = decideAfter + 5*time.Second
)

// gaps is what a vantage point has to make up for.
type gaps struct {
	// measured is the time of its latest result.
	measured route.Time
	cutShort []*shard.Change
	// tracing counts those that are being traced again.
	tracing int
	// dismissed holds the changes that earlier leaders found no event for. It is nil until it is needed.
	dismissed []*shard.Change
}

// noteResult notices that probing has stopped and started again.
func (p *Planner) noteResult(v *vantage, at route.Time) {
	if last := v.gaps.measured; last != 0 && at.Sub(last) > leastGap {
		p.reconsider(v, last.Add(-looseLife/2), last)
	}
	v.gaps.measured = max(v.gaps.measured, at)
}

// countLostTime keeps sites from growing old while the shard measures nothing.
func (p *Planner) countLostTime(now route.Time) {
	if !slices.ContainsFunc(p.vantages, func(v *vantage) bool { return now.Sub(v.LastResult) <= leastGap }) {
		for _, q := range p.sites {
			q.lost += now.Sub(max(p.decided, p.start))
		}
	}
	p.decided = now
}

// age is for how long the shard has been able to work on the site.
func (q *inquiry) age(now route.Time) time.Duration { return now.Sub(q.Seen) - q.lost }

// noteNews notices that the pool has been away.
func (p *Planner) noteNews(now route.Time) {
	if last := max(p.mail.heard, p.start); now.Sub(last) > leastGap {
		for _, v := range p.vantages {
			p.reconsider(v, last.Add(-looseLife/2), now.Add(-leastGap))
		}
	}
	p.mail.heard = now
}

// inherit rules on the changes that an earlier leader left undecided. After an outage they get their time again,
// and as long as they are undecided any later leader will see to that too.
func (p *Planner) inherit(now route.Time, changes []*shard.Change) {
	for _, stored := range changes {
		v := p.vantage(p.state.VP(stored.Key.VP))
		c := newChange(now, v, stored)
		if p.start.Sub(stored.Key.At) > overdue {
			c.decideBy = p.start.Add(decideAfter)
		}
		// Probing may have stopped and started again under the earlier leader, which had no time to make up for it.
		if p.start.Sub(stored.Key.At) > leastGap {
			v.gaps.add(stored)
		}
		v.noteReplies(c.dest, &route.Trace{Route: stored.New})
		p.rule(now, c, job{spreads: true})
	}
}

func (p *Planner) reconsider(v *vantage, since, until route.Time) {
	for _, c := range p.state.Unexplained(v.VantagePoint, since, until) {
		v.gaps.add(c)
	}
}

// reconsiderFor makes up for a site that was found late. A change that left it before, at a hop that has not answered since, was its first sign.
// The path is stored outside the site, and would pass for one that stayed.
func (q *inquiry) reconsiderFor(v *vantage) {
	p, until := q.e.p, q.Seen.Add(-earlySign)
	if !q.Cell.Wide() || !q.Cell.Past && p.heard(q.Cell.Hop) > until {
		return
	}
	since := until.Add(-pursuit)
	earlier := p.dismissed(v, since)
	if q.Dark {
		earlier = append(p.state.LastMoves(v.VantagePoint, since, until), earlier...)
	}
	for _, c := range earlier {
		if c.Key.At <= since || (c.New.Stop == route.Dark) != q.Dark || !c.Old.Crosses(q.Cell.Hop) {
			continue
		}
		z := route.Diff(c.Old, c.New)
		i := slices.IndexFunc(z, q.Cell.Has)
		if i >= 0 && len(z[i].Left()) > 0 && p.heard(z[i].Left()[0]) <= c.Key.At {
			v.gaps.add(c)
		}
	}
}

// dismissed returns nothing once this leader has seen every change since a time for itself.
func (p *Planner) dismissed(v *vantage, since route.Time) []*shard.Change {
	if since >= p.start {
		v.gaps.dismissed = nil
	} else if v.gaps.dismissed == nil {
		v.gaps.dismissed = append([]*shard.Change{}, p.state.Unexplained(v.VantagePoint, p.start.Add(-2*pursuit), p.start)...)
	}
	return v.gaps.dismissed
}

func (g *gaps) add(c *shard.Change) {
	if !slices.ContainsFunc(g.cutShort, func(o *shard.Change) bool { return o.Key == c.Key }) {
		g.cutShort = append(g.cutShort, c)
	}
}

// makeUp traces a few of those paths at a time, so that roll calls do not queue behind them.
func (p *Planner) makeUp(now route.Time, v *vantage) {
	g := &v.gaps
	for len(g.cutShort) > 0 && g.tracing <= v.budget/30 && now.Sub(p.mail.heard) < leastGap {
		if now <= v.inHandUntil && v.busy[g.cutShort[0].Key.Dest] > 0 {
			return
		}
		c := pop(&g.cutShort)
		if !p.wanted(v, c.Key.Dest) || !p.unexplained(v, c) {
			continue
		}
		t := traceTask(c.Key.Dest, 0, probe.Triage)
		t.done = func(now route.Time, f *shard.Finding) {
			if g.tracing--; f == nil {
				g.add(c)
			} else if f.Change == nil && p.unexplained(v, c) {
				p.renew(now, v, c, f.Result.At)
			}
		}
		v.urgent, g.tracing = append(v.urgent, t), g.tracing+1
	}
}

// unexplained reports whether a path is still where a change took it, and no event has taken that since.
func (p *Planner) unexplained(v *vantage, c *shard.Change) bool {
	return len(route.Diff(c.New, v.stored(c.Key.Dest))) == 0 && !slices.ContainsFunc(v.detours[c.Key.Dest], func(was former) bool {
		return !was.by.over && len(route.Diff(was.from, c.Old)) == 0
	})
}

// renew rules on a change again, as one that was found at a later time.
func (p *Planner) renew(now route.Time, v *vantage, stored *shard.Change, at route.Time) {
	c := newChange(now, v, stored)
	c.key.At = at
	if i := slices.IndexFunc(v.loose, func(o *change) bool { return o.stored == stored.Key && !o.taken }); i >= 0 {
		was := v.loose[i]
		c.old, c.imported, c.otherFlow, c.hinted, c.decided, c.decideBy = was.old, was.imported, was.otherFlow, was.hinted, was.decided, was.decideBy
		was.taken = true // by its successor
	}
	p.rule(now, c, job{spreads: true})
}
