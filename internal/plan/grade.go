package plan

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/routeset"
)

// scratch is working memory that assessments share.
type scratch struct {
	positions, samples, movedBefore []uint32
	sorted                          [3][]uint32
	weights                         []float32
	runs                            []run
	// graded holds the paths of mixed groups that are worth a probe.
	graded []graded
	// own and kin are by origin, and are left zero.
	own   []own
	kin   []unit
	words []hearsay
	// wordsOf and wordsAt say whose hearsay words holds, and how current it is.
	wordsOf *inquiry
	wordsAt uint64
}

// run is neighbouring paths of which the same is known: scratch.positions[from:to].
type run struct {
	from, to             int32
	origin               origin
	chance               float32
	treeCell, originCell uint8
	// block numbers the unsampled subtree that holds it.
	block int32
	// stake is the errors that it is expected to hold.
	stake float32
}

// assessMixed grades the unprobed paths of mixed groups by what is known around them.
func (s *search) assessMixed(a *assessment, groups []*group, open *roaring.Bitmap) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	if len(groups) == 0 {
		return
	}
	if q.belief == nil {
		q.belief = &belief{}
	}
	// An origin's paths may lie in several groups, so its samples count in all of them.
	probed, all := roaring.Or(&s.seen[moved], &s.seen[stayed]), roaring.New()
	for _, g := range groups {
		all.Or(g.paths)
	}
	all.And(probed)
	s.eachOwn(all, func(o *own, x uint32) { o.add(s.seen[moved].Contains(x)) })
	for _, g := range groups {
		p.pause()
		near := s.sampled(roaring.And(probed, g.paths))
		sc.positions = values(sc.positions, roaring.And(g.paths, open))
		s.grade(near, float32(g.pool.rate()))
		cost := len(sc.positions)/8 + 4*len(sc.runs) + 4*len(near.positions)
		s.mixed, p.work = s.mixed+cost, p.work+uint64(cost)
		s.sortRuns(a, g)
		s.nominate(g)
	}
	s.eachOwn(all, func(o *own, _ uint32) { *o = own{} })
}

// eachOwn visits the scratch's count for the origin of each path.
func (s *search) eachOwn(paths *roaring.Bitmap, visit func(*own, uint32)) {
	p, sc := s.q.p, &s.q.p.scratch
	if grow := len(p.origins.as) - len(sc.own); grow > 0 {
		sc.own, sc.kin = append(sc.own, make([]own, grow)...), append(sc.kin, make([]unit, grow)...)
	}
	if !p.uses(origins) {
		return
	}
	for x := range roaring.Values(paths) {
		visit(&sc.own[p.origins.of[s.tree.Dest(routeset.Pos(x))]], x)
	}
}

// grade cuts the scratch's positions into runs, and gives each its chance of having moved.
func (s *search) grade(near samples, rate float32) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	words := q.words()
	var r run
	var byTree float32
	var blockEnd routeset.Pos
	sc.runs = sc.runs[:0]
	for i, x := range sc.positions {
		pos := routeset.Pos(x)
		d := s.tree.Dest(pos)
		o := p.origins.of[d]
		if pos < blockEnd && o == r.origin && words[o]&hasDests == 0 {
			sc.runs[len(sc.runs)-1].to++
			continue
		}
		if pos >= blockEnd {
			around, factor, end := near.around(pos, p.uses(neighbours))
			r.block, r.treeCell, blockEnd = r.block+1, uint8(level(rate)*surroundings+around), end
			byTree = q.belief.tree[r.treeCell].chance(rate, factor)
		}
		word := words[o]
		if word&hasDests != 0 {
			word = q.destWord(d, word&^hasDests)
		}
		kin, factor := kinship(sc.own[o], word)
		r.from, r.to, r.origin, r.originCell = int32(i), int32(i+1), o, uint8(level(byTree)*kinships+kin)
		r.chance = q.belief.origin[r.originCell].chance(byTree, factor)
		sc.runs = append(sc.runs, r)
	}
}

