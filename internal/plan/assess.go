package plan

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

const (
	// clearBelow is the chance under which a path is inferred not to have moved.
	clearBelow = 0.1
	// Within one origin, nothing is inferred of a destination from others until so many have moved.
	patterned = 32
	// Paths are set aside as cold if they are less likely than coldBelow, and many.
	coldBelow, manyCold = 0.004, 500
)

// scratch is working memory that assessments share.
type scratch struct {
	// positions lists the paths being graded, with the cell and the twins of each.
	positions []uint32
	cells     []cell
	keys      []twinKey
	twins     twins
	// lots is by cell.
	lots    [cells]lot
	weights []float32
}

// lot is a search's paths in one cell.
type lot struct {
	odds
	paths int32
	// reported says that they are inferred to have moved, and kept that those already reported stay so.
	reported, kept bool
	// draw is the chance of each to be picked.
	draw float32
}

// wrong is the chance that what is said of one of its paths is untrue.
func (l *lot) wrong() float32 {
	if l.reported {
		return 1 - l.chance
	}
	return l.chance
}

// assessment sorts a search's paths that have not been seen to move by what is believed of them.
type assessment struct {
	likely, unsure *roaring.Bitmap
	missing        float64
}

// assess works out what is believed now, tells the ledger, and picks the next paths to probe.
func (s *search) assess(now route.Time) {
	q, p := s.q, s.q.p
	s.began = cmp.Or(s.began, now)
	s.prepare(now)
	idle := now.Sub(max(s.assessed, s.began))
	s.assessed, s.version, s.dirty, s.widened, s.again = now, q.version, false, false, 0
	s.grade(now)
	p.pause()
	a := s.sort(now)
	s.publish(now, a)
	p.pause()
	s.choose(now, idle)
}

// grader finds the cells of a search's paths. They must come in tree order.
type grader struct {
	s       *search
	readers [2]*reader
	// diverted and hidden go through the paths that are not on the tree's route.
	diverted, hidden cursor
	buf              [route.MaxHops]route.Addr
}

// cursor answers questions about a bitmap's members in rising order.
type cursor struct{ roaring.IntPeekable }

func (c cursor) has(x uint32) bool {
	if c.HasNext() && c.PeekNext() < x {
		c.AdvanceIfNeeded(x)
	}
	return c.HasNext() && c.PeekNext() == x
}

func (s *search) grader() *grader {
	return &grader{s: s, diverted: cursor{s.diverted.Iterator()}, hidden: cursor{s.v.Routes.Hidden().Iterator()}}
}

func (g *grader) score(x uint32) (score, twinKey) {
	s, pos, l := g.s, routeset.Pos(x), onRoute
	var other []route.Addr
	if g.hidden.has(x) {
		other, l = s.offTree(pos, g.buf[:0]), s.layerOf(pos)
		s.q.p.work += 16
	} else if g.diverted.has(x) {
		l = diverted
	}
	r := &g.readers[l/diverted]
	if *r == nil {
		*r = s.reader(l, false)
	}
	sc := (*r).path(pos, other)
	if s.q.event.Origin != 0 {
		return sc, twinKey(mix(x)) // such an event is all about telling one origin's destinations apart
	}
	return sc, twinKey(mix(mix(uint32(s.origin(pos))) + sc.leads + uint32(l/diverted)))
}

// noteTwins fills the scratch's table from the search's samples.
func (s *search) noteTwins(spare int) {
	sc, unsettled := &s.q.p.scratch, s.q.settling.unsettled
	sc.positions = values(sc.positions, roaring.Or(&s.seen[moved], &s.seen[stayed]))
	if sc.twins.reset(len(sc.positions) + spare); !s.q.p.uses(origins) {
		return
	}
	g, moves := s.grader(), cursor{s.seen[moved].Iterator()}
	for _, x := range sc.positions {
		if _, key := g.score(x); moves.has(x) {
			sc.twins.add(key).shown |= twinMoved
		} else if s.stays[routeset.Pos(x)].at > unsettled {
			sc.twins.add(key).shown |= twinStayed
		} else {
			sc.twins.add(key).shown |= twinStayedEarly
		}
	}
	s.q.p.work += 4 * uint64(len(sc.positions))
}

