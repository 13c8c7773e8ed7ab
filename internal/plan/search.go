package plan

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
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

// against returns the chance of the other outcome, given that of a move.
func (v verdict) against(chance float32) float32 {
	if v == moved {
		return 1 - chance
	}
	return chance
}

// look is a probe of a path: when, and at which TTL, or zero for a trace.
type look struct {
	at  route.Time
	ttl uint8
	// vague says that it showed a move, but not the event's cause.
	vague bool
	// partial says that it showed a stay, but at a hop that moved paths may keep.
	partial bool
}

type routes map[routeset.Dest]route.Route

// search is an inquiry's work at one vantage point. Its bitmaps hold positions in the tree,
// where the paths behind a hop are one run.
type search struct {
	q    *inquiry
	v    *vantage
	tree *routeset.Tree

	// all holds the candidates. The listed ones cross a lead, so the ledger must account for them.
	all, listed roaring.Bitmap
	// own holds the paths to the ownDests destinations of the event's origin, if it has one.
	own      *roaring.Bitmap
	ownDests int
	// strays cross a lead but are not in the tree yet.
	strays []routeset.Dest
	// diverted holds the paths that an earlier event is believed to have taken off their stored route.
	diverted roaring.Bitmap
	// astray holds the paths of which the tree wrongly says that they cross a lead, or that they do not.
	astray roaring.Bitmap
	// divertedBy has those of each such event. When it ends they are overtaken: where they go then is its doing.
	divertedBy map[event.ID]*roaring.Bitmap
	overtaken  roaring.Bitmap
	// cold holds the paths that are too unlikely to grade again before thawAt, or until one of their cells has warmed up.
	cold        roaring.Bitmap
	coldCells   []cell
	coldMissing float64
	thawAt      route.Time
	// departed holds the candidates that have been traced lately, and may have moved before the event took them.
	departed roaring.Bitmap
	roaming  roaming

	seen  [verdicts]roaring.Bitmap
	stays map[routeset.Pos]look
	// unproven holds the verdicts that rest on silence, or date from before the event was shown.
	unproven roaring.Bitmap
	// shaky holds the stays that are partial, or date from before routing had settled as of shakyUntil.
	shaky      roaring.Bitmap
	shakyUntil route.Time
	// passing holds the moves seen while routers may have been converging, until they have been seen again.
	passing roaring.Bitmap
	// resting holds the paths that gave no usable reply, until they are worth another try.
	resting   roaring.Bitmap
	restUntil route.Time
	// muted holds those whose probe drew only silence, so that the next one tries another hop.
	muted    roaring.Bitmap
	branches traits
	recalled []routeset.Pos
	// mended holds the traced paths that have no silent hop worth asking again.
	mended roaring.Bitmap
	// before holds the earlier routes of the paths that were traced after they moved.
	before routes
	// tracedAt holds when that was, for those traced while routing may still have been changing.
	tracedAt map[routeset.Dest]route.Time

	// shown is what the ledger has been told. Of that, leaving has been about to be taken back since leavingAt.
	shown     [ledger.States]*roaring.Bitmap
	union     struct{ changed, inferred, both *roaring.Bitmap }
	leaving   roaring.Bitmap
	leavingAt route.Time
	paths     int
	missing   float64
	census    []census
	// cost is how many paths were last graded.
	cost int

	// The picks of each lane. Those to explore are unlikely to bring news.
	reach, explore, verify, routes []pick
	survey                         survey
	reachWeight, routesWeight      float64
	queued                         bool
	// owing says that it reports paths which are still to be verified or traced.
	owing bool

	began, assessed, surprised, again route.Time
	version                           uint64
	dirty, widened, closed            bool
}

// none is the empty set. It is never modified.
var none = roaring.New()

// shows returns the paths that the ledger has in a state. The result is read-only.
func (s *search) shows(state ledger.State) *roaring.Bitmap {
	if s.shown[state] == nil {
		return none
	}
	return s.shown[state]
}

