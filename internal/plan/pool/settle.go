package pool

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// SettledKept is how long after an event has settled the way back from it is known for that.
const SettledKept = 7 * 24 * time.Hour

// overdue is what has been seen of a failure since it was old enough to settle.
type overdue struct {
	// away is by how many the looks that found a path away outnumber the others.
	away int
	// probing is for how long some vantage point has been at work.
	probing time.Duration
}

// settled reports whether an event has lasted so long that its routes are the new normal.
// One that an outage kept from being shown is first given time to find its paths.
func (p *Pool) settled(now route.Time, f *file) bool {
	age := now.Sub(f.Began)
	if f.Status != event.Open || age < event.SettleAfter || now.Sub(f.Opened) < grouping {
		return false
	}
	// The loss of a new link is a failure, and must not pass for an undo. Nor must that of a mended one.
	if f.failure = f.failure || !f.Background && !f.cause.Drawn(); !f.failure || f.wayBack {
		return true
	}
	if age < event.HomeKeptFor {
		return false
	}
	// It may have been mended while nobody watched, so its paths must be seen away still, unless they can no longer be asked.
	if p.whole().vantages > 0 {
		f.overdue.probing += min(now.Sub(cmp.Or(p.decided, now)), absentAfter)
	}
	return f.overdue.away >= enough/3 || f.overdue.probing >= event.HomeKeptFor
}

// settle closes an event whose routes are the new normal, and says for later pools what those are.
func (p *Pool) settle(now route.Time, f *file) {
	if f.close(now, event.Settled); !p.third || f.Background {
		return
	}
	if f.Outcome = event.NoFault; f.cuts() || f.cause.Failed() && !f.Example.Old.Stop.Broken() {
		f.Outcome = event.MayBeFault
	}
}

// Recall takes in events that were shown, in any order, and keeps those that settled by age or as a way back.
func (p *Pool) Recall(events ...*event.Event) {
	for _, e := range events {
		i, known := slices.BinarySearchFunc(p.lasted, e.ID, func(o *event.Event, id event.ID) int { return cmp.Compare(o.ID, id) })
		if !known && e.Status == event.Settled && e.Opened != 0 && !e.Background && (e.Outcome != 0 || e.Closed.Sub(e.Began) >= event.SettleAfter) {
			p.lasted = slices.Insert(p.lasted, i, e)
		}
	}
}

func mayBeFault(e *event.Event) bool {
	return e.Outcome == event.MayBeFault || e.Outcome == 0 && (e.Closed.Sub(e.Began) >= event.HomeKeptFor || !mayBeDrawn(e))
}

// findWaysBack marks the events that undo a settled one. That may have been a failure or a planned move, so neither route is known to be home.
func (p *Pool) findWaysBack(now route.Time) {
	p.lasted = slices.DeleteFunc(p.lasted, func(e *event.Event) bool { return now.Sub(e.Closed) > SettledKept })
	for _, f := range p.files {
		if f.Status == event.Open && f.Round == 1 && !f.Background && !f.wayBack {
			f.wayBack = slices.ContainsFunc(p.lasted, func(o *event.Event) bool { return o.Began < f.Began && p.leadsBack(f, o) })
		}
	}
}

// leadsBack reports whether an event undoes some of a settled one. That one's example shows only one of its detours,
// so any way onto the links that it emptied counts, until one of those has settled.
func (p *Pool) leadsBack(f *file, out *event.Event) bool {
	mended := func(e *event.Event) bool { return out.Began < e.Began && e.Closed < f.Began && rejoins(e.Example, out) }
	if retraces(f.Example, out.Example) {
		return mayBeFault(out) || out.Closed.Sub(out.Began) >= event.HomeKeptFor && !slices.ContainsFunc(p.lasted, mended)
	}
	return mayBeFault(out) && rejoins(f.Example, out) && !slices.ContainsFunc(p.lasted, mended)
}

// rejoins reports whether a change got through by a hop that an event had left.
func rejoins(back event.Sighting, out *event.Event) bool {
	joined := func(l event.Lead) bool { return !l.Hole && joins(back, l.Hop, l.Only) }
	return !back.New.Stop.Broken() && (swapped(out.Example, back) || slices.ContainsFunc(out.Leads, joined))
}

// retraces reports whether one change got through by a hop that another had left, and from where that had gone or broken off.
func retraces(back, out event.Sighting) bool {
	return !back.New.Stop.Broken() && swapped(out, back) && (swapped(back, out) || out.New.Stop.Broken() && back.Old.Stop != route.Reached)
}

// swapped reports whether one change left a hop that another joined.
func swapped(left, joined event.Sighting) bool {
	return slices.ContainsFunc(left.Old.Hops, func(hop route.Addr) bool { return !left.New.Crosses(hop) && joins(joined, hop, left.VP) })
}

// joins reports whether a change took its path onto a hop that some vantage point had seen.
func joins(s event.Sighting, hop route.Addr, seenBy route.VP) bool {
	return hop.Answers() && (!hop.Local() || seenBy == s.VP) && s.New.Crosses(hop) && !s.Old.Crosses(hop)
}

// mayBeDrawn reports whether an event of an earlier release took paths off several links, as a new link does. Release 0.3.0 settled failures as soon as those.
func mayBeDrawn(e *event.Event) bool {
	apart := slices.ContainsFunc(e.Leads, func(l event.Lead) bool { return !e.Example.Old.Crosses(l.Hop) })
	return apart && !e.Example.New.Stop.Broken() && (e.Cause.Kind != event.RouterCause || !e.Cause.Sure)
}

// reversed reports whether the paths of what may be a repair have gone back, and an event for that has had time to find them on its routes.
func (p *Pool) reversed(now route.Time, f *file) bool {
	return f.returns.over(now, p.answerable(f), false) && f.returns.backFor(now) >= lull
}
