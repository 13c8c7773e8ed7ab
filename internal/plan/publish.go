package plan

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// patience is how long unprobed paths are pending before they are deferred for lack of budget.
const patience = ledger.Deadline / 2

// proves reports whether a probe sent at a time can verify a path. While an event forms it may swallow another that began
// later, as a core link's failure does a false alarm on that link. Earlier probes then say nothing of the failure.
func (q *inquiry) proves(at route.Time) bool {
	return q.event.Opened != 0 && at.Sub(q.event.Opened) >= time.Second
}

// unprovenPicks returns up to n moved paths whose verdict is no proof or may not have lasted, once another probe would tell.
func (s *search) unprovenPicks(n int) (picks []pick) {
	q, waiting := s.q, roaring.And(&s.unproven, &s.seen[moved])
	if !waiting.IsEmpty() && !q.proves(s.assessed) {
		s.remind(s.assessed)
		return nil
	}
	switch {
	case s.passing.IsEmpty():
	case s.assessed < q.horizon():
		s.remind(q.horizon())
	case q.settling.spread == 0 && q.event.Paths > leadFloor*q.p.cfg.Shards:
		s.passing.Clear()
	default:
		waiting.Or(&s.passing)
	}
	for _, x := range q.p.some(roaring.AndNot(waiting, &s.resting), n) {
		picks = append(picks, pick{pos: routeset.Pos(x), chance: 0.99})
	}
	return picks
}

// publish sends the ledger the paths whose state has changed.
func (s *search) publish(now route.Time, a assessment) {
	was, changed, inferred := s.reported(), roaring.AndNot(&s.seen[moved], &s.unproven), roaring.And(&s.seen[moved], &s.unproven)
	inferred.Or(a.likely)
	held := s.hold(now, roaring.AndNot(was, roaring.Or(changed, inferred)))
	changed.Or(roaring.And(roaring.Or(held, a.likely), s.shows(ledger.Changed)))
	inferred.Or(held)

	// A mere suspect enters the ledger only when it is reported, but then it stays.
	s.listed.Or(changed)
	s.listed.Or(inferred)
	rest := s.listed.Clone()
	place := func(state ledger.State, paths *roaring.Bitmap) {
		paths = roaring.And(paths, rest)
		rest.AndNot(paths)
		s.show(state, paths)
	}
	place(ledger.Changed, changed)
	place(ledger.InferredChanged, inferred)
	place(ledger.Unchanged, s.provenStays())
	place(ledger.NoAnswer, &s.seen[mute])
	place(ledger.Superseded, roaring.Or(&s.seen[elsewhere], &s.overtaken))
	place(ledger.Excluded, positionsOf(s.tree, s.q.p.origins.barred))
	waiting := s.waiting(now, a)
	for _, state := range []ledger.State{ledger.Pending, ledger.Budget, ledger.Offline} {
		if state != waiting {
			s.show(state, none)
		}
	}
	place(waiting, roaring.AndNot(a.unsure, &s.seen[stayed]))
	s.show(ledger.InferredUnchanged, rest)

	is := s.reported()
	for x := range roaring.Values(roaring.Xor(was, is)) {
		if d := s.tree.Dest(routeset.Pos(x)); is.Contains(x) {
			s.v.claim(d, s.q.slot)
		} else if _, traced := s.before[d]; !traced {
			s.v.release(d, s.q.slot)
		}
	}
	// Strays are taken up when the tree has been rebuilt with them.
	s.move(ledger.Budget, routeset.Bitmap(s.strays))
	s.strays, s.paths, s.missing = nil, int(is.GetCardinality()), a.missing
}

// provenStays returns the paths that a probe has shown not to have moved. Other stays are only grounds for inferring it.
func (s *search) provenStays() *roaring.Bitmap {
	stays := roaring.AndNot(&s.seen[stayed], &s.unproven)
	if !s.q.p.uses(infer) {
		return stays
	}
	if until := s.q.settling.unsettled; until > s.shakyUntil {
		s.shakyUntil = until
		for pos, stay := range s.stays {
			if stay.at <= until {
				s.shaky.Add(uint32(pos))
			}
		}
	}
	stays.AndNot(&s.shaky)
	return stays
}