// grade puts each path that has not been seen to move in its cell.
func (s *search) grade(now route.Time) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	open := roaring.AndNot(&s.all, roaring.FastOr(&s.seen[moved], &s.cold, &s.overtaken))
	sc.positions, s.census, s.cost = sc.positions[:0], s.census[:0], int(open.GetCardinality())
	if s.cost == 0 {
		return
	}
	s.noteTwins(min(mostDrawn*s.batch(now), s.cost))
	sc.positions = values(sc.positions, open)
	n := len(sc.positions)
	sc.cells, sc.keys = slices.Grow(sc.cells[:0], n)[:n], slices.Grow(sc.keys[:0], n)[:n]
	_, early, _ := q.epoch(now)
	early = max(min(early, q.horizon()), q.settling.unsettled+1)
	g, stays := s.grader(), cursor{s.seen[stayed].Iterator()}
	for i, x := range sc.positions {
		pos := routeset.Pos(x)
		score, key := g.score(x)
		k := sc.twins.find(key).kin()
		if stays.has(x) {
			k = s.kinOfStay(pos, k, early)
		}
		c := cellOf(levelOf(score), k, q.word(s.tree.Dest(pos)), score.leads != 0)
		if !p.uses(learnRates) {
			c = cellOf(int(min(score.share, 1)*(levels-1)+0.5), k, noWord, false)
		}
		if sc.lots[c].paths++; sc.lots[c].paths == 1 {
			s.census = append(s.census, census{cell: c})
		}
		sc.cells[i], sc.keys[i] = c, key
	}
	p.work += uint64(500 + 2*n + 20*len(s.census))
}

func (s *search) kinOfStay(pos routeset.Pos, twin kin, early route.Time) kin {
	switch look := s.stays[pos]; {
	case look.at < early && s.q.p.uses(recheck):
		return stayedEarly
	case twin&twinMoved != 0:
		return stayedAlone
	}
	return stayedLate
}

// sort decides which of the graded paths are reported.
func (s *search) sort(now route.Time) assessment {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	epoch, _, _ := q.epoch(now)
	var a assessment
	for i, c := range s.census {
		l := &sc.lots[c.cell]
		s.census[i].paths, l.odds = l.paths, q.belief.odds(c.cell, epoch)
		if !p.uses(learnRates) {
			l.odds = ranked(c.cell)
		}
		l.reported = p.uses(infer) && l.flaw <= q.belief.bar && max(float32(l.paths), q.belief.cells[c.cell].paths) <= l.room &&
			(q.event.Origin == 0 || c.word() == destMoved || q.notes.movedDests >= patterned)
		l.kept = p.uses(infer) && l.flaw <= min(keepFactor*q.belief.bar, 1-leastChance)
	}
	var likely, unsure, cold []uint32
	shown := cursor{s.shows(ledger.InferredChanged).Iterator()}
	for i, x := range sc.positions {
		switch l := &sc.lots[sc.cells[i]]; {
		case (l.reported || l.kept && shown.has(x)) && q.admits(s.tree.Dest(routeset.Pos(x))):
			likely = append(likely, x)
		case l.chance >= clearBelow || !p.uses(infer):
			unsure, a.missing = append(unsure, x), a.missing+float64(l.missing)
		case l.chance < coldBelow && l.paths > manyCold:
			cold, s.coldMissing = append(cold, x), s.coldMissing+float64(l.missing)
		default:
			a.missing += float64(l.missing)
		}
	}
	a.likely, a.unsure = bitmapOf(likely, s.tree.Paths()), bitmapOf(unsure, s.tree.Paths())
	a.likely.Or(roaring.And(&s.overtaken, s.shows(ledger.InferredChanged)))
	s.cold.Or(bitmapOf(cold, s.tree.Paths()))
	a.missing += s.coldMissing
	return a
}

// ranked gives the odds of a strategy that learns none. Its levels are shares of a zone.
func ranked(c cell) odds {
	if c.kin() >= stayedEarly {
		return odds{flaw: 1}
	}
	chance := float32(c.level()+1) / (levels + 1)
	return odds{chance: chance, flaw: 1, missing: chance}
}
