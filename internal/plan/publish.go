package plan

import (
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// publish sends the ledger the paths whose state has changed.
func (s *search) publish(now route.Time, a *assessment) {
	var want [ledger.Undone + 1]*roaring.Bitmap
	for v, state := range stateOf {
		want[state] = s.seen[v].Clone()
	}
	// Whatever the strategy, a verdict that no probe has proved to be about this event is not shown as measured.
	s.redoEarly(now)
	want[ledger.InferredChanged] = roaring.Or(&s.hushed, roaring.And(&s.early, &s.seen[moved]))
	want[ledger.Changed].AndNot(want[ledger.InferredChanged])
	want[ledger.Unchanged].AndNot(&s.early)
	a.unlikely.Or(roaring.And(&s.early, &s.seen[stayed]))
	if s.q.p.uses(infer) {
		want[ledger.InferredChanged].Or(a.likely)
		want[ledger.NoAnswer].AndNot(a.likely)
	}
	if held := s.held(now); held != nil {
		for _, paths := range want {
			if paths != nil {
				paths.AndNot(held)
			}
		}
		want[ledger.Changed].Or(held)
	}
	placed := roaring.FastOr(slices.DeleteFunc(slices.Clone(want[:]), func(b *roaring.Bitmap) bool { return b == nil })...)
	place := func(state ledger.State, paths *roaring.Bitmap) {
		want[state] = roaring.AndNot(paths, placed)
		placed.Or(paths)
	}
	place(ledger.Excluded, s.excluded())
	place(s.waiting(now, a), a.unsure)
	want[ledger.Superseded].Or(roaring.AndNot(roaring.AndNot(&s.aside, placed), a.unlikely))
	placed.Or(want[ledger.Superseded])
	// A suspect that crosses no lead enters the ledger only when it is reported, but then it stays.
	for _, b := range s.shown {
		a.unlikely.Or(b)
	}
	place(ledger.InferredUnchanged, a.unlikely)

	was := s.reported()
	for state, paths := range want {
		s.show(ledger.State(state), paths)
	}
	is := s.reported()
	for x := range roaring.Values(roaring.Xor(was, is)) {
		if d := s.tree.Dest(routeset.Pos(x)); is.Contains(x) {
			s.v.claim(d, s.q.slot)
		} else if _, traced := s.before[d]; !traced {
			s.v.release(d, s.q.slot)
		}
	}
	if len(s.strays) > 0 {
		// They are taken up when the tree has been rebuilt with them.
		s.move(ledger.Budget, s.strays)
		s.strays = nil
	}
	s.paths, s.missing = int(is.GetCardinality()), a.missing
	if !s.q.stirring(now) {
		if now.Sub(s.calmAt) > stirFor {
			s.calm[1], s.calmAt = s.calm[0], now
			s.calm[0] = [2]*roaring.Bitmap{roaring.New(), roaring.New()}
		}
		// The first paths to return do so before anything stirs.
		for i, state := range []ledger.State{ledger.Changed, ledger.InferredChanged} {
			if shown := s.shown[state]; shown != nil {
				s.calm[0][i].Or(shown)
			}
		}
	}
}

// held returns the verified paths, if an undo may have just begun. They stay in the ledger until that is
// decided, since a leader elected meanwhile could not tell that a probe had shown them moved.
func (s *search) held(now route.Time) *roaring.Bitmap {
	if !s.q.stirring(now) {
		s.holdUntil = 0
	} else if s.holdUntil == 0 {
		s.holdUntil = now.Add(stirFor)
	}
	if now >= s.holdUntil {
		return nil
	}
	s.remind(s.holdUntil)
	return s.shown[ledger.Changed]
}

// restoreRecord puts back in the ledger the paths that were seen to return while the event was being undone,
// since a closed event's ledger is the record of what it moved. Paths that it never got round to are deferred.
func (q *inquiry) restoreRecord(now route.Time) {
	q.follow(now, true)
	for _, s := range q.searches {
		if s == nil {
			continue
		}
		if s.widened {
			unlisted := roaring.AndNot(roaring.Or(&s.all, &s.aside), roaring.FastOr(slices.Collect(maps.Values(s.shown))...))
			s.move(ledger.Undone, append(s.dests(unlisted), s.strays...))
		}
		reported := s.reported()
		for i, state := range []ledger.State{ledger.Changed, ledger.InferredChanged} {
			for _, calm := range s.calm {
				if calm[i] != nil {
					lost := roaring.AndNot(calm[i], reported)
					if inferred := s.shown[ledger.InferredChanged]; state == ledger.Changed && inferred != nil {
						lost.Or(roaring.And(calm[i], inferred)) // a probe had shown more than the undo left standing
					}
					s.move(state, s.dests(lost))
					reported.Or(calm[i])
				}
			}
		}
		s.inferRecord(reported)
		q.p.pause()
	}
	q.update.ID, q.update.Round, q.update.Leads, q.published = q.event.ID, q.event.Round, len(q.event.Leads), true
	q.p.decisions.Events = append(q.p.decisions.Events, q.update)
}

// inferRecord puts back what no calm moment shows, as when it was an earlier leader that took the paths out.
// A group in which no path was seen to stay until the last had been seen to move had moved whole.
func (s *search) inferRecord(reported *roaring.Bitmap) {
	for _, g := range s.groups {
		lastMove, firstStay, moves := route.Time(0), route.Time(math.MaxInt64), 0
		for x := range roaring.Values(roaring.And(g.paths, &s.seen[moved])) {
			d := s.tree.Dest(routeset.Pos(x))
			doubt, _ := s.v.Doubt(d)
			if s.q.traced(s.v, d) {
				doubt.At, _ = s.v.Routes.Times(d) // a probe that disagreed with the trace found it back
			}
			lastMove, moves = max(lastMove, doubt.At), moves+1
		}
		for x := range roaring.Values(roaring.And(g.paths, &s.seen[stayed])) {
			_, checked := s.v.Routes.Times(s.tree.Dest(routeset.Pos(x)))
			firstStay = min(firstStay, checked)
		}
		if g.pool.sig != 0 && moves >= 8 && firstStay >= lastMove {
			s.move(ledger.InferredChanged, s.dests(roaring.AndNot(g.paths, reported)))
		}
	}
}

// waiting returns the state of paths that are neither probed nor inferred.
func (s *search) waiting(now route.Time, a *assessment) ledger.State {
	switch deadline := s.began.Add(patience); {
	case s.v.offline:
		return ledger.Offline
	case now >= deadline || s.shown[ledger.Budget] != nil || s.q.p.start > s.q.event.Began.Add(patience/2):
		return ledger.Budget
	case !a.unsure.IsEmpty():
		s.remind(deadline)
	}
	return ledger.Pending
}

// deferOverdue keeps the deadline of pending paths, however long their next assessment has to wait.
func (q *inquiry) deferOverdue(now route.Time) {
	for _, s := range q.searches {
		if s == nil || now.Sub(s.began) < patience || s.shown[ledger.Pending] == nil {
			continue
		}
		overdue := s.shown[ledger.Pending]
		if waiting := s.shown[ledger.Budget]; waiting != nil {
			overdue = roaring.Or(overdue, waiting)
		}
		s.show(ledger.Pending, nil)
		s.show(ledger.Budget, overdue)
	}
}

func (s *search) excluded() *roaring.Bitmap {
	out := roaring.New()
	for _, d := range s.q.p.origins.barred {
		if pos, ok := s.tree.Pos(d); ok && s.all.Contains(uint32(pos)) {
			out.Add(uint32(pos))
		}
	}
	return out
}

func (s *search) show(state ledger.State, paths *roaring.Bitmap) {
	if paths == nil || paths.IsEmpty() {
		delete(s.shown, state)
		return
	}
	news := paths
	if was := s.shown[state]; was != nil {
		news = roaring.AndNot(paths, was)
	}
	s.shown[state] = paths
	s.move(state, s.dests(news))
}

func (s *search) dests(paths *roaring.Bitmap) []routeset.Dest {
	dests := make([]routeset.Dest, 0, paths.GetCardinality())
	for x := range roaring.Values(paths) {
		dests = append(dests, s.tree.Dest(routeset.Pos(x)))
	}
	return dests
}

func (s *search) move(to ledger.State, dests []routeset.Dest) {
	if len(dests) == 0 {
		return
	}
	s.q.p.work += uint64(len(dests))
	set := bitmapOf(len(dests), s.q.p.table.Dests(), func(add func(uint32)) {
		for _, d := range dests {
			add(uint32(d))
		}
	})
	s.q.update.Moves = append(s.q.update.Moves, shard.Move{VP: s.v.Name, To: to, Paths: set})
}

// bitmapOf collects about n numbers below a limit. They come in no order, and then a large bitmap is
// far quicker to build from words than one by one.
func bitmapOf(n, limit int, fill func(add func(uint32))) *roaring.Bitmap {
	if n < 512 {
		set := roaring.New()
		fill(set.Add)
		return set
	}
	words := make([]uint64, limit/64+1)
	fill(func(x uint32) { words[x/64] |= 1 << (x % 64) })
	return roaring.FromDense(words, true)
}
