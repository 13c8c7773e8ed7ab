package plan

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// claim makes a member of a path that was traced onto the event's detour without the inquiry taking it: before the event
// was known, for another event, under an earlier leader, or as a straggler of the round before. Its stored route is the new
// one, so a probe would take it for a path that stayed. The likelier the path, the less its change need look like the
// others, and so the event learns nothing from it. It reports whether it did.
func (s *search) claim(now route.Time, d routeset.Dest, chance float32) bool {
	q, p := s.q, s.q.p
	if measured, _ := s.v.Routes.Times(d); measured < earliest(q.event) || q.traced(s.v, d) || !q.admits(d) {
		return false
	}
	latest := p.triage.latest[path{s.v, d}]
	if latest == nil && p.start > q.event.Began {
		steps, _ := p.state.History(s.v.VantagePoint, d)
		if step, ok := lastChange(steps); ok {
			latest = p.newChange(s.v, shard.ChangeKey{VP: s.v.Name, Dest: d, At: step.Trace.At}, step.Previous.Route, step.Trace.Route)
			latest.back = step.Fate == shard.Undo
			if step.Fate == shard.InEvent && step.Event == q.event.ID {
				latest.key.At, latest.marks = max(latest.key.At, earliest(q.event)), slices.Concat(q.event.Causes...)
			}
		}
	}
	for ch := latest; ch != nil && !ch.back && !ch.unsteady && ch.key.At >= earliest(q.event); ch = ch.earlier {
		whole := ch
		if ch != latest {
			whole = p.newChange(s.v, latest.key, ch.old, latest.new)
		}
		if o := p.owner(s.v, d); o != nil && o != q {
			whole = cmp.Or(o.residue(whole), whole)
		}
		if q.mayClaim(whole, chance) {
			return q.ifSteady(now, whole, func(now route.Time, whole *change) {
				delete(s.v.restoring, d)
				latest.placed, latest.dim = true, false
				q.enrol(now, whole)
			})
		}
	}
	return false
}

// earliest returns the time from which a traced change may be an event's.
func earliest(e *event.Event) route.Time {
	if e.Round > 1 {
		return e.Began.Add(-event.Hindsight)
	}
	return e.FirstSeen.Add(-shard.EarlySighting)
}

func (q *inquiry) mayClaim(ch *change, chance float32) bool {
	fit := ch.marks.Fit(q.event.Causes)
	switch o := q.p.owner(ch.v, ch.key.Dest); {
	case ch.dim && !q.dark() && !q.joinsDetour(ch) && (chance < 0.9 || len(ch.new.Hops) > 1):
		return false
	case fit == event.Whole && chance >= 0.1, chance >= 0.9 && q.onNewLink(ch.marks):
		return true
	case o != nil && o != q && o.shownBy(ch) && (o.event.Origin == 0 || chance < 0.9):
		return false
	case fit == event.Whole:
		return q.vouches(fit) || !q.p.corrects(ch)
	}
	return chance >= 0.3 && q.shownBy(ch) || q.event.Origin != 0 && q.notes.dests[ch.key.Dest].moved && q.nearby(ch) && ch.key.At < q.horizon()
}

// offer has the events that follow a hop which a change has left look at the path again.
func (p *Planner) offer(now route.Time, ch *change) {
	pos, planted := ch.v.tree.Pos(ch.key.Dest)
	for _, m := range ch.marks {
		for _, q := range p.inquiries.byLead[m.Hop] {
			if s := q.existing(ch.v); s != nil && planted && !q.traced(ch.v, ch.key.Dest) && q.admits(ch.key.Dest) {
				s.departed.Add(uint32(pos))
				s.dirty, q.wake = true, min(q.wake, now)
			}
		}
	}
}

// claimDeparted goes through the candidates that have been traced lately. Those that do not fit yet may once more is known.
func (s *search) claimDeparted(now route.Time) {
	for _, x := range s.departed.ToArray() {
		d := s.tree.Dest(routeset.Pos(x))
		if s.claim(now, d, s.likelihood(d)) || s.q.traced(s.v, d) || s.q.p.triage.latest[path{s.v, d}] == nil || !s.q.admits(d) || now.Sub(s.q.opened) > memory/2 {
			s.departed.Remove(x)
		}
		s.q.p.work += 100
	}
}
