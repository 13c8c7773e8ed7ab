package plan

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// resume takes up what an earlier leader left in the ledger.
func (q *inquiry) resume(now route.Time) {
	l := q.ledger()
	if l == nil {
		return
	}
	q.published, q.resuming = true, true
	q.update.Leads, q.update.Missing, q.panel.paths = l.Leads, l.Missing, l.Counts.Reported()
	for _, d := range l.Detours.All() {
		q.lessons += d.Seen
		for _, h := range d.Old {
			q.count(h, hopRecord{left: int32(d.Seen)})
		}
		for _, h := range d.New {
			q.count(h, hopRecord{joined: int32(d.Seen)})
		}
	}
	for _, v := range q.p.vantages {
		if l.Account(v.VantagePoint) != nil {
			q.search(v)
		}
	}
	q.touch(now)
}

// newSearch starts from what the ledger holds, if anything.
func newSearch(q *inquiry, v *vantage) *search {
	s := &search{q: q, v: v, tree: v.tree, shown: map[ledger.State]*roaring.Bitmap{}, dirty: true}
	l := q.ledger()
	if l == nil || l.Account(v.VantagePoint) == nil {
		return s
	}
	account := l.Account(v.VantagePoint)
	s.began, s.paths = account.PendingSince, account.Counts().Reported()
	for state := ledger.Pending; state <= ledger.Undone; state++ {
		if paths := positionsOf(s.tree, account.Paths(state)); !paths.IsEmpty() {
			s.shown[state] = paths
			if state == ledger.Superseded {
				s.aside.Or(s.shown[state])
			} else {
				s.widen(s.shown[state])
			}
		}
	}
	// The undo may begin before this search has had a calm moment of its own.
	s.calm[0] = [2]*roaring.Bitmap{s.shown[ledger.Changed], s.shown[ledger.InferredChanged]}
	for verdict, state := range stateOf[:mute] {
		for d := range roaring.Values(account.Paths(state)) {
			s.recall(routeset.Dest(d), verdict == int(moved))
		}
	}
	for pos := range roaring.Values(s.reported()) {
		v.claim(s.tree.Dest(routeset.Pos(pos)), q.slot)
	}
	return s
}

// positionsOf returns the places in a tree of those of the destinations that it has.
func positionsOf(t *routeset.Tree, dests *roaring.Bitmap) *roaring.Bitmap {
	return bitmapOf(int(dests.GetCardinality()), t.Paths(), func(add func(uint32)) {
		dests.Iterate(func(d uint32) bool {
			if pos, ok := t.Pos(routeset.Dest(d)); ok {
				add(uint32(pos))
			}
			return true
		})
	})
}

// recall restores one sample from the shard's record of the path.
func (s *search) recall(d routeset.Dest, hasMoved bool) {
	pos, ok := s.tree.Pos(d)
	if !ok {
		return
	}
	measured, checked := s.v.Routes.Times(d)
	doubt, _ := s.v.Doubt(d)
	s.aged(s.q.ageOf(max(checked, doubt.At))).Add(uint32(pos))
	if hasMoved {
		s.seen[moved].Add(uint32(pos))
		s.q.panel.offer(s.q.p, s.v, d)
	} else if s.seen[stayed].Add(uint32(pos)); !s.leftByEvent(d) {
		return
	}
	if imported, _ := s.v.Routes.Imported(d); imported || measured < s.q.event.Began.Add(-memory) {
		return
	}
	stored, _ := s.v.Routes.Route(d, nil)
	earlier, ok, err := s.q.p.state.RouteAt(s.v.VantagePoint, d, min(measured, s.q.event.Began)-1)
	if err == nil && ok && !s.q.p.same(earlier.Route, stored) {
		if s.before == nil {
			s.before = routes{}
		}
		s.before[d] = earlier.Route
	}
}
