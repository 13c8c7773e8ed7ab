package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// A path is inferred to have moved from reportAbove, and stays so down to keepAbove.
	reportAbove = 0.96
	keepAbove   = 0.85
	clearBelow  = 0.1
	// patience is how long unprobed paths are pending before they are deferred for lack of budget.
	patience = ledger.Deadline / 2
)

// worth returns the gain below which a probe is of more use to the watch. What matters is the share of an event
// that is missed, so small ones are searched further, but only as far as what has moved here gives reason to.
func (s *search) worth() float64 {
	least := 1.0 / 256
	if int(s.seen[stayed].GetCardinality()) > 24+s.paths*min(8+s.paths/2, 100) {
		least = 1.0 / 4
	}
	return max(least, float64(s.q.event.Paths)*5e-7)
}

// urgentFor is how long a search may have a vantage point almost to itself.
const urgentFor = 3 * time.Minute

// Weights of a search's lanes.
const (
	pressedWeight   = 64
	urgentWeight    = 12
	verifyWeight    = 8
	idleWeight      = 0.5
	unguessedWeight = 2
	guessedWeight   = 0.1
)

// assessment sorts a search's unprobed paths by what is believed of them.
type assessment struct {
	likely, unlikely, unsure *roaring.Bitmap
	// usable holds the paths that a check may yet tell something about.
	usable *roaring.Bitmap
	// lots are the paths worth probing for what they would teach, and odd those whose stay is hard to believe.
	lots    []lot
	odd     []pick
	missing float64
}

// assess works out what is believed now, tells the ledger, and picks the next paths to probe.
func (s *search) assess(now route.Time) {
	q, p := s.q, s.q.p
	s.began = cmp.Or(s.began, now)
	s.assessed, s.version, s.dirty, s.widened, s.again = now, q.version, false, false, 0
	a := assessment{likely: roaring.New(), unlikely: roaring.New(), unsure: roaring.New()}
	p.scratch.graded, s.mixed = p.scratch.graded[:0], 0
	p.work += uint64(1000 + 200*len(s.groups))

	if p.uses(learnRates) {
		s.reviewSome(now, &a)
	}
	// A path that gave no usable reply is inferred like any other.
	open := roaring.AndNot(&s.all, roaring.FastOr(&s.seen[moved], &s.seen[stayed], &s.seen[elsewhere]))
	a.usable = roaring.AndNot(open, &s.review.resting)
	var mixed []*group
	for _, g := range s.groups {
		switch pl := g.pool; {
		case g.open() <= 0:
		case !p.uses(learnRates):
			a.unsure.Or(g.paths)
			a.lots = append(a.lots, lot{paths: g.paths, among: open, size: g.open(), chance: 0.5, gain: pl.share})
		case pl.pure() && (pl.ruled() || pl.evidence()+pl.stayed >= wellSampled && !s.rumoured(g) || !q.graded()):
			s.assessWhole(&a, g)
		default:
			mixed = append(mixed, g)
		}
	}
	for _, b := range []*roaring.Bitmap{a.likely, a.unlikely, a.unsure} {
		b.And(open)
	}
	p.pause()
	s.assessMixed(&a, mixed, open)
	a.likely.Or(roaring.And(&s.review.presumed, open))
	if !p.uses(infer) {
		a.unsure.Or(a.likely)
	}
	s.planRechecks(now, &a)
	p.pause()
	s.publish(now, &a)
	p.pause()
	s.choose(now, &a)
}

// wellSampled pools that have shown only one verdict are taken whole even in an event of mixed ones.
const wellSampled = 40

// graded reports whether the event has shown so many mixed pools that a small pure one is likely pure by chance.
func (q *inquiry) graded() bool { return q.belief != nil && q.belief.tried >= 8*wellSampled }

// rumoured reports whether a group in which nothing has moved holds origins that may well have.
func (s *search) rumoured(g *group) bool {
	return g.pool.moved+g.pool.found == 0 && g.paths.Intersects(&s.near)
}

// open counts the group's paths that have no verdict either way.
func (g *group) open() float64 {
	return float64(g.counted.paths - g.counted.moved - g.counted.stayed - g.counted.found)
}