// reported returns the paths that the ledger shows as moved. The result is read-only, and never changes.
func (s *search) reported() *roaring.Bitmap {
	changed, inferred := s.shows(ledger.Changed), s.shows(ledger.InferredChanged)
	if u := &s.union; u.changed != changed || u.inferred != inferred {
		u.changed, u.inferred, u.both = changed, inferred, roaring.Or(changed, inferred)
	}
	return s.union.both
}

func (s *search) reports(pos routeset.Pos) bool {
	return s.shows(ledger.Changed).Contains(uint32(pos)) || s.shows(ledger.InferredChanged).Contains(uint32(pos))
}

func (s *search) origin(pos routeset.Pos) origin { return s.q.p.origins.of[s.tree.Dest(pos)] }

// likelihood returns the first stage's chance that a candidate has moved, and zero for any other path.
func (s *search) likelihood(d routeset.Dest) float32 {
	pos, ok := s.tree.Pos(d)
	if !ok || !s.all.Contains(uint32(pos)) {
		return 0
	}
	if s.reports(pos) {
		return 1
	}
	x, _ := s.score(pos, false)
	return x.chance()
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

// hush has a path's verdict shown as inferred, since its probes fall short of proof.
func (s *search) hush(d routeset.Dest) {
	if pos, ok := s.tree.Pos(d); ok {
		s.unproven.Add(uint32(pos))
		s.resting.Add(uint32(pos))
	}
}

// record stores what a probe showed.
func (s *search) record(now route.Time, d routeset.Dest, v verdict, l look) {
	pos, ok := s.tree.Pos(d)
	if !ok || s.closed || s.overtaken.Contains(uint32(pos)) && !s.reports(pos) || v == stayed && l.at < s.q.event.Began {
		return // a stay from before the event, delivered late, says nothing about it
	}
	q, x := s.q, uint32(pos)
	if _, restoring := s.v.restoring[d]; restoring && v == moved && !s.seen[moved].Contains(x) && s.movedEarlier(d) {
		v = elsewhere
	}
	s.all.Add(x)
	was, had := s.verdictOf(pos)
	if !had || was != moved || v != moved || l.ttl == 0 || s.unproven.Contains(x) {
		s.dirty, q.wake = true, min(q.wake, now)
	}
	if v >= mute {
		s.resting.Add(x)
	} else {
		q.panel.saw(s.v, d, v, l.at)
		s.unproven.Remove(x)
	}
	if had && was < mute && v >= mute {
		return
	}
	if had {
		s.seen[was].Remove(x)
	}
	if s.seen[v].Add(x); v >= mute {
		return
	}
	if !q.proves(l.at) {
		s.unproven.Add(x)
	}
	if s.passing.Remove(x); v == moved && l.at < q.horizon() {
		s.passing.Add(x)
	}
	earlier := s.stays[pos]
	if delete(s.stays, pos); v == stayed {
		s.stays[pos] = l
	}
	if s.shaky.Remove(x); v == stayed && (l.partial || l.at <= s.shakyUntil) {
		s.shaky.Add(x)
	}
	switch {
	case had && was == stayed:
		q.lookedAgain(now, earlier.at, v == moved && s.contradicts(d, earlier, l))
	case had && was == moved && v == stayed:
		q.panel.stirred = now
	}
	if had && was == v && (v == moved || earlier.at > q.settling.unsettled) {
		return
	}
	if v == moved {
		q.panel.offer(s.v, d)
	}
	s.learn(now, pos, v, l.at)
}

// contradicts reports whether a path has been heard to leave the very hop at which it had been seen to stay.
// If not, that probe may just have been badly aimed.
func (s *search) contradicts(d routeset.Dest, stay, move look) bool {
	before, traced := s.before[d]
	stored, _ := s.v.Routes.Route(d, nil)
	switch ttl := int(stay.ttl); {
	case move.vague || slices.ContainsFunc(stored.Hops, s.q.p.state.Varies):
		return false
	case traced:
		return ttl == 0 || stored.Expect(ttl).Answers() && before.Expect(ttl) != stored.Expect(ttl)
	}
	return (stay.ttl == 0 || stay.ttl == move.ttl) && s.v.doubts(d)
}

// learn draws the conclusions from a new verdict.
func (s *search) learn(now route.Time, pos routeset.Pos, v verdict, at route.Time) {
	q := s.q
	if !q.p.uses(learnRates) {
		return
	}
	x, _ := s.score(pos, false)
	s.countAtLeads(pos, v)
	if s.teach(pos, v, at, x.chance()) {
		q.touch(now)
	}
	if v.against(x.chance()) > 0.1 {
		s.surprised = now
	}
	if v == moved && x.chance() < 0.9 {
		s.roaming.finds, q.surprised = append(s.roaming.finds, pos), now
	}
	q.note(s, s.tree.Dest(pos), at, v, x.chance())
}

// disown takes back the verdict on a path whose trace shows a change that is not the event's.
func (s *search) disown(now route.Time, ch *change) {
	if pos, ok := s.tree.Pos(ch.key.Dest); ok {
		s.forget(pos)
		s.record(now, ch.key.Dest, elsewhere, look{at: ch.key.At})
	}
}

// forget drops a verdict that can no longer be trusted.
func (s *search) forget(pos routeset.Pos) {
	for v := range verdicts {
		s.seen[v].Remove(uint32(pos))
	}
	delete(s.stays, pos)
	s.unproven.Remove(uint32(pos))
	s.passing.Remove(uint32(pos))
}

// A search is barren if it grades so many paths for each that has moved.
const barren = 100

// interval is the time from one assessment to the next. It grows with the search's cost and age, and with the time
// since anything surprised it, since each new sample then changes less.
func (s *search) interval() time.Duration {
	age := s.assessed.Sub(s.began)
	calm := min(age, max(s.assessed.Sub(s.surprised), 0))
	perPath := 3*time.Microsecond + min(age, 20*time.Second)/3e5 + calm/1e5
	most := 4*time.Second + min(calm/2, 16*time.Second)
	if s.cost > barren*s.paths && calm > roamAfter && s.leaving.IsEmpty() {
		perPath, most = 4*perPath, 2*most
	}
	return max(200*time.Millisecond, min(age/20+calm/4, 3*time.Second), min(time.Duration(s.cost)*perPath, most))
}

// due returns when the search should next be assessed.
func (s *search) due() route.Time {
	next := s.assessed.Add(s.interval())
	if !s.dirty && !s.owing {
		// Hundreds of small events stay open for half an hour, and most have nothing more to show.
		next = max(next, s.assessed.Add(s.assessed.Sub(s.q.surprised)/4))
	}
	switch {
	case s.dirty, s.version != s.q.version && (len(s.census) > 0 || s.roaming.active || !s.cold.IsEmpty()):
		return next
	case s.again != 0:
		return max(next, s.again)
	}
	return math.MaxInt64
}

func (s *search) remind(at route.Time) {
	if s.again == 0 || at < s.again {
		s.again = at
	}
}

func (s *search) tracedPaths() []routeset.Dest { return slices.Sorted(maps.Keys(s.before)) }

// close lets go of the search's paths.
func (s *search) close() {
	for pos := range roaring.Values(s.reported()) {
		s.v.release(s.tree.Dest(routeset.Pos(pos)), s.q.slot)
	}
	for d := range s.before {
		s.v.release(d, s.q.slot)
	}
	s.closed, s.reach, s.explore, s.verify, s.routes, s.survey.picks = true, nil, nil, nil, nil, nil
}

// hasPicks reports whether any of its lanes has work.
func (s *search) hasPicks() bool {
	return len(s.reach)+len(s.explore)+len(s.verify)+len(s.routes)+len(s.survey.picks) > 0
}
