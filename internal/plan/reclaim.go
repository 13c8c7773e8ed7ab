package plan

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// reclaim makes a member of a path that was traced onto the event's detour without the inquiry taking it:
// under an earlier leader, or as a straggler of the round before. Its stored route is the new one,
// so a probe would take it for a path that stayed.
func (s *search) reclaim(now route.Time, d routeset.Dest) {
	q, p := s.q, s.q.p
	earliest := q.event.Began.Add(-event.Hindsight)
	if measured, _ := s.v.Routes.Times(d); measured < earliest || q.traced(s.v, d) {
		return
	}
	if o := p.owner(s.v, d); o != nil && o != q {
		return
	}
	ch, given := p.triage.latest[path{s.v, d}], false
	if ch == nil && p.start > q.event.Began {
		steps, _ := p.state.History(s.v.VantagePoint, d)
		if step, ok := lastChange(steps); ok && step.Fate != shard.Correction {
			ch = p.newChange(s.v, shard.ChangeKey{VP: s.v.Name, Dest: d, At: step.Trace.At}, step.Previous.Route, step.Trace.Route)
			given = step.Fate == shard.InEvent && step.Event == q.event.ID
		}
	}
	if ch == nil || !given && (ch.key.At < earliest || ch.marks.Fit(q.event.Causes) < event.Whole || !q.vouches(event.Whole) && p.corrects(ch)) {
		return
	}
	delete(s.v.restoring, d)
	q.member(now, ch)
	p.fate(ch.key, shard.InEvent, q.event.ID)
}

// reclaimAside goes through the paths that were set aside since the last assessment.
func (s *search) reclaimAside(now route.Time) {
	for x := range roaring.Values(roaring.AndNot(&s.aside, &s.reclaimed)) {
		s.reclaim(now, s.tree.Dest(routeset.Pos(x)))
	}
	s.reclaimed.Or(&s.aside)
}
