package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// A path is inferred to have moved from reportAbove, and stays so down to keepAbove.
	reportAbove = 0.95
	keepAbove   = 0.7
	clearBelow  = 0.1
	// patience is how long unprobed paths are pending before they are deferred for lack of budget.
	patience = ledger.Deadline / 2
	// tolerance is the expected error, as a share of the event, that is not worth more probes.
	tolerance = 0.001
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
	// lots are the paths worth probing for what they would teach, and risk is their expected number of errors.
	lots    []lot
	risk    float64
	missing float64
	// floor is the least chance of an error that is worth a probe.
	floor float32
}

// assess works out what is believed now, tells the ledger, and picks the next paths to probe.
func (s *search) assess(now route.Time) {
	q, p := s.q, s.q.p
	s.began = cmp.Or(s.began, now)
	s.assessed, s.version, s.dirty, s.widened, s.again = now, q.version, false, false, 0
	a := assessment{likely: roaring.New(), unlikely: roaring.New(), unsure: roaring.New(), floor: 0.4 / float32(30+max(q.event.Paths/(2*p.cfg.Shards), q.panel.paths/2))}
	p.scratch.reset()

	unprobed := s.all.Clone()
	for v := range verdicts {
		unprobed.AndNot(&s.seen[v])
	}
	// A path that gave no usable reply is inferred like any other.
	open := roaring.Or(unprobed, &s.seen[mute])
	for _, g := range s.groups {
		switch paths := roaring.And(g.paths, open); {
		case paths.IsEmpty():
		case !p.uses(learnRates):
			a.unsure.Or(paths)
			a.lots = append(a.lots, lot{paths: paths, chance: 0.5, share: g.pool.share})
		case g.pool.pure():
			s.assessWhole(&a, g, paths)
		default:
			s.assessEach(&a, g, paths)
		}
	}
	if !p.uses(infer) {
		a.unsure.Or(a.likely)
	}
	s.planRechecks(now, &a)
	s.publish(now, &a)
	s.choose(now, &a, unprobed)
}

// assessWhole treats alike all the paths of a group whose pool has shown only one verdict.
func (s *search) assessWhole(a *assessment, g *group, paths *roaring.Bitmap) {
	chance, n := g.pool.rate(), float64(paths.GetCardinality())
	kept := roaring.New()
	if shown := s.shown[ledger.InferredChanged]; !g.pool.proven() {
		kept = roaring.New()
	} else if chance >= reportAbove {
		kept = paths
	} else if shown != nil && chance >= keepAbove {
		kept = roaring.And(paths, shown)
	}
	a.likely.Or(kept)
	rest := roaring.AndNot(paths, kept)
	a.missing += chance * float64(rest.GetCardinality())
	switch {
	case g.pool.sig == 0:
	case chance < clearBelow:
		a.unlikely.Or(rest)
	default:
		a.unsure.Or(rest)
	}
	if worth := worthOf(float32(chance)); worth >= a.floor {
		a.lots = append(a.lots, lot{paths: paths, chance: float32(chance), worth: float64(worth) * n})
		a.risk += float64(worth) * n
	}
}

// worthOf returns the chance that an unprobed path is reported wrongly.
func worthOf(chance float32) float32 {
	if chance >= reportAbove {
		return 1 - chance
	}
	return chance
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
			worth := 2 * doubt * float64(paths.GetCardinality())
			a.lots = append(a.lots, lot{paths: paths, chance: [mute]float32{1 - float32(doubt), float32(doubt)}[v], worth: worth, share: doubt})
			a.risk += worth
		}
	}
}

func (s *search) remind(at route.Time) {
	if s.again == 0 || at < s.again {
		s.again = at
	}
}

// choose fills the search's lanes with enough picks to last until the next assessment.
func (s *search) choose(now route.Time, a *assessment, unprobed *roaring.Bitmap) {
	q, p := s.q, s.q.p
	s.reach, s.verify, s.routes = nil, nil, nil
	if s.v.offline {
		return
	}
	n := int(float64(s.v.budget)*(s.interval(now)+200*time.Millisecond).Seconds()) + 1
	slack := tolerance * float64(max(q.event.Paths, s.paths)) / float64(len(p.vantages)*p.cfg.Shards)
	s.reachWeight = idleWeight
	switch {
	case !p.uses(learnRates):
		s.reachWeight = urgentWeight
		slices.SortStableFunc(a.lots, func(x, y lot) int { return cmp.Compare(y.share, x.share) })
		for _, l := range a.lots {
			s.reach = l.draw(p, s.reach, n-len(s.reach))
		}
	case a.risk > slack:
		if a.risk > 3*tolerance*float64(s.paths)+slack {
			s.reachWeight = urgentWeight
		}
		s.reach = p.drawByWorth(a, n)
	}
	s.verify = lot{paths: roaring.And(a.likely, unprobed), chance: 0.99}.draw(p, nil, n)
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
