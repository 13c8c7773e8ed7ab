package plan

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/routeset"
)

// pick is a path chosen for probing, with what was believed of it.
type pick struct {
	pos    routeset.Pos
	chance float32
	// If it was graded, the cells of the belief tables that its outcome goes to.
	treeCell, originCell uint8
	graded               bool
	// vet asks for a full trace of a path whose first verdict is hard to believe.
	vet bool
	// poll says that it is probed to notice an undo.
	poll bool
}

// steered reports whether the path was picked for evidence of its own, and so says nothing of its pool's rate.
func (pk *pick) steered(pl *pool) bool { return pk.vet || float64(pk.chance) > pl.rate()+0.15 }

// lot is paths that are equally worth probing.
type lot struct {
	// Of paths, about size are among the ones to choose from. A nil among is all.
	paths, among *roaring.Bitmap
	size         float64
	chance       float32
	// gain is the errors that probing one is expected to put right.
	gain float64
	// For a pool, stake/(tried+1)² is what one more sample adds, and part is this vantage point's share of the sampling.
	stake, tried, part float64
}

// wanted returns how many of the lot's paths gain at least so much.
func (l lot) wanted(least float64) float64 {
	if l.gain >= least && l.stake == 0 {
		return l.size
	}
	// A pool is sampled in steps, since the first replies may make the rest needless.
	return min(l.size, l.part*max(0, min(math.Sqrt(l.stake/least)-l.tried-1, 2*l.tried+48)))
}

// graded is a path of a mixed group, with the rank of its gain.
type graded struct {
	pick
	rank uint8
}

// Gains are ranked in steps of a factor √2, from leastGain: below that the watch makes better use of a probe.
const (
	leastGain = 1.0 / 512
	ranks     = 56
)

func rankOf(gain float32) uint8 {
	x := gain * (1 / leastGain)
	return uint8(min(bits.Len64(uint64(int64(min(x*x, 1<<60)))), ranks-1))
}

func (l lot) draw(p *Planner, picks []pick, n int) []pick {
	if n > 0 && l.among != nil {
		l.paths = roaring.And(l.paths, l.among)
	}
	for _, x := range p.some(l.paths, n) {
		picks = append(picks, pick{pos: routeset.Pos(x), chance: l.chance})
	}
	return picks
}

// some returns up to n members of a bitmap, evenly spread over it, in random order.
func (p *Planner) some(b *roaring.Bitmap, n int) []uint32 {
	size := int(b.GetCardinality())
	if n <= 0 || size == 0 {
		return nil
	}
	var out []uint32
	if n >= size {
		out = b.ToArray()
	} else {
		out = make([]uint32, n)
		for i := range out {
			from, to := i*size/n, (i+1)*size/n
			out[i], _ = b.Select(uint32(from + p.rng.IntN(to-from)))
		}
	}
	p.rng.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
	return out
}

// drawByGain picks the n paths that gain most, or as many as gain what a probe is worth, and returns their median gain.
func (p *Planner) drawByGain(lots []lot, n int, worth float64) ([]pick, float64) {
	sc := &p.scratch
	var ranked, reached [ranks + 1]float64
	for _, g := range sc.graded {
		ranked[g.rank]++
	}
	gainAt := func(rank int) float64 { return leastGain * math.Exp2(float64(rank-1)/2) }
	rank, above, inLots := ranks, 0.0, 0.0
	for gainAt(rank-1) >= worth && above+inLots < float64(n) {
		rank--
		above, inLots = above+ranked[rank], 0
		for _, l := range lots {
			inLots += l.wanted(gainAt(rank))
		}
		reached[rank] = above + inLots
	}
	if above+inLots == 0 {
		return nil, 0
	}
	median := rank
	for reached[median+1] >= reached[rank]/2 {
		median++
	}
	var picks []pick
	scale, credit := min(1, float64(n)/(above+inLots)), p.rng.Float64()
	for _, l := range lots {
		credit += l.wanted(gainAt(rank)) * scale
		picks = l.draw(p, picks, int(credit))
		credit -= math.Floor(credit)
	}
	p.rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	// The best go first, since the next assessment may come before all have had their turn.
	best := slices.DeleteFunc(sc.graded, func(g graded) bool { return int(g.rank) < rank })
	p.rng.Shuffle(len(best), func(i, j int) { best[i], best[j] = best[j], best[i] })
	slices.SortStableFunc(best, func(a, b graded) int { return cmp.Compare(b.rank, a.rank) })
	for _, g := range best[:min(len(best), max(n-len(picks), 0))] {
		picks = append(picks, g.pick)
	}
	return picks, gainAt(median)
}
