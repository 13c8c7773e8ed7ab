package plan

import (
	"slices"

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
			q.p.pause()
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
	s.recall()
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

// recall restores the samples from the shard's record of their paths.
func (s *search) recall() {
	q, traced := s.q, roaring.New()
	for _, state := range []ledger.State{ledger.Changed, ledger.Unchanged, ledger.InferredChanged} {
		if s.shown[state] == nil {
			continue
		}
		for pos := range roaring.Values(s.shown[state]) {
			d := s.tree.Dest(routeset.Pos(pos))
			if state != ledger.InferredChanged {
				s.recallSample(pos, state == ledger.Changed)
			}
			measured, _ := s.v.Routes.Times(d)
			if imported, _ := s.v.Routes.Imported(d); !imported && measured >= q.event.Began.Add(-memory) && (state != ledger.Unchanged || s.leftByEvent(d)) {
				traced.Add(uint32(d))
			}
		}
	}
	var since []routeset.Dest
	for d := range routeset.Dests(traced) {
		if measured, _ := s.v.Routes.Times(d); measured >= q.event.Began {
			since = append(since, d)
		} else if !s.inferred(d) {
			s.recallRoutes([]routeset.Dest{d}, measured-1)
		}
	}
	s.recallRoutes(since, q.event.Began-1)
}

func (s *search) inferred(d routeset.Dest) bool {
	pos, ok := s.tree.Pos(d)
	return ok && s.shows(ledger.InferredChanged, pos)
}

func (s *search) recallSample(pos uint32, hasMoved bool) {
	d := s.tree.Dest(routeset.Pos(pos))
	_, checked := s.v.Routes.Times(d)
	doubt, _ := s.v.Doubt(d)
	s.aged(s.q.ageOf(max(checked, doubt.At))).Add(pos)
	if !hasMoved {
		s.seen[stayed].Add(pos)
		return
	}
	s.seen[moved].Add(pos)
	s.q.panel.offer(s.q.p, s.v, d)
}

// recallRoutes restores the routes that traced paths had at a time. If they cannot be read, reclaim tries again.
// A probe that was held against the stored route instead would find that such a path had stayed.
func (s *search) recallRoutes(dests []routeset.Dest, at route.Time) {
	q, v := s.q, s.v
	_ = q.p.state.RoutesAt(v.VantagePoint, dests, at, func(d routeset.Dest, earlier route.Trace) {
		before := earlier.Route
		if o := q.p.owner(v, d); o != nil && o.event.Began < q.event.Began && earlier.At < o.event.Began {
			if guess := o.guess(before, 0, route.Silent); guess.Found {
				before = guess.Route
			}
		}
		stored, _ := v.Routes.Route(d, nil)
		if q.p.same(before, stored) {
			return
		}
		if s.inferred(d) {
			if !slices.ContainsFunc(before.Hops, func(h route.Addr) bool { return q.hops[h].left > 0 && !stored.Crosses(h) }) {
				return // something else has changed it
			}
			pos, _ := s.tree.Pos(d)
			s.recallSample(uint32(pos), true)
			s.hush(d)
		}
		if s.before == nil {
			s.before = routes{}
		}
		s.before[d] = before
	})
}
