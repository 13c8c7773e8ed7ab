package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// widen makes candidates of paths.
func (s *search) widen(paths *roaring.Bitmap) {
	was := s.all.GetCardinality()
	s.all.Or(paths)
	if s.all.GetCardinality() > was {
		s.dirty, s.surprised = true, s.q.p.state.Now()
	}
}

// list has the ledger account for a path that has crossed a lead, though perhaps not in the tree.
func (s *search) list(d routeset.Dest) {
	if pos, ok := s.tree.Pos(d); ok {
		s.all.Add(uint32(pos))
		s.listed.Add(uint32(pos))
		s.departed.Add(uint32(pos))
		s.astray.Add(uint32(pos))
	} else {
		s.strays = append(s.strays, d)
	}
	s.dirty, s.widened = true, true
}

// prepare brings the candidates up to date for an assessment.
func (s *search) prepare(now route.Time) {
	q := s.q
	epoch, _, _ := q.epoch(now)
	warm := func(c cell) bool { return q.belief.odds(c, epoch).chance > 3*coldBelow }
	if now >= s.thawAt || slices.ContainsFunc(s.coldCells, warm) || len(s.roaming.finds) > 0 && now.Sub(q.event.Began) < slowest {
		s.cold.Clear()
		s.coldCells = s.coldCells[:0]
		s.coldMissing, s.thawAt = 0, now.Add(max(now.Sub(q.event.Began)/2, time.Second))
	}
	s.relearn()
	s.claimDeparted(now)
	s.roam(now)
	s.allowForOthers(now)
	if s.widened && s.all.GetCardinality() > manyCold {
		// Runs are quick to add, but slow to take single paths out of.
		s.all, s.listed = *roaring.FromDense(s.all.ToDense(), true), *roaring.FromDense(s.listed.ToDense(), true)
	}
	if now >= s.restUntil {
		s.resting.Clear()
		s.restUntil = now.Add(max(2*time.Second, now.Sub(q.event.Began)/3))
	}
	if !q.p.uses(infer) && q.proves(now) {
		// With nothing to infer from them, stays that prove nothing are of no use.
		for x := range roaring.Values(roaring.And(&s.unproven, &s.seen[stayed])) {
			s.forget(routeset.Pos(x))
		}
	} else if !q.p.uses(infer) {
		s.remind(now)
	}
}

// allowForOthers follows the earlier events that have moved this vantage point's paths.
func (s *search) allowForOthers(now route.Time) {
	q := s.q
	for _, o := range q.earlier() {
		if other := o.existing(s.v); other != nil && other.paths > 0 && !o.turning(now) {
			if s.divertedBy == nil {
				s.divertedBy = map[event.ID]*roaring.Bitmap{}
			}
			s.divertedBy[o.event.ID] = other.reported()
		}
	}
	s.diverted.Clear()
	for id, paths := range s.divertedBy {
		switch o := q.p.inquiries.byID[id]; {
		case o == nil:
			delete(s.divertedBy, id)
		case o.live && o.ebbing(now) && now.Sub(q.event.Began) > slowest:
			s.overtaken.Or(roaring.And(paths, &s.all))
			fallthrough
		default:
			s.diverted.Or(roaring.And(paths, &s.all))
		}
	}
}

// overtakeOthers is for an undone event. Where its paths go now is its own doing, and not that of the events
// which had begun and settled meanwhile.
func (s *search) overtakeOthers(undone route.Time) {
	for _, later := range s.q.p.inquiries.live {
		if other := later.existing(s.v); other != nil && other.divertedBy[s.q.event.ID] != nil && undone.Sub(later.event.Began) > slowest {
			other.overtaken.Or(other.divertedBy[s.q.event.ID])
			other.dirty = true
		}
	}
}

// earlier returns the large events that were under way when this one began. The paths of small ones are soon traced.
func (q *inquiry) earlier() []*inquiry {
	return slices.DeleteFunc(slices.Clone(q.p.inquiries.large), func(o *inquiry) bool { return !o.live || o.event.Began >= q.event.Began })
}

// eclipsed reports whether a large event that began well after this one is moving a vantage point's paths.
// Its search may not have reached them all, so a move that is not plainly this event's is likelier to be that one's.
func (q *inquiry) eclipsed(v *vantage) bool {
	return slices.ContainsFunc(q.p.inquiries.large, func(o *inquiry) bool {
		s := o.existing(v)
		return o.live && o.event.Origin == 0 && o.event.Began.Sub(q.event.Began) > slowest && s != nil && s.paths > leadFloor
	})
}

func (s *search) layerOf(pos routeset.Pos) layer {
	if s.diverted.Contains(uint32(pos)) && !s.astray.Contains(uint32(pos)) {
		return diverted
	}
	return onRoute
}

// offTree returns the hops that a path had before the event, or nil if those are the tree's.
func (s *search) offTree(pos routeset.Pos, buf []route.Addr) []route.Addr {
	if !s.astray.Contains(uint32(pos)) {
		return nil
	}
	d := s.tree.Dest(pos)
	r, _ := s.q.before(s.v, d, buf)
	if o := s.q.p.owner(s.v, d); o == nil || o.event.Origin != 0 || o.event.Began >= s.q.event.Began {
		for ch := s.q.p.triage.latest[path{s.v, d}]; ch != nil && ch.key.At >= earliest(s.q.event) && !ch.back; ch = ch.earlier {
			r = ch.old // the event may yet claim that change
		}
	}
	var planted [route.MaxHops]route.Addr
	if slices.Equal(r.Hops, s.tree.Route(pos, planted[:0]).Hops) {
		return nil
	}
	return r.Hops
}

// before returns the route that a path would have without this event, and whether a probe can be held against it.
func (q *inquiry) before(v *vantage, d routeset.Dest, buf []route.Addr) (route.Route, bool) {
	if s := q.existing(v); s != nil {
		if r, ok := s.before[d]; ok {
			return r, true
		}
	}
	if r, ok := v.restoring[d]; ok {
		return r, true
	}
	r, ok := v.Routes.Route(d, buf)
	switch o := q.p.owner(v, d); {
	case o == nil || o == q:
		// A route that a closed event left in doubt may be this one's detour, and would pass for a stay.
		return r, ok && !v.Outdated().Contains(uint32(d))
	case o.event.Began > q.event.Began && o.traced(v, d):
		return o.existing(v).before[d], false
	case o.event.Began > q.event.Began:
		return r, false
	case o.traced(v, d):
		return r, ok
	default:
		doubt, _ := v.Doubt(d)
		if doubt.At >= q.event.Began.Add(-resendAfter) {
			doubt.TTL = 0
		}
		if guess := o.guess(r, doubt.TTL, doubt.Hop); guess.Found {
			return guess.Route, true
		}
		return r, false
	}
}
