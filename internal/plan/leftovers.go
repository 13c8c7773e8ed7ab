package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An event is undone when most of its paths that can be asked are back. The rest may be away for good. Their stored
// routes are true, so no change will ever show them: each is put to the pool as if it had only just left.

// leftovers are the paths that have been traced on an event's detour when routers should have converged after its undo.
type leftovers struct {
	// traced holds when each was first traced after the undo, and since when it was first put to the pool.
	// cutOff counts those of the latter whose routes were broken.
	traced, since map[path]route.Time
	cutOff        int
	// latest are those that each vantage point has added last.
	latest map[*vantage][]routeset.Dest
	// untraced are the paths that the event reported, and that have had no trace since it began.
	untraced map[*vantage]*roaring.Bitmap
	// sighted is the time until which its rate of sightings is spent.
	sighted route.Time
	// imported says that some of the event's old routes were not measured by us, and may never have been true.
	imported bool
}

const (
	// mendedBy is how long after an undo a route may still be broken for routers converging. An outage should not wait for the slowest.
	mendedBy = 15 * time.Second
	// leftoverLife is how long a path is put to the pool before it is taken to be on its own.
	leftoverLife      = 40 * time.Second
	leftoverSightings = 4 // a second
	// mostLatest are plenty for a roll call.
	mostLatest = 256
)

// leftOver takes in a trace that found a path where it was stored. If that is the detour of an event that is well over,
// a later event takes the path, or the pool hears of it.
func (p *Planner) leftOver(now route.Time, o path, r route.Route, at route.Time) {
	from, ok := o.v.undone(o.dest)
	if !ok {
		for _, e := range p.ended {
			if untraced := e.leftovers.untraced[o.v]; untraced != nil && e.spared(r) {
				untraced.Remove(uint32(o.dest))
			}
		}
		return
	}
	stack := o.v.detours[o.dest]
	top := &stack[len(stack)-1]
	e, l := top.by, &top.by.leftovers
	if !e.leftBehind(o, from, r, at) {
		return
	}
	c := &change{path: o, key: shard.ChangeKey{Dest: o.dest, At: at}, old: from, new: r, decided: true}
	c.imported = (l.imported || e.Began < p.start) && !r.Stop.Broken()
	c.zones = slices.DeleteFunc(p.zones(now, o.v, from, r), func(z route.Zone) bool {
		return p.looksStale(c, z) || !r.Stop.Broken() && slices.ContainsFunc(z.Left(), func(h route.Addr) bool { return e.wasGuest(o, h) })
	})
	// An event that has found the path by itself needs no help.
	found := slices.ContainsFunc(o.v.accounts, func(a *account) bool { return a.e.Began > e.Began && a.reported.Contains(uint32(o.dest)) })
	if len(c.zones) == 0 || found && len(l.since) == 0 || p.adoptLeftover(now, c, e) {
		return
	}
	// Time without the pool does not count.
	if _, known := l.since[o]; !known || now.Sub(p.mail.heard) > leastGap {
		if l.since[o] = at; !known {
			l.latest[o.v] = newest(append(l.latest[o.v], o.dest), mostLatest)
		}
		if !known && r.Stop.Broken() {
			l.cutOff++
		}
	}
	if at.Sub(l.since[o]) > leftoverLife {
		return
	}
	top.lingered = at // it keeps its earlier route meanwhile, by which a roll call asks it
	if spend(&l.sighted, now, leftoverSightings) {
		s := p.sighting(c, c.zones[0])
		s.LeftBy, s.CutOff = e.ID, l.cutOff
		p.mail.next.Sightings = append(p.mail.next.Sightings, s)
	}
}

// leftBehind notes a trace of a path on the event's detour, and reports whether it has stayed there too long for routers converging.
// That takes two traces: the path may have come back unseen, and be meeting the first moments of another failure.
func (e *dossier) leftBehind(o path, from, r route.Route, at route.Time) bool {
	age, wait, l := at.Sub(e.Closed), converging, &e.leftovers
	if e.Status != event.Undone || !e.mayLeavePaths() || age < 0 || age > event.SettleAfter || from.Stop.Broken() {
		return false
	}
	if r.Stop.Broken() {
		wait = mendedBy
	} else if e.p.dossier(e.ID) != nil && len(l.since) == 0 {
		return false // it has come again, and that round must end first
	} else if !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Left(from, r) }) {
		return false
	}
	if l.traced == nil {
		l.traced, l.since, l.latest = map[path]route.Time{}, map[path]route.Time{}, map[*vantage][]routeset.Dest{}
	}
	l.traced[o] = cmp.Or(l.traced[o], at)
	return age >= wait && at.Sub(l.traced[o]) >= doubtPatience
}

// mayLeavePaths reports whether the event was shown, or was held back for another's repair, which may not explain all its paths.
func (e *dossier) mayLeavePaths() bool { return e.Opened != 0 || e.hosting.Host != 0 }

// adoptLeftover gives a path to a site that has been found since an event was undone, and reports whether there is one for it.
func (p *Planner) adoptLeftover(now route.Time, c *change, left *dossier) bool {
	for _, hop := range c.old.Hops {
		for _, q := range p.sitesAt[hop] {
			if q.Seen > left.Closed && q.part(c.v) != nil && q.concerns(c) && (c.new.Stop.Broken() || q.expects(now, c)) {
				stack := c.v.detours[c.dest]
				for len(stack) > 0 && stack[len(stack)-1].by.over {
					stack = stack[:len(stack)-1]
				}
				c.v.detours[c.dest] = stack
				q.take(now, c)
				return true
			}
		}
	}
	return false
}

func (e *dossier) noteUntraced() {
	e.leftovers.untraced = map[*vantage]*roaring.Bitmap{}
	for _, a := range e.accounts {
		if untraced := roaring.AndNot(&a.reported, &a.traced); e.mayLeavePaths() && !untraced.IsEmpty() {
			e.leftovers.untraced[a.v] = untraced
		}
	}
}

// tracedLate gives a change that no live event has taken to an undone one, if it is the move which that reported and
// never traced. The path is then stored on its detour like the others. It reports whether there is such an event.
func (p *Planner) tracedLate(c *change) bool {
	if c.stale && !c.unsure || len(c.zones) == 0 || len(c.v.detours[c.dest]) > 0 || !c.stands() {
		return false
	}
	for _, e := range slices.Backward(p.ended) {
		untraced, alike := e.leftovers.untraced[c.v], e.cuts()
		if untraced == nil || !untraced.Contains(uint32(c.dest)) {
			continue
		}
		if !c.new.Stop.Broken() {
			alike = e.sharesDetour(c) && !p.looksStale(c, c.zones[0])
		}
		if alike && slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Left(c.old, c.new) }) {
			untraced.Remove(uint32(c.dest))
			c.decided, e.leftovers.imported = true, e.leftovers.imported || c.imported
			c.v.detours[c.dest] = []former{{by: e, from: c.old, left: c.key.At}}
			p.decisions.Late = append(p.decisions.Late, shard.LateMove{Change: c.stored, Event: e.ID, Closed: e.Closed})
			return true
		}
	}
	return false
}

// leftoversThrough returns a vantage point's paths that crossed a hop before they were left on a detour.
// A tree that was rebuilt during the event no longer has them there.
func (p *Planner) leftoversThrough(v *vantage, hop route.Addr) (dests []routeset.Dest) {
	for _, e := range p.ended {
		for _, d := range e.leftovers.latest[v] {
			if from, ok := v.undone(d); ok && from.Crosses(hop) && !v.crosses(d, hop) {
				dests = append(dests, d)
			}
		}
	}
	return dests
}
