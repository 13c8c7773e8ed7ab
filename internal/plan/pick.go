package plan

import (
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
}

// lot is paths that are equally worth probing.
type lot struct {
	paths  *roaring.Bitmap
	chance float32
	// worth is their expected number of errors. The classic method goes by share instead.
	worth, share float64
}

// lotBoost puts lots on a par with graded paths, whose weights count the size of their subtree.
const lotBoost = 8

func (l lot) draw(p *Planner, picks []pick, n int) []pick {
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

// drawByWorth picks about n paths, each with a chance in proportion to what it is worth. Stepping through
// them in tree order spreads the picks over the subtrees better than independent draws would.
func (p *Planner) drawByWorth(a *assessment, n int) []pick {
	sc := &p.scratch
	total := 0.0
	for _, l := range a.lots {
		total += l.worth * lotBoost
	}
	for _, w := range sc.weights {
		total += float64(w)
	}
	var picks []pick
	scale, credit := float64(n)/total, p.rng.Float64()
	for _, l := range a.lots {
		credit += l.worth * lotBoost * scale
		picks = l.draw(p, picks, int(credit))
		credit -= float64(int(credit))
	}
	for i, w := range sc.weights {
		if credit += min(1, float64(w)*scale); credit >= 1 {
			picks, credit = append(picks, sc.graded[i]), credit-1
		}
	}
	p.rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	return picks
}
