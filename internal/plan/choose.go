package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// pick is a path chosen for probing, with what was believed of it.
type pick struct {
	pos           routeset.Pos
	chance, wrong float32
	// If it was graded, its outcome goes to its cell.
	cell   cell
	epoch  int
	graded bool
	// vet asks for a full trace, and poll says that it is probed to notice an undo.
	vet, poll bool
}

// Weights of a search's lanes.
const (
	urgentWeight    = 48
	verifyWeight    = 8
	surveyWeight    = 24
	idleWeight      = 1
	unguessedWeight = 2
	guessedWeight   = 0.1
)

// mostDrawn bounds how many batches a draw yields. It aims at two, since some picks will be twins or wait in vain for their hop.
const mostDrawn = 4

// batch is how many probes the vantage point can send until the next assessment.
func (s *search) batch() int {
	return int(float64(s.v.budget)*(s.interval()+200*time.Millisecond).Seconds()) + 1
}

// gain ranks the probes of a lot. Its power is above one since a large lot with few errors holds many in all,
// but one more sample of it corrects almost none.
func (l *lot) gain(c cell) float64 {
	wrong := float64(l.wrong())
	if c.kin() > stayedEarly {
		wrong /= 7 // it takes a trace, of some twenty probes
	}
	return wrong * math.Sqrt(wrong)
}

// zeal is the chance that a path is probed within a second, over its gain. What matters is the share of an event that
// is wrong, so small ones are searched harder, and all less once they have long brought no surprise.
func (q *inquiry) zeal(now route.Time) float64 {
	calm := max(now.Sub(q.surprised).Seconds()/60, 1)
	return 500 / math.Sqrt(1+float64(q.event.Paths)/2000) / (calm * calm)
}

// notable is the least chance of being wrong for which a path is probed at the watch's expense.
func (q *inquiry) notable() float32 {
	if q.event.Origin != 0 {
		return 1.0 / 32
	}
	return 1.0 / 128
}

func magnitude(x float32) int {
	_, exp := math.Frexp(float64(x) + 1e-9)
	return exp
}

// choose fills the search's lanes with enough picks to last until the next assessment.
func (s *search) choose(now route.Time, idle time.Duration) {
	p, sc := s.q.p, &s.q.p.scratch
	s.reach, s.explore, s.verify, s.routes = nil, nil, nil, nil
	if n := s.batch(); !s.v.offline {
		if p.uses(learnRates) {
			s.allot(now, max(idle, s.interval()), 2*n)
		} else {
			s.allotByRank(2 * n)
		}
		s.draw(n)
		s.planSurvey(now)
		if p.uses(learnRates) || len(s.reach) == 0 {
			s.chooseTraces(n/16 + 1)
		}
	}
	s.owing = len(s.verify)+len(s.routes) > 0
	for _, c := range s.census {
		sc.lots[c.cell] = lot{}
	}
	if _, _, ends := s.q.epoch(now); len(s.stays) > 0 && ends != math.MaxInt64 {
		s.remind(ends)
	}
	if !s.resting.IsEmpty() && now.Sub(s.q.surprised) < 3*memory {
		s.remind(s.restUntil)
	}
	if len(s.reach)+len(s.explore)+len(s.verify)+len(s.routes) > 0 {
		s.remind(now)
	}
	if s.hasPicks() && !s.queued {
		s.queued, s.v.searches = true, append(s.v.searches, s)
	}
}

