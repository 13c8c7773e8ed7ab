package plan

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// verdict is what probing a path showed about an event.
type verdict uint8

const (
	moved verdict = iota
	stayed
	// mute paths gave no usable reply, and elsewhere paths changed for another reason.
	mute
	elsewhere
	verdicts
)

var stateOf = [verdicts]ledger.State{ledger.Changed, ledger.Unchanged, ledger.NoAnswer, ledger.Superseded}

type routes map[routeset.Dest]route.Route

// search is an inquiry's work at one vantage point. Its bitmaps hold positions in the tree,
// where the paths behind a hop are one run.
type search struct {
	q    *inquiry
	v    *vantage
	tree *routeset.Tree

	groups []*group
	all    roaring.Bitmap
	// aside holds paths whose stored route crosses a lead, though another event or change has taken them off it.
	aside roaring.Bitmap
	// near holds the paths that a new link may have drawn to it.
	near    roaring.Bitmap
	entered []route.ASN
	// reclaimed holds those of them whose last change has been looked at.
	reclaimed roaring.Bitmap
	// strays cross a lead but are not in the tree yet.
	strays []routeset.Dest

	seen [verdicts]roaring.Bitmap
	// found holds the moved paths that were run into rather than picked, and hushed those known only by silence.
	found, hushed roaring.Bitmap
	// early holds the paths whose verdict dates from before the event had taken shape.
	early  roaring.Bitmap
	review review
	// mended holds the traced paths whose silent hops have been asked often enough.
	mended roaring.Bitmap
	// byAge holds the moved and stayed paths by when they were probed.
	byAge []*roaring.Bitmap
	// before holds the earlier routes of the paths that were traced after they moved.
	before routes
	// tracedAt holds when that was, for those traced while routing may still have been changing.
	tracedAt map[routeset.Dest]route.Time

	// shown is what the ledger has been told.
	shown map[ledger.State]*roaring.Bitmap
	// calm holds the changed and the inferred paths of the last two spells in which none was returning.
	calm      [2][2]*roaring.Bitmap
	calmAt    route.Time
	holdUntil route.Time
	paths     int
	missing   float64
	// mixed is what grading cost at the last assessment, in paths.
	mixed int

	reach, verify, routes     []pick
	reachWeight, routesWeight float64
	queued                    bool

	began, assessed, again route.Time
	version                uint64
	dirty, widened, closed bool
}

// widen makes candidates of paths. The new ones start as mere suspects.
func (s *search) widen(paths *roaring.Bitmap) {
	if len(s.groups) == 0 {
		s.groups = []*group{{pool: s.q.suspects(), paths: roaring.New()}}
	}
	s.groups[0].paths.Or(roaring.AndNot(paths, &s.all))
	s.all.Or(paths)
	s.dirty, s.widened, s.groups[0].current = true, true, false
}

// reported returns the paths that the ledger shows as moved.
func (s *search) reported() *roaring.Bitmap {
	out := roaring.New()
	for _, state := range []ledger.State{ledger.Changed, ledger.InferredChanged} {
		if b := s.shown[state]; b != nil {
			out.Or(b)
		}
	}
	return out
}

func (s *search) shows(state ledger.State, pos routeset.Pos) bool {
	return s.shown[state] != nil && s.shown[state].Contains(uint32(pos))
}

// expected reports whether the path was already thought to have moved, on the strength of its group.
func (s *search) expected(d routeset.Dest) bool {
	pos, ok := s.tree.Pos(d)
	g := s.groupOf(pos)
	return ok && g != nil && g.pool.rate() > 0.9
}

// likely reports whether most probed paths of the path's group have moved.
func (s *search) likely(d routeset.Dest) bool {
	pos, ok := s.tree.Pos(d)
	g := s.groupOf(pos)
	return ok && g != nil && g.pool.sig != 0 && g.pool.evidence()+g.pool.found > g.pool.stayed+1
}

func (s *search) groupOf(pos routeset.Pos) *group {
	for _, g := range s.groups {
		if g.paths.Contains(uint32(pos)) {
			return g
		}
	}
	return nil
}

// hush has a moved path reported as inferred, since its probes fall short of proof.
func (s *search) hush(d routeset.Dest) {
	if pos, ok := s.tree.Pos(d); ok {
		s.hushed.Add(uint32(pos))
	}
}

func (s *search) has(d routeset.Dest, v verdict) bool {
	pos, ok := s.tree.Pos(d)
	return ok && s.seen[v].Contains(uint32(pos))
}

func (s *search) verdictOf(pos routeset.Pos) (verdict, bool) {
	for v := range verdicts {
		if s.seen[v].Contains(uint32(pos)) {
			return v, true
		}
	}
	return 0, false
}

