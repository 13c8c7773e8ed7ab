package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Samples cannot show that a path has stayed: a new peering moves a few that look like all the rest. So a path is called
// unchanged only once its own checks have found it in place at each of the event's sites, after routers had converged
// and before the repair. Until then it waits, with no doubt on its route.

// sweep checks an account's paths that are believed to have stayed.
type sweep struct {
	// due are the paths to check, and begun those that have more hops to be checked at.
	due   roaring.Bitmap
	begun []suspect
	// missed have once given no usable reply, and mute twice, or can give none.
	missed, mute roaring.Bitmap
	// inPlace have passed all their checks. batches says when.
	inPlace roaring.Bitmap
	batches []batch
	// untold is the time of the first result that the ledger has not had, or zero.
	untold route.Time
}

// batch holds paths that were found in place by a time.
type batch struct {
	by    route.Time
	paths *roaring.Bitmap
}

const (
	// The sweep takes its probes from the watch, which finds events and their other sites.
	sweepShare, sweepWeight = 0.05, 0.1
	// sweepBatch is how long results are gathered before the ledger is written.
	sweepBatch = 2 * time.Second
)

// sweeps reports whether the shard can list a path as waiting, and yet serve its route as current.
func (p *Planner) sweeps() bool { return p.state.Follows(roster.SecondVersion) }

// unswept returns the move for paths that nothing suspects, and that wait for a reason.
func (a *account) unswept(paths *roaring.Bitmap, reason ledger.State) shard.Move {
	if !a.e.p.sweeps() {
		return shard.Move{VP: a.v.Name, To: ledger.InferredUnchanged, Paths: paths}
	}
	return shard.Move{VP: a.v.Name, To: reason, Paths: paths, Unsuspected: true}
}

// stayMoves appends the moves for the paths that are believed to have stayed.
func (a *account) stayMoves(moves []shard.Move, paths *roaring.Bitmap) []shard.Move {
	s, l := &a.sweep, a.e.ledger()
	held, unsuspected := l.Account(a.v.VantagePoint), l.Unsuspected(a.v.VantagePoint)
	open := roaring.AndNot(paths, roaring.Or(&s.inPlace, &s.mute))
	s.due = *open.Clone()
	for _, next := range s.begun {
		s.due.Remove(uint32(next.dest))
	}
	reason := ledger.Budget
	if a.v.offline {
		reason = ledger.Offline
	}
	for _, m := range [...]shard.Move{
		{VP: a.v.Name, To: ledger.InferredUnchanged, Paths: roaring.And(paths, &s.inPlace)},
		a.unswept(roaring.And(paths, &s.mute), ledger.NoAnswer),
		a.unswept(open, reason),
	} {
		told := held.Paths(m.To)
		if m.Unsuspected {
			told = roaring.And(told, unsuspected)
		}
		if m.Paths = roaring.AndNot(m.Paths, told); !m.Paths.IsEmpty() {
			moves = append(moves, m)
		}
	}
	return moves
}

// lateStays appends the move that takes back what was found too near the round's end. Those paths may only have come back.
func (a *account) lateStays(moves []shard.Move) []shard.Move {
	var away route.Time
	for _, q := range a.e.inquiries {
		away = max(away, q.seenAway)
	}
	late := roaring.New()
	for _, b := range a.sweep.batches {
		if b.by > min(away, a.e.Closed).Add(-converging) {
			late.Or(b.paths)
		}
	}
	late.And(&a.sweep.inPlace)
	if late.AndNot(&a.reported); late.IsEmpty() || !a.e.p.sweeps() {
		return moves
	}
	return append(moves, a.unswept(late, ledger.Budget))
}

// batchAt returns the batch for paths that are found in place at a time.
func (s *sweep) batchAt(at route.Time) *roaring.Bitmap {
	if n := len(s.batches); n == 0 || s.batches[n-1].by < at {
		s.batches = append(s.batches, batch{at.Add(sweepBatch), roaring.New()})
	}
	return s.batches[len(s.batches)-1].paths
}

// recall takes over the paths that earlier leaders had found in place.
func (s *sweep) recall(held *ledger.Account, start route.Time) {
	s.inPlace.Or(held.Paths(ledger.InferredUnchanged))
	s.batchAt(start).Or(&s.inPlace)
}

// sweepLane gives way to all other work, unless the vantage point has so few paths that it is over in seconds.
func (a *account) sweepLane(now route.Time) lane {
	v, next := a.v, func() (task, bool) { return a.nextSweep(now) }
	if v.roomy() {
		return lane{verifyWeight, v.forSweeps.limit(now, restShare, v.budget, next)}
	}
	return lane{sweepWeight, v.rest(now, v.forSweeps.limit(now, sweepShare, v.budget, next))}
}

