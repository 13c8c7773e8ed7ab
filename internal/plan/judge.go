package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// change is a measured change of a path, seen from the route that the path was believed to have.
type change struct {
	v   *vantage
	key shard.ChangeKey
	old route.Route
	new route.Route
	// stored is the route that the shard held.
	stored route.Route
	marks  event.Marks
	// since is when the path was first seen off its old route, which may have been on a passing one.
	since route.Time
	// imported and ownFlow say where the old route came from.
	imported, ownFlow bool
	// placed is set once an event has taken it, or it has been dismissed as dim.
	placed, dim bool
	// unsteady says that it has not been shown to be more than a balancer's choice.
	unsteady bool
	// steady says that repeats of its probe have ruled one out, and onTrial that they are under way.
	steady, onTrial bool
	// back says that it was ruled a return. earlier is the path's change before, while that is remembered.
	back    bool
	earlier *change
}

func (p *Planner) newChange(v *vantage, key shard.ChangeKey, prev, next route.Route) *change {
	return &change{v: v, key: key, since: key.At, old: prev, new: next, marks: event.MarksOf(event.Sighting{VP: v.Name, Dest: p.table.Addr(key.Dest), Old: prev, New: next}, p.asOf)}
}

// zones returns the change's zones, less those that are only load balancing.
func (p *Planner) zones(prev, next route.Route) []route.Zone {
	steady := func(h route.Addr) bool { return h.Answers() && !p.state.Varies(h) }
	return slices.DeleteFunc(route.Diff(prev, next), func(z route.Zone) bool {
		varies := slices.ContainsFunc(z.Old, p.state.Varies) || slices.ContainsFunc(z.New, p.state.Varies)
		if left, joined := z.Left(), z.Joined(); varies && len(left) > 0 && len(joined) > 0 && p.state.Varies(left[0]) && p.state.Varies(joined[0]) && p.sameNetworks(left, joined) {
			return true // the routes part at a balancer, whose choice also decides what comes after
		}
		return varies && !slices.ContainsFunc(z.Old, steady) && !slices.ContainsFunc(z.New, steady)
	})
}

// sameNetworks reports whether neither list of hops enters an AS that the other does not.
func (p *Planner) sameNetworks(a, b []route.Addr) bool {
	within := func(hops, others []route.Addr) bool {
		return !slices.ContainsFunc(hops, func(h route.Addr) bool { return !p.enters(others, p.asOf(h)) })
	}
	return within(a, b) && within(b, a)
}

func (p *Planner) enters(hops []route.Addr, as route.ASN) bool {
	return slices.ContainsFunc(hops, func(h route.Addr) bool { return h.Answers() && p.asOf(h) == as })
}

func (p *Planner) same(a, b route.Route) bool { return len(p.zones(a, b)) == 0 }

func (p *Planner) fate(key shard.ChangeKey, kind shard.FateKind, id event.ID) {
	p.decisions.Fates = append(p.decisions.Fates, shard.Fate{Change: key, Kind: kind, Event: id})
}

// judge decides what a change is: an undo, part of a known event, a correction, or something for triage.
func (p *Planner) judge(now route.Time, v *vantage, c *shard.Change, via *inquiry) {
	d, old := c.Key.Dest, c.Old
	before, restoring := v.restoring[d]
	if restoring {
		delete(v.restoring, d)
		old = before
	}
	ch := p.newChange(v, c.Key, old, c.New)
	ch.imported, ch.ownFlow = c.OldImported, c.OldOwnFlow
	if passing := p.triage.latest[path{v, d}]; passing != nil && passing.passing(ch) {
		ch = p.newChange(v, c.Key, passing.old, c.New)
		ch.since, ch.imported, ch.ownFlow = passing.since, passing.imported, passing.ownFlow
	}
	ch = p.mended(ch)
	ch.stored = c.Old
	p.triage.remember(now, ch)
	defer p.offer(now, ch)
	// The earlier route may have been a stale import, so a difference that no event explains is no news either.
	if restoring && (p.same(before, c.New) || !c.New.Stop.Broken() && !p.inquiries.knows(ch)) {
		p.cameBack(now, ch, 0)
		return
	}
	if restoring && towards(before, c.Old, c.New) {
		v.restoring[d] = before // the trace carried the rest of the detour over
		p.cameBack(now, ch, 0)
		return
	}
	q := p.owner(v, d)
	if q == nil && via != nil && via.live && via.search(v).has(d, moved) {
		q = via
	}
	if q != nil && p.judgeMember(now, q, ch, via) {
		return
	}
	if p.judgeStraggler(ch) || p.judgeReturn(now, ch) {
		return
	}
	switch q, fit := p.inquiries.match(ch, via); {
	case !q.vouches(fit) && p.corrects(ch) && !p.inquiries.shownElsewhere(ch):
		p.fate(c.Key, shard.Correction, 0)
	case p.dim(ch) && (q == nil || !q.dark()):
		ch.placed, ch.dim = true, true
		p.fate(c.Key, shard.NotSpreading, 0)
		v.chores = append(v.chores, p.traceTask(d, 0, probe.Routes))
	case q != nil:
		q.ifSteady(now, ch, q.adopt)
	case !p.judgeOverdue(ch):
		p.try(now, ch)
	}
}

// passing reports whether the change led to a loop or a black hole that was gone again soon, as while routers converge.
func (ch *change) passing(next *change) bool {
	return !ch.placed && ch.new.Stop.Broken() && next.key.At.Sub(ch.since) < memory/2
}

