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

// A probe is of modest use if it corrects less than modestGain errors, or less than modestShare of the event.
const (
	modestGain  = 0.25
	modestShare = 2e-6
)

// Weights of a search's lanes.
const (
	urgentWeight    = 12
	verifyWeight    = 8
	idleWeight      = 0.5
	unguessedWeight = 2
	guessedWeight   = 0.1
)

// assessment sorts a search's unprobed paths by what is believed of them.
type assessment struct {
	likely, unlikely, unsure *roaring.Bitmap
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
	for _, g := range s.groups {
		switch paths := roaring.And(g.paths, open); {
		case paths.IsEmpty():
		case !p.uses(learnRates):
			a.unsure.Or(paths)
			a.lots = append(a.lots, lot{paths: paths, chance: 0.5, gain: g.pool.share})
		case g.pool.pure() && (g.pool.ruled() || g.pool.evidence()+g.pool.stayed >= wellSampled || !q.graded()):
			s.assessWhole(&a, g, paths)
		default:
			s.assessEach(&a, g, paths)
		}
	}
	a.likely.Or(&s.review.presumed)
	if !p.uses(infer) {
		a.unsure.Or(a.likely)
	}
	s.planRechecks(now, &a)
	s.publish(now, &a)
	s.choose(now, &a)
}

// wellSampled pools that have shown only one verdict are taken whole even in an event of mixed ones.
const wellSampled = 40

// graded reports whether the event has shown so many mixed pools that a small pure one is likely pure by chance.
func (q *inquiry) graded() bool { return q.belief != nil && q.belief.tried >= 8*wellSampled }

// assessWhole treats alike all the paths of a group whose pool has shown only one verdict.
func (s *search) assessWhole(a *assessment, g *group, paths *roaring.Bitmap) {
	chance, n := g.pool.rate(), float64(paths.GetCardinality())
	kept := roaring.New()
	if shown := s.shown[ledger.InferredChanged]; g.pool.proven() && chance >= reportAbove {
		kept = paths
	} else if shown != nil && (g.pool.stayed == 0 || chance >= keepAbove) {
		kept = roaring.And(paths, shown)
	}
	a.likely.Or(kept)
	rest := roaring.AndNot(paths, kept)
	a.missing += s.q.tempered(g.pool) * chance * float64(rest.GetCardinality())
	switch {
	case g.pool.sig == 0:
	case chance < clearBelow:
		a.unlikely.Or(rest)
	default:
		a.unsure.Or(rest)
	}
	wrong := chance
	if kept == paths {
		wrong = 1 - chance
	}
	tried := float64(g.pool.evidence() + g.pool.stayed)
	mass := max(float64(g.pool.paths), n)
	a.lots = append(a.lots, lot{paths: roaring.AndNot(paths, &s.seen[mute]), chance: float32(chance), stake: (mass + tried) * wrong * (tried + 1), tried: tried, part: n / max(mass-float64(g.pool.moved+g.pool.stayed+g.pool.found), n)})
	if wrong > 0.1 && n <= 8 {
		a.lots[len(a.lots)-1].stake, a.lots[len(a.lots)-1].gain = 0, wrong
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
			a.lots = append(a.lots, lot{paths: paths, chance: [mute]float32{1 - float32(doubt), float32(doubt)}[v], gain: gain})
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
		s.reach, gain = p.drawByGain(a.lots, n)
		s.reach, s.reachWeight = append(a.odd, s.reach...), min(max(gain*urgentWeight, idleWeight), urgentWeight)
		if modest := max(modestGain, float64(s.q.event.Paths)*modestShare); gain < modest/4 {
			// What is left to learn matters less than what the watch may find.
			s.reach = s.reach[:min(len(s.reach), len(a.odd)+max(n/16, int(float64(n)*4*gain/modest))+1)]
		}
		if gain >= 4*modestGain {
			checks = n/16 + 1 // finding paths comes before verifying them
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
