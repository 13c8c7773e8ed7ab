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
	// graded holds the paths of mixed groups that are worth a probe.
	graded []graded
	own    []uint8
	words  []hearsay
	// wordsOf and wordsAt say whose hearsay words holds, and how current it is.
	wordsOf *inquiry
	wordsAt uint64
}

// assessEach grades the unprobed paths of a mixed group one by one.
func (s *search) assessEach(a *assessment, g *group, paths *roaring.Bitmap) {
	q, p, sc := s.q, s.q.p, &s.q.p.scratch
	if q.belief == nil {
		q.belief = &belief{}
	}
	near := s.sampled(g)
	words := q.words()
	originOf := p.origins.of
	shown := s.shown[ledger.InferredChanged]
	temper := q.tempered(g.pool)
	rate, proven := float32(g.pool.rate()), g.pool.proven()
	const likely, unlikely, unsure = 0, 1, 2
	for i := range sc.sorted {
		sc.sorted[i] = sc.sorted[i][:0]
	}

	var byTree, block float32
	var treeCell, treeLevel int
	var blockEnd routeset.Pos
	sc.positions = values(sc.positions, paths)
	s.mixed += len(sc.positions) + 8*len(near.positions)
	p.work += uint64(len(sc.positions) + 8*len(near.positions))
	for _, x := range sc.positions {
		pos := routeset.Pos(x)
		if pos >= blockEnd {
			var around int
			var factor float32
			around, factor, blockEnd = near.around(pos, p.uses(neighbours))
			treeCell = level(rate)*surroundings + around
			byTree = q.belief.tree[treeCell].chance(rate, factor)
			treeLevel, block = level(byTree), float32(min(int(blockEnd-pos), len(sc.positions)/8+1, 1024))
		}
		d := s.tree.Dest(pos)
		own, word := sc.own[originOf[d]], words[originOf[d]]
		if word&hasDests != 0 {
			word = q.destWord(d, word&^hasDests)
		}
		originCell := treeLevel*kinships + int(own)*int(hearsays) + int(word)
		chance := q.belief.origin[originCell].chance(byTree, ownFactor[own]*hearsayFactor[word])

		kind, wrong := unsure, chance
		if proven && chance >= reportAbove || chance >= keepAbove && shown != nil && shown.Contains(x) {
			kind, wrong = likely, 1-chance
		} else if a.missing += temper * float64(chance); chance < clearBelow {
			kind = unlikely
		}
		sc.sorted[kind] = append(sc.sorted[kind], x)
		kin := float32(1)
		if own == 0 {
			kin = float32(min(len(p.origins.dests[originOf[d]]), 1024))
		}
		// A probe settles the path's unit, and sharpens a cell that many paths rest on.
		unit := float32(math.Sqrt(float64(block * kin)))
		teaches := 1 + min(float32(len(sc.positions))/(q.belief.origin[originCell].tried+cellPrior), 4)
		if rank := rankOf(wrong * unit * teaches); rank > 0 {
			sc.graded = append(sc.graded, graded{pick{pos, chance, uint8(treeCell), uint8(originCell), true, false}, rank, 1 / unit})
		}
	}
	for _, x := range near.positions {
		sc.own[originOf[s.tree.Dest(routeset.Pos(x))]] = 0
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

// sampled lists a group's samples, and marks their origins in the scratch.
func (s *search) sampled(g *group) samples {
	p, sc := s.q.p, &s.q.p.scratch
	probed := roaring.Or(&s.seen[moved], &s.seen[stayed])
	probed.And(g.paths)
	sc.samples, sc.movedBefore = values(sc.samples, probed), append(sc.movedBefore[:0], 0)
	if grow := len(p.origins.as) - len(sc.own); grow > 0 {
		sc.own = append(sc.own, make([]uint8, grow)...)
	}
	var count uint32
	for _, x := range sc.samples {
		mark := uint8(ownStayed)
		if s.seen[moved].Contains(x) {
			count, mark = count+1, ownMoved
		}
		sc.movedBefore = append(sc.movedBefore, count)
		if p.uses(origins) {
			sc.own[p.origins.of[s.tree.Dest(routeset.Pos(x))]] |= mark
		}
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