// judgeMember handles a change of a path that an event already reports, unless it is a change of its own.
func (p *Planner) judgeMember(now route.Time, q *inquiry, ch *change, via *inquiry) bool {
	d := ch.key.Dest
	s := q.search(ch.v)
	earlier, traced := s.before[d]
	if traced && !ch.old.Stop.Broken() && !ch.new.Stop.Broken() {
		q.distrust(now, path{ch.v, d}, ch.old, ch.new)
	}
	switch {
	case !traced:
		guess := q.guess(ch.old, 0, route.Silent)
		if p.dim(ch) && !q.dark() && !q.joinsDetour(ch) {
			return false
		}
		if q.letDown *= 0.9; !q.shownBy(ch) {
			if guess.Found && s.has(d, moved) && q.takesSideEffect(now, ch, ch.old, guess.Route) {
				return true
			}
			if q.wanders(ch) && !p.corrects(ch) {
				q.keep(now, ch, ch.old)
				return true
			}
			q.letDown += 0.1
			s.disown(now, ch)
			return false
		}
		if q.shares(now, ch, via) {
			return true
		}
		if guess.Found && !p.same(guess.Route, ch.new) {
			dv := deviation{ch, p.newChange(ch.v, ch.key, guess.Route, ch.new)}
			if q.passOn(now, dv) {
				return true
			}
			if guess.Close && !q.converging(now) {
				q.member(now, ch)
				q.deviate(now, dv)
				return true
			}
		}
		if q.movedOn(ch) {
			q.enrol(now, ch)
			return true
		}
		q.adopt(now, ch)
	case ch.old.Stop.Broken() && ch.new.Stop == route.Gap && len(ch.new.Hops) < len(earlier.Hops) && p.same(earlier, ch.new):
		// The trace heard one more hop before the same silence, or the router that refuses it was out of replies.
		ch.placed = true
		p.fate(ch.key, shard.InEvent, q.event.ID)
	case p.same(earlier, ch.new) || q.reversedBy(ch) && !q.stillShown(earlier, ch):
		q.returned(now, ch)
	case towards(earlier, ch.old, ch.new), ch.new.Stop == route.Loop:
		q.p.fate(ch.key, shard.InEvent, q.event.ID)
		ch.placed, q.panel.stirred = true, now
		ch.v.chores = append(ch.v.chores, p.traceTask(d, 0, probe.Routes))
	case !q.converging(now) && q.wanders(ch):
		q.keep(now, ch, earlier)
	case q.apart(earlier, ch):
		return !q.heardSince(ch) && q.takesSideEffect(now, ch, earlier, ch.old)
	case q.converging(now) || q.turning(now) || ch.old.Stop.Broken() && (ch.new.Stop.Broken() || !q.dark()) || q.completes(ch):
		q.retract(earlier, ch.old)
		ch.placed = true
		q.adopt(now, p.newChange(ch.v, ch.key, earlier, ch.new))
	case s.tracedAt[d] != 0 && s.tracedAt[d] <= max(q.settling.spread, q.event.Began).Add(time.Second):
		return q.takesSideEffect(now, ch, earlier, ch.old)
	default:
		return false
	}
	return true
}

// apart reports whether a moved path has changed again, well after the event began and away from all that it touched.
func (q *inquiry) apart(earlier route.Route, ch *change) bool {
	if ch.key.At.Sub(q.event.Began) < event.Hindsight || ch.old.Stop.Broken() || ch.new.Stop.Broken() || ch.marks.Fit(q.event.Causes) > event.NoFit {
		return false
	}
	return !slices.ContainsFunc(q.p.zones(ch.old, ch.new), func(z route.Zone) bool {
		return slices.ContainsFunc(z.Old, func(h route.Addr) bool { return !h.Answers() || !earlier.Crosses(h) })
	})
}

// movedOn reports whether a later event reports the path too, so that its route is not this event's detour.
func (q *inquiry) movedOn(ch *change) bool {
	return slices.ContainsFunc(ch.v.Reporting(ch.key.Dest), func(id event.ID) bool {
		later := q.p.inquiries.byID[id]
		return later != nil && later.live && later.event.Began > q.event.Began
	})
}

// completes reports whether a later trace of a moved path shows only what the first one missed: silent hops, or a
// second zone among the hops that it carried over. A change on the detour itself is a new event.
func (q *inquiry) completes(ch *change) bool {
	if other, _ := q.p.inquiries.match(ch, nil); other != nil && other != q {
		return false
	}
	before := q.existing(ch.v).before[ch.key.Dest]
	return !slices.ContainsFunc(q.p.zones(ch.old, ch.new), func(z route.Zone) bool {
		return !slices.Contains(z.Old, route.Silent) && slices.ContainsFunc(z.Left(), func(h route.Addr) bool { return !before.Crosses(h) })
	})
}

// sighting describes a change for the catalog.
func (p *Planner) sighting(ch *change, z route.Zone) event.Sighting {
	s := event.Sighting{VP: ch.v.Name, Dest: p.table.Addr(ch.key.Dest), At: ch.since, Old: ch.old, New: ch.new}
	s.Novel = slices.DeleteFunc(z.Joined(), func(h route.Addr) bool { return p.crossing(h) > 0 })
	if q := p.owner(ch.v, ch.key.Dest); q != nil && slices.ContainsFunc(z.Left(), func(h route.Addr) bool { return q.hops[h].joined > 0 }) {
		s.Upon = q.event.ID
	}
	return s
}
