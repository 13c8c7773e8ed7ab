package bench

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
)

// path names a path by the simulator's numbers.
type path struct{ vp, dest int }

// popularity ranks paths for the readers: first those that events affect, then all the others.
type popularity struct {
	net *network.Network
	// sets holds each vantage point's affected paths, and ends how many there are up to and including each set.
	sets []*roaring.Bitmap
	ends []int
}

func newPopularity(n *network.Network) *popularity {
	p, total := &popularity{net: n}, 0
	for vp := range n.VPs {
		set := roaring.New()
		for _, o := range n.Occurrences {
			set.Or(o.Affected[vp])
		}
		total += int(set.GetCardinality())
		p.sets, p.ends = append(p.sets, set), append(p.ends, total)
	}
	return p
}

// draw picks a path by Zipf's law, through the inverse of its continuous form, which takes any exponent.
func (p *popularity) draw(rng *rand.Rand) path {
	paths, bend := float64(len(p.net.VPs)*len(p.net.Dests)+1), 1-p.net.Scenario.Queries.Skew
	rank := math.Pow(paths, rng.Float64())
	if math.Abs(bend) > 1e-6 {
		rank = math.Pow((math.Pow(paths, bend)-1)*rng.Float64()+1, 1/bend)
	}
	return p.at(int(rank) - 1)
}

// at returns the path of a rank, from 0. It is always the same one.
func (p *popularity) at(rank int) path {
	rng := rand.New(rand.NewPCG(p.net.Scenario.Seed, uint64(rank)*0x9e3779b97f4a7c15))
	affected := p.ends[len(p.ends)-1]
	if rank >= affected {
		return path{rng.IntN(len(p.net.VPs)), rng.IntN(len(p.net.Dests))}
	}
	i := rng.IntN(affected)
	vp := sort.SearchInts(p.ends, i+1)
	dest, _ := p.sets[vp].Select(uint32(p.ends[vp] - 1 - i)) // in range by the search
	return path{vp, int(dest)}
}