// record stores what a probe showed. picked is nil for a path that was not probed as a sample.
func (s *search) record(now route.Time, d routeset.Dest, at route.Time, v verdict, picked *pick) {
	pos, ok := s.tree.Pos(d)
	if !ok || s.closed || v == stayed && at < s.q.event.Began {
		return // a stay from before the event, delivered late, says nothing about it
	}
	q, x := s.q, uint32(pos)
	if !s.all.Contains(x) {
		s.widen(roaring.BitmapOf(x))
	}
	g := s.groupOf(pos)
	g.current = false
	if v < mute {
		q.panel.saw(s.v, d, v, at)
	}
	if v == mute {
		s.review.resting.Add(x)
	}
	was, had := s.verdictOf(pos)
	if had && was < mute && v >= mute {
		return
	}
	for age, b := range s.byAge {
		if b != nil && b.CheckedRemove(x) && v < mute {
			q.rechecked(now, age, was, v, picked != nil)
		}
	}
	if v < mute && s.hushed.CheckedRemove(x) {
		s.dirty, q.wake = true, min(q.wake, now)
	}
	if v < mute {
		s.aged(q.ageOf(at)).Add(x)
		s.date(now, x, at)
	}
	if picked != nil {
		q.scored(now, picked, v)
	}
	if had && was == v {
		return
	}
	if had {
		s.seen[was].Remove(x)
	}
	s.seen[v].Add(x)
	if v == moved {
		q.panel.offer(q.p, s.v, d)
		if picked == nil || picked.steered(g.pool) {
			s.found.Add(x)
		}
	}
	if v == moved {
		q.noteOrigin(d)
	} else if v == stayed && at > q.ages.spread {
		g.pool.settled = q.settled(g.pool) + 1
		g.pool.since = q.ages.spread
	}
	if v == moved && q.worthTelling(g.pool) || v == stayed && g.pool.sig != 0 && g.pool.moved >= 8 {
		q.note(d, at, v)
	}
	s.dirty = true
	q.touch(now)
}

func (s *search) aged(age int) *roaring.Bitmap {
	if grow := age + 1 - len(s.byAge); grow > 0 {
		s.byAge = append(s.byAge, make([]*roaring.Bitmap, grow)...)
	}
	if s.byAge[age] == nil {
		s.byAge[age] = roaring.New()
	}
	return s.byAge[age]
}

// forget drops samples that can no longer be trusted.
func (s *search) forget(paths *roaring.Bitmap) {
	if paths.IsEmpty() {
		return
	}
	for _, g := range s.groups {
		g.current = g.current && !g.paths.Intersects(paths)
	}
	for v := range verdicts {
		s.seen[v].AndNot(paths)
	}
	for _, b := range s.byAge {
		if b != nil {
			b.AndNot(paths)
		}
	}
}

// count brings the pools up to date with this vantage point's samples.
func (s *search) count() {
	s.dropUnsettled()
	s.found.And(&s.seen[moved])
	s.hushed.And(&s.seen[moved])
	for _, g := range s.groups {
		if g.current {
			continue
		}
		g.current, s.q.p.work = true, s.q.p.work+400
		found := int(g.paths.AndCardinality(&s.found))
		g.set(counts{int(g.paths.AndCardinality(&s.seen[moved])) - found, int(g.paths.AndCardinality(&s.seen[stayed])), found, int(g.paths.GetCardinality())})
	}
	if len(s.groups) > 1 {
		s.groups = append(s.groups[:1], slices.DeleteFunc(s.groups[1:], func(g *group) bool { return g.paths.IsEmpty() })...)
	}
}

func (g *group) set(c counts) {
	g.pool.moved += c.moved - g.counted.moved
	g.pool.stayed += c.stayed - g.counted.stayed
	g.pool.found += c.found - g.counted.found
	g.pool.paths += c.paths - g.counted.paths
	g.counted = c
}

// interval is the time between assessments. It grows with the search's cost and the event's age, since each
// new sample then changes less, and is longer still when nothing surprises.
func (s *search) interval(now route.Time) time.Duration {
	every := max(200*time.Millisecond, time.Duration(s.mixed)*10*time.Microsecond+time.Duration(len(s.groups))*2*time.Millisecond)
	age := now.Sub(max(s.began, s.q.ages.spread))
	if s.began != 0 && s.all.GetCardinality() > uint64(s.v.budget) {
		every = max(every, min(age/16, 2*time.Second))
	}
	if calm := now.Sub(s.q.surprised); calm > 2*time.Second {
		every = max(every, min(calm/4, 6*every, 3*time.Second))
	}
	return every
}

// due returns when the search should next be assessed.
func (s *search) due(now route.Time) route.Time {
	next := s.assessed.Add(s.interval(now))
	switch unsampled := s.all.GetCardinality() - s.seen[moved].GetCardinality() - s.seen[stayed].GetCardinality() + s.hushed.GetCardinality(); {
	case s.dirty, s.version != s.q.version && (unsampled > 0 || s.q.converging(now)):
		return next
	case s.again != 0:
		return max(next, s.again)
	}
	return math.MaxInt64
}

func (s *search) tracedPaths() []routeset.Dest { return slices.Sorted(maps.Keys(s.before)) }

// close lets go of the search's paths and samples.
func (s *search) close() {
	for pos := range roaring.Values(s.reported()) {
		s.v.release(s.tree.Dest(routeset.Pos(pos)), s.q.slot)
	}
	for d := range s.before {
		s.v.release(d, s.q.slot)
	}
	for _, g := range s.groups {
		g.set(counts{})
	}
	s.closed, s.reach, s.verify, s.routes = true, nil, nil, nil
}
