package plan

import (
	"cmp"
	"time"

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
	// An event of one origin samples the other origins behind its leads for so long, in case it is part of a wide one.
	foreignFor = 5 * time.Second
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
	// chilled says that they have been set aside as cold.
	chilled bool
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
	p.pause()
	s.grade(now)
	p.pause()
	a := s.sort(now)
	p.pause()
	s.publish(now, a)
	p.pause()
	s.choose(now, idle)
}

// grader finds the cells of a search's paths. They must come in tree order.
type grader struct {
	s       *search
	readers [2]*reader
	// diverted and astray go through the paths that are not on the tree's route.
	diverted, astray cursor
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
	return &grader{s: s, diverted: cursor{s.diverted.Iterator()}, astray: cursor{s.astray.Iterator()}}
}

func (g *grader) score(x uint32) (score, twinKey) {
	s, pos, l := g.s, routeset.Pos(x), onRoute
	var other []route.Addr
	if g.astray.has(x) {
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

// grade puts each path that has not been seen to move in its cell.
func (s *search) grade(now route.Time) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	open := roaring.AndNot(&s.all, roaring.FastOr(&s.seen[moved], &s.cold, &s.overtaken))
	if q.event.Origin != 0 && now.Sub(q.opened) > foreignFor {
		open.And(s.admitted())
	}
	sc.positions, s.census, s.cost = sc.positions[:0], s.census[:0], int(open.GetCardinality())
	if s.cost == 0 {
		return
	}
	s.scoreAll(open, min(mostDrawn*s.batch(), s.cost))
	_, early, _ := q.epoch(now)
	early = max(min(early, q.horizon()), q.settling.unsettled+1)
	stays := cursor{s.seen[stayed].Iterator()}
	for i, x := range sc.positions {
		p.pauseAt(i, 8192)
		pos, word := routeset.Pos(x), noWord
		k := sc.twins.find(sc.keys[i]).kin()
		if stays.has(x) {
			k = s.kinOfStay(pos, k, early)
		}
		if p.uses(learnRates) {
			word = q.word(s.tree.Dest(pos))
		}
		c := sc.cells[i] + cellOf(0, k, word, offSite)
		if sc.lots[c].paths++; sc.lots[c].paths == 1 {
			s.census = append(s.census, census{cell: c})
		}
		sc.cells[i] = c
	}
	p.work += uint64(500 + 20*len(s.census))
}

// admitted returns the paths to the one origin that the event concerns.
func (s *search) admitted() *roaring.Bitmap {
	if dests := s.q.p.origins.dests[s.q.p.origins.byAS[s.q.event.Origin]]; s.own == nil || s.ownDests != len(dests) {
		s.own, s.ownDests = positionsOf(s.tree, dests), len(dests)
	}
	return s.own
}

// scoreAll lists the open paths in the scratch with what their routes say, and fills the table of twins from the samples.
// It leaves room there for spare sets more.
func (s *search) scoreAll(open *roaring.Bitmap, spare int) {
	p, sc, unsettled := s.q.p, &s.q.p.scratch, s.q.settling.unsettled
	sampled := roaring.Or(&s.seen[moved], &s.seen[stayed])
	sc.twins.reset(int(sampled.GetCardinality()) + spare)
	all := values(sc.positions, roaring.Or(open, sampled))
	sc.positions, sc.cells, sc.keys = all[:0], sc.cells[:0], sc.keys[:0]
	g, samples, moves, wanted := s.grader(), cursor{sampled.Iterator()}, cursor{s.seen[moved].Iterator()}, cursor{open.Iterator()}
	for i, x := range all {
		p.pauseAt(i, 1024)
		score, key := g.score(x)
		if samples.has(x) {
			switch {
			case !p.uses(origins):
			case moves.has(x):
				sc.twins.add(key).shown |= twinMoved
			case s.stays[routeset.Pos(x)].at > unsettled:
				sc.twins.add(key).shown |= twinStayed
			default:
				sc.twins.add(key).shown |= twinStayedEarly
			}
			if !wanted.has(x) {
				continue
			}
		}
		c := cellOf(levelOf(score), noKin, noWord, score.site)
		if !p.uses(learnRates) {
			c = cellOf(int(min(score.share, 1)*(levels-1)+0.5), noKin, noWord, offSite)
		}
		sc.positions, sc.cells, sc.keys = append(sc.positions, x), append(sc.cells, c), append(sc.keys, key)
	}
	p.work += 2 * uint64(len(all))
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
	eclipsed := q.eclipsed(s.v)
	for i, c := range s.census {
		l := &sc.lots[c.cell]
		s.census[i].paths, l.odds = l.paths, q.belief.odds(c.cell, epoch)
		if !p.uses(learnRates) {
			l.odds = ranked(c.cell)
		}
		l.reported = p.uses(infer) && l.flaw <= q.belief.bar && max(float32(l.paths), q.belief.cells[c.cell].paths) <= l.room &&
			q.warrants(now, c.cell) && (!eclipsed || c.site() >= atFailure)
		if !l.reported && l.chance > 0.95 && int(l.paths) > s.paths/200 && p.uses(infer) {
			s.surprised = now // a few more samples will do, so the next assessment must come soon
		}
		// What has been reported is taken back only for a reason.
		l.kept = p.uses(infer) && (l.flaw <= min(keepFactor*q.belief.bar, 1-leastChance) || l.chance > 0.9 || l.chance > 0.3 && q.belief.cells[c.cell].stayed == 0)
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
			if !l.chilled {
				l.chilled, s.coldCells = true, append(s.coldCells, sc.cells[i])
			}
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

// warrants reports whether an event has shown enough of a pattern to infer anything of a cell. Most events of one origin
// are background change to a few destinations, which is verified in seconds and has none.
func (q *inquiry) warrants(now route.Time, c cell) bool {
	pattern := q.notes.movedDests >= patterned
	return q.event.Origin == 0 || c.site() >= atFailure && (pattern || q.private()) || now.Sub(q.opened) > patience/2 && (c.word() == destMoved || pattern)
}

// ranked gives the odds of a strategy that learns none. Its levels are shares of a zone.
func ranked(c cell) odds {
	if c.kin() >= stayedEarly {
		return odds{flaw: 1}
	}
	chance := float32(c.level()+1) / (levels + 1)
	return odds{chance: chance, flaw: 1, missing: chance}
}