// assessWhole treats alike all the paths of a group whose pool has shown only one verdict.
func (s *search) assessWhole(a *assessment, g *group) {
	pl := g.pool
	chance, n := pl.rate(), g.open()
	wrong, tried := chance, float64(pl.evidence()+pl.stayed)
	if pl.proven() && chance >= reportAbove {
		a.likely.Or(g.paths)
		wrong = 1 - chance
	} else {
		s.leaveOut(a, g, chance)
	}
	if settled := s.q.settled(pl); pl.evidence() == 0 && settled < pl.stayed {
		// Its routers may have switched after it was sampled.
		tried = float64(settled)
		wrong = max(wrong, lateChance/(tried+1))
	}
	mass := max(float64(pl.paths), n)
	l := lot{paths: g.paths, among: a.usable, size: n, chance: float32(chance), gain: wrong}
	if wrong <= 0.1 || n > 8 {
		l.gain, l.stake, l.tried = 0, (mass+tried)*wrong*(tried+1), tried
		l.part = n / max(mass-float64(pl.moved+pl.stayed+pl.found), n)
	}
	a.lots = append(a.lots, l)
}

// lateChance is the chance that a pool which stayed at first moves while routing converges.
const lateChance = 0.03

// leaveOut accounts for a group that is not reported, except for what was reported before and is not disproved.
func (s *search) leaveOut(a *assessment, g *group, chance float64) {
	rest, n := g.paths, g.open()
	if shown := s.shown[ledger.InferredChanged]; shown != nil && (g.pool.stayed == 0 || chance >= keepAbove) && g.paths.Intersects(shown) {
		kept := roaring.And(g.paths, shown)
		a.likely.Or(kept)
		rest, n = roaring.AndNot(g.paths, kept), max(n-float64(kept.GetCardinality()), 0)
	}
	a.missing += s.q.tempered(g.pool) * chance * n
	switch {
	case g.pool.sig == 0:
	case chance < clearBelow:
		a.unlikely.Or(rest)
	default:
		a.unsure.Or(rest)
	}
}

// planRechecks adds the samples that may have been taken before routing settled.
func (s *search) planRechecks(now route.Time, a *assessment) {
	if !s.q.p.uses(recheck) {
		return
	}
	for age, b := range s.byAge {
		for v := range mute {
			doubt := s.q.doubt(age, v)
			if b == nil || doubt < 0.004 || !b.Intersects(&s.seen[v]) {
				continue
			}
			if ripe := s.q.ripe(age); ripe > now {
				s.remind(ripe)
				continue
			}
			paths := roaring.And(b, &s.seen[v])
			// A sample speaks for other paths too, so it is worth more than its own chance of being wrong.
			gain := doubt * math.Sqrt(float64(s.all.GetCardinality())/float64(1+s.seen[moved].GetCardinality()+s.seen[stayed].GetCardinality()))
			a.lots = append(a.lots, lot{paths: paths, size: float64(paths.GetCardinality()), chance: [mute]float32{1 - float32(doubt), float32(doubt)}[v], gain: gain})
		}
	}
}

func (s *search) remind(at route.Time) {
	if s.again == 0 || at < s.again {
		s.again = at
	}
}

// choose fills the search's lanes with enough picks to last until the next assessment.
func (s *search) choose(now route.Time, a *assessment) {
	p := s.q.p
	s.reach, s.verify, s.routes = nil, nil, nil
	if s.v.offline {
		return
	}
	n := int(float64(s.v.budget)*(s.interval(now)+200*time.Millisecond).Seconds()) + 1
	s.reachWeight = urgentWeight
	checks := n
	if p.uses(learnRates) {
		var gain float64
		s.reach, gain = p.drawByGain(a.lots, n, s.worth())
		s.reach, s.reachWeight = append(a.odd, s.reach...), min(max(gain*urgentWeight, idleWeight), urgentWeight)
		if len(s.reach) >= n && !s.q.event.OneOrigin() && a.missing > float64(s.q.event.Paths)/1000 && now.Sub(s.began) < urgentFor {
			// Finding paths comes before all else that this vantage point could do.
			checks, s.reachWeight = n/32+1, pressedWeight
		}
		if gain > 0 {
			s.remind(now)
		}
	} else {
		slices.SortStableFunc(a.lots, func(x, y lot) int { return cmp.Compare(y.gain, x.gain) })
		for _, l := range a.lots {
			s.reach = l.draw(p, s.reach, n-len(s.reach))
		}
	}
	if !s.q.dark() {
		// A check proves no black hole, so those paths are left to the traces.
		s.verify = lot{paths: roaring.Or(a.likely, &s.hushed), chance: 0.99}.draw(p, nil, checks)
	}
	if p.uses(learnRates) || len(s.reach) == 0 {
		s.chooseTraces(n/8 + 1)
	}
	if len(s.reach)+len(s.verify)+len(s.routes) > 0 {
		s.remind(now)
		if !s.queued {
			s.queued, s.v.searches = true, append(s.v.searches, s)
		}
	}
}