// allot gives each lot its chance of being drawn, in proportion to its gain, so that about n are drawn at most.
func (s *search) allot(now route.Time, span time.Duration, n int) {
	lots := &s.q.p.scratch.lots
	small := s.q.size() < leadFloor
	drawn := func(scale float64) (sum float64) {
		for _, c := range s.census {
			l := &lots[c.cell]
			if l.draw = float32(min(1, scale*l.gain(c.cell))); small && c.kin() > stayedEarly && c.word() == destMoved {
				l.draw = max(l.draw, 0.5) // one probe may have been badly aimed, and here each path counts
			}
			sum += float64(l.draw) * float64(l.paths)
		}
		return sum
	}
	scale := s.q.zeal(now) * span.Seconds()
	wanted := drawn(scale)
	for sum := wanted; sum > 1.3*float64(n) && scale > 1e-9; sum = drawn(scale) {
		scale *= min(float64(n)/sum, 0.7)
	}
	// Where less than a probe is due, the next assessment can wait until one is.
	if wait := time.Duration(float64(span) / max(wanted, 1e-3)); wait < memory {
		s.remind(now.Add(min(wait, memory/6)))
	}
}

// allotByRank takes the unprobed paths that cross most of a zone first, and then the early stays.
func (s *search) allotByRank(n int) {
	lots := &s.q.p.scratch.lots
	slices.SortFunc(s.census, func(a, b census) int {
		return cmp.Or(cmp.Compare(lots[b.cell].chance, lots[a.cell].chance), cmp.Compare(a.cell, b.cell))
	})
	for _, c := range s.census {
		if l := &lots[c.cell]; n > 0 && (c.kin() < stayedEarly || c.kin() == stayedEarly && s.q.converging(s.assessed)) {
			l.draw, n = min(1, float32(n)/float32(l.paths)), n-int(l.paths)
		}
	}
}

// draw picks up to n paths for what they would teach, and n of the reported ones to verify them.
func (s *search) draw(n int) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	var inferred float32
	for _, c := range s.census {
		if l := sc.lots[c.cell]; l.kept {
			inferred += float32(l.paths)
		}
	}
	// No check proves a black hole, so there a few only keep the inference honest.
	verify := float32(n) / max(inferred, 1)
	if q.dark() {
		verify /= 8
	}
	epoch, _, _ := q.epoch(s.assessed)
	resting := cursor{s.resting.Iterator()}
	for i, x := range sc.positions {
		c := sc.cells[i]
		l, luck := &sc.lots[c], p.rng.Float32()
		if luck >= l.draw && (!l.kept || luck >= verify) || resting.has(x) {
			continue
		}
		pk := pick{pos: routeset.Pos(x), chance: l.chance, wrong: l.wrong(), cell: c, epoch: epoch, graded: true, vet: c.kin() > stayedEarly}
		switch {
		case pk.vet && s.stays[pk.pos].ttl == 0:
		case luck >= l.draw:
			s.verify = append(s.verify, pk)
		case c.kin() != noKin && c.kin() != twinStayedEarly || !p.uses(origins):
			s.reach = append(s.reach, pk)
		case len(s.reach) < mostDrawn*n && !sc.twins.find(sc.keys[i]).picked:
			// One speaks for its twins.
			sc.twins.add(sc.keys[i]).picked = true
			s.reach = append(s.reach, pk)
		}
	}
	for _, picks := range [][]pick{s.reach, s.verify} {
		p.rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	}
	// The best go first, since the next assessment may come before all have had their turn.
	slices.SortStableFunc(s.reach, func(a, b pick) int { return cmp.Compare(magnitude(b.wrong), magnitude(a.wrong)) })
	if !p.uses(learnRates) {
		slices.SortStableFunc(s.reach, func(a, b pick) int { return cmp.Compare(b.chance, a.chance) })
	}
	if i := slices.IndexFunc(s.reach, func(pk pick) bool { return pk.wrong < q.notable() }); i >= 0 && p.uses(learnRates) {
		s.reach, s.explore = s.reach[:i], s.reach[i:]
	}
	if s.reachWeight = idleWeight; len(s.reach) > 0 {
		s.reachWeight += min(urgentWeight, float64(s.reach[min(len(s.reach), n)/2].wrong)*20*urgentWeight)
	}
	if !q.dark() {
		s.verify = append(s.unprovenPicks(n), s.verify...)
	}
}