// sortRuns decides which runs are reported, and so what each has at stake.
func (s *search) sortRuns(a *assessment, g *group) {
	q, sc := s.q, &s.q.p.scratch
	const likely, unlikely, unsure = 0, 1, 2
	for i := range sc.sorted {
		sc.sorted[i] = sc.sorted[i][:0]
	}
	patterned := len(q.movedOrigins) == maxMovedOrigins || g.pool.moved >= 200
	shown, temper := s.shown[ledger.InferredChanged], q.tempered(g.pool)
	for i := range sc.runs {
		r := &sc.runs[i]
		paths := sc.positions[r.from:r.to]
		proven := patterned && (q.belief.origin[r.originCell].tried >= cellProof || g.pool.proven() && g.pool.rate() >= reportAbove)
		kind, wrong := unsure, r.chance
		if proven && r.chance >= reportAbove || r.chance >= keepAbove && shown != nil && shown.Contains(paths[0]) {
			kind, wrong = likely, 1-r.chance
		} else if a.missing += temper * float64(r.chance) * float64(len(paths)); r.chance < clearBelow {
			kind = unlikely
		}
		sc.sorted[kind], r.stake = append(sc.sorted[kind], paths...), wrong*float32(len(paths))
	}
	a.likely.Or(roaring.BitmapOf(sc.sorted[likely]...))
	if g.pool.sig != 0 {
		a.unlikely.Or(roaring.BitmapOf(sc.sorted[unlikely]...))
		a.unsure.Or(roaring.BitmapOf(sc.sorted[unsure]...))
	}
}

// samples are one group's probed paths in tree order.
type samples struct {
	tree      *routeset.Tree
	positions []uint32
	// movedBefore[i] counts the moved among the first i.
	movedBefore []uint32
	next        int
}

func (s *search) sampled(probed *roaring.Bitmap) samples {
	sc := &s.q.p.scratch
	sc.samples, sc.movedBefore = values(sc.samples, probed), append(sc.movedBefore[:0], 0)
	var count uint32
	for _, x := range sc.samples {
		if s.seen[moved].Contains(x) {
			count++
		}
		sc.movedBefore = append(sc.movedBefore, count)
	}
	return samples{tree: s.tree, positions: sc.samples, movedBefore: sc.movedBefore}
}

// around classifies the samples under the lowest node above pos that has any, and returns where the
// unsampled subtree that holds pos ends. Calls must come in rising order.
func (sm *samples) around(pos routeset.Pos, look bool) (class int, factor float32, end routeset.Pos) {
	if len(sm.positions) == 0 || !look {
		return 0, 1, math.MaxUint32
	}
	for sm.next < len(sm.positions) && sm.positions[sm.next] < uint32(pos) {
		sm.next++
	}
	end = pos + 1
	for n := sm.tree.Leaf(pos); ; n = sm.tree.Parent(n) {
		lo, hi := sm.tree.Span(n)
		if sm.next > 0 && sm.positions[sm.next-1] >= uint32(lo) || sm.next < len(sm.positions) && sm.positions[sm.next] < uint32(hi) {
			from, _ := slices.BinarySearch(sm.positions[:sm.next], uint32(lo))
			to, _ := slices.BinarySearch(sm.positions[sm.next:], uint32(hi))
			to += sm.next
			movedN := int(sm.movedBefore[to] - sm.movedBefore[from])
			class, factor = surrounding(movedN, to-from-movedN, int(hi-lo))
			return class, factor, end
		}
		end = hi
	}
}

// hasDests marks an origin in words that has hearsay on single destinations.
const hasDests hearsay = 1 << 7

// words returns the hearsay on each origin.
func (q *inquiry) words() []hearsay {
	sc := &q.p.scratch
	if n := len(q.p.origins.as); sc.wordsOf != q || sc.wordsAt != q.version || len(sc.words) != n {
		sc.words, sc.wordsOf, sc.wordsAt = slices.Grow(sc.words[:0], n)[:n], q, q.version
		clear(sc.words)
		for o, r := range q.notes.origins {
			if sc.words[o] = q.word(r); r.dests > 0 {
				sc.words[o] |= hasDests
			}
		}
	}
	return sc.words
}

// destWord returns the hearsay on one destination, or otherwise if there is none.
func (q *inquiry) destWord(d routeset.Dest, otherwise hearsay) hearsay {
	return [hearsays]hearsay{noWord: otherwise, originStayed: destStayed, originMoved: destMoved, originSplit: originSplit}[q.word(q.notes.dests[d])]
}

// values lists a bitmap in buf.
func values(buf []uint32, b *roaring.Bitmap) []uint32 {
	n := int(b.GetCardinality())
	buf = slices.Grow(buf[:0], n)[:n]
	b.ManyIterator().NextMany(buf)
	return buf
}