// A sweep that takes seconds waits while paths return, or it would be over just when its results cannot count.
func (a *account) sweeping(now route.Time) bool {
	return (!a.sweep.due.IsEmpty() || len(a.sweep.begun) > 0) && now.Sub(a.e.Began) >= converging && a.e.Opened != 0 &&
		!a.v.isPressed(now) && (!a.v.roomy() || !a.e.stirring(now)) && a.e.p.sweeps()
}

func (a *account) nextSweep(now route.Time) (task, bool) {
	s, p, v := &a.sweep, a.e.p, a.v
	for steps, refused := 0, 0; steps < 64 && refused < refusals && (!s.due.IsEmpty() || len(s.begun) > 0); steps++ {
		var next suspect
		if len(s.begun) > 0 && (refused == 0 || s.due.IsEmpty() || len(s.begun) > v.budget) {
			next = pop(&s.begun)
		} else {
			next.dest = p.some(&s.due)
		}
		d, r := next.dest, v.stored(next.dest)
		ttl := a.nextTelling(r, next.ttl)
		switch {
		case ttl == 0 || !v.keptRoute(d):
			s.due.Remove(uint32(d))
			a.unjudged.Add(uint32(d))
			s.touch(now)
		case a.hidesMove(r):
			s.due.Remove(uint32(d))
			s.mute.Add(uint32(d))
			s.touch(now)
		case p.mayProbe(v, d) && p.book(now, pace.Idle/2, p.evenRate(), r.At(ttl)):
			s.due.Remove(uint32(d))
			return checkTask(d, onward(r, ttl), probe.Verify, func(now route.Time, f *shard.Finding) { a.swept(now, r, ttl, f) }), true
		default:
			if refused++; next.ttl > 0 {
				s.begun = append(s.begun, next)
			}
		}
	}
	return task{}, false
}

// keptRoute reports whether a path's stored route is the one that it has had all along, with no event's move upon it.
func (v *vantage) keptRoute(d routeset.Dest) bool {
	return v.claimed(d) == 0 && len(v.detours[d]) == 0 && !v.ChangedLately(d)
}

// hidesMove reports whether a route is silent just where the event moves paths. It may rejoin before its next hop that answers.
func (a *account) hidesMove(r route.Route) bool {
	return slices.ContainsFunc(a.e.inquiries, func(q *inquiry) bool {
		ttl := slices.Index(r.Hops, q.Cell.Hop) + 1
		return ttl > 0 && q.Cell.Past && !r.At(ttl+1).Answers() && (!q.Dark || telling(q.Cell, r) == 0)
	})
}

// nextTelling returns a route's first TTL, after one, at which the event may have moved it, or zero.
func (a *account) nextTelling(r route.Route, after int) (next int) {
	consider := func(ttl int) {
		if ttl > after && (next == 0 || ttl < next) {
			next = ttl
		}
	}
	for _, q := range a.e.inquiries {
		consider(telling(q.Cell, r))
	}
	for _, lead := range a.e.Leads {
		consider(slices.Index(r.Hops, lead.Hop) + 1)
	}
	if a.e.cuts() && after > 0 { // packets may vanish anywhere beyond a site
		consider(len(r.Hops))
	}
	return next
}

func (s *sweep) touch(now route.Time) {
	if s.untold == 0 {
		s.untold = now
	}
}

// swept takes in the result of a check at a TTL of r.
func (a *account) swept(now route.Time, r route.Route, ttl int, f *shard.Finding) {
	s := &a.sweep
	if s.touch(now); f == nil || a.e.over {
		return
	}
	d, reply := uint32(f.Dest), f.Result.Hop
	a.e.p.watched(now, a.v, f)
	switch {
	case s.inPlace.Contains(d) && f.Verdict != shard.Mismatch:
	case int(f.Result.TTL) != ttl || reply != r.At(ttl) || f.Verdict != shard.Confirmed:
		if s.inPlace.Remove(d); !s.missed.CheckedAdd(d) {
			s.mute.Add(d)
		}
	case a.nextTelling(r, ttl) > 0:
		s.begun = append(s.begun, suspect{dest: f.Dest, ttl: ttl})
		a.rouse()
	default:
		s.mute.Remove(d)
		s.inPlace.Add(d)
		s.batchAt(f.Result.At).Add(d)
	}
}