// hold returns those of the paths that should no longer be reported which stay so for now. The first sign of an undo is
// just such a path, and a closed event's ledger is the record of what it moved. So none goes until the others are seen to be away still.
func (s *search) hold(now route.Time, lost *roaring.Bitmap) *roaring.Bitmap {
	if s.leaving.And(lost); s.q.outlasted(now, s.leavingAt) {
		lost.AndNot(&s.leaving)
		s.leaving.Clear()
	}
	if s.leaving.IsEmpty() {
		s.leaving.Or(lost)
		s.leavingAt = now
	}
	if !lost.IsEmpty() {
		s.dirty = true
		s.q.panel.next = min(s.q.panel.next, now.Add(pollEvery))
	}
	return lost
}

// waiting returns the state of paths that are neither probed nor inferred.
func (s *search) waiting(now route.Time, a assessment) ledger.State {
	switch deadline := s.began.Add(patience); {
	case s.v.offline:
		return ledger.Offline
	case now >= deadline || s.shown[ledger.Budget] != nil || s.q.p.start > s.q.event.Began.Add(patience/2):
		return ledger.Budget
	case !a.unsure.IsEmpty():
		s.q.deadline = min(s.q.deadline, deadline)
	}
	return ledger.Pending
}

// deferOverdue keeps the deadline of pending paths, however long their next assessment has to wait.
func (q *inquiry) deferOverdue(now route.Time) {
	if now < q.deadline {
		return
	}
	q.deadline = never
	for _, s := range q.searches {
		switch {
		case s == nil || s.shown[ledger.Pending] == nil:
		case now.Sub(s.began) < patience:
			q.deadline = min(q.deadline, s.began.Add(patience))
		default:
			s.show(ledger.Budget, roaring.Or(s.shows(ledger.Pending), s.shows(ledger.Budget)))
			s.show(ledger.Pending, none)
		}
	}
}

// closeRecord defers the paths that an event never got round to. Even one that settles may have just gained a lead.
func (q *inquiry) closeRecord(now route.Time) {
	reason := ledger.Undone
	if q.event.Status == event.Settled {
		reason = ledger.Superseded
	}
	for !q.caughtUp() {
		q.followNext(now)
	}
	if !q.p.departures.whole() && q.update.Leads < len(q.event.Leads) {
		// A closed ledger takes no more paths, so those that left a lead under an earlier leader cannot wait their turn.
		for _, u := range q.p.tracedAfter(q.event.Began - 1) {
			_ = q.p.readDepartures(now, u, q.event.Began-1) // a disk that fails stops the server
		}
	}
	for _, s := range q.searches {
		if s != nil {
			s.move(reason, roaring.Or(s.dests(s.unlisted()), routeset.Bitmap(s.strays)))
			q.p.pause()
		}
	}
	q.update.ID, q.update.Round, q.update.Leads, q.published = q.event.ID, q.event.Round, len(q.event.Leads), true
	q.p.decisions.Events = append(q.p.decisions.Events, q.update)
}

// unlisted returns the paths that the ledger must account for, and has not been told of.
func (s *search) unlisted() *roaring.Bitmap {
	paths := s.listed.Clone()
	for state := range ledger.States {
		paths.AndNot(s.shows(state))
	}
	return paths
}

func (s *search) show(state ledger.State, paths *roaring.Bitmap) {
	if paths.IsEmpty() {
		s.shown[state] = nil
		return
	}
	s.move(state, s.dests(roaring.AndNot(paths, s.shows(state))))
	s.shown[state] = paths
}

func (s *search) dests(paths *roaring.Bitmap) *roaring.Bitmap {
	dests := paths.ToArray()
	for i, x := range dests {
		dests[i] = uint32(s.tree.Dest(routeset.Pos(x)))
	}
	s.q.p.work += uint64(len(dests))
	return bitmapOf(dests, s.q.p.table.Dests())
}

func (s *search) move(to ledger.State, dests *roaring.Bitmap) {
	if !dests.IsEmpty() {
		s.q.update.Moves = append(s.q.update.Moves, shard.Move{VP: s.v.Name, To: to, Paths: dests})
	}
}
