// Package watch chooses the routine probes that meet a change first.
package watch

import (
	"math"
	"math/rand/v2"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Pick is a path to check, and the TTL to check if it matters.
type Pick struct {
	Dest routeset.Dest
	TTL  uint8
}

// Card is a pick of a link. It has what the tree says of its path, since reading that is cheap only in the tree's order.
type Card struct {
	Dest routeset.Dest
	Hop  routeset.HopID
	// TTLs are those of that hop, of the next that answers or else of that one again, and of the last.
	TTLs [3]uint8
}

// Slight is the number of paths below which a link can carry no event to speak of, and is often only a stale import's.
const Slight = 200

// ownHops is about how far a vantage point's routes go before they meet the others'.
const ownHops = 5

// Dealer draws picks for the trees of one shard. The zero value is ready to use.
type Dealer struct {
	atlas  *atlas.Atlas
	shards int
	// worths has what one path adds to the weight of a link, by HopID, as far as that has been asked: first where some links are Slight, and then where none is.
	// It is negative where a single vantage point crosses the link.
	worths [2][]float64
	// weights is by node.
	weights []float32
}

func worth(paths int, slight float64) float64 {
	n := float64(paths)
	return (n + slight/10) / (n + slight/2) / math.Sqrt(n+slight)
}

func (d *Dealer) worthOf(id routeset.HopID, slight float64) float64 {
	// A link that several of our vantage points cross is crossed in the other shards too.
	vantages := d.atlas.Vantages(id)
	w := worth(d.atlas.Paths(id)*min(d.shards, 3*vantages*vantages), slight)
	if vantages == 1 {
		return -w
	}
	return w
}

// weigh fills in the weights, and returns their sum.
func (d *Dealer) weigh(t *routeset.Tree, roomy bool, pause func()) (total float64) {
	worths, slight := &d.worths[0], float64(Slight)
	if roomy {
		worths, slight = &d.worths[1], 1
	}
	if lack := d.atlas.Hops() - len(*worths); lack > 0 {
		*worths = append(*worths, make([]float64, lack)...)
	}
	known := *worths
	d.weights = slices.Grow(d.weights[:0], t.Nodes())[:t.Nodes()]
	var ids [256]routeset.HopID
	var fetched [len(ids)]float64
	for from := 0; from < t.Nodes(); from += len(ids) {
		if from > 0 && from%(1<<15) == 0 {
			pause()
		}
		// The worths are read at random. In a loop of their own, the waits for memory overlap.
		block := ids[:min(len(ids), t.Nodes()-from)]
		for i := range block {
			block[i] = t.HopID(routeset.Node(from + i))
		}
		for i, id := range block {
			fetched[i] = known[id]
		}
		for i, id := range block {
			node, w := routeset.Node(from+i), fetched[i]
			if w == 0 && id != 0 {
				w = d.worthOf(id, slight)
				known[id] = w
			}
			if t.Depth(node) <= ownHops && w < 0 { // it may be ours alone
				w = worth(d.atlas.Paths(id), slight)
			}
			d.weights[node] = float32(float64(t.Size(node)) * math.Abs(w))
			total += float64(d.weights[node])
		}
	}
	return total
}

// Links draws about n picks from a tree, in random order. All shards together watch a link in proportion to the root
// of its paths: that finds the small failures soon and the large ones at once, and spares the core.
// Slight links get less than that, unless there is room for all.
func (d *Dealer) Links(t *routeset.Tree, a *atlas.Atlas, shards, n int, roomy bool, rng *rand.Rand, pause func()) []Card {
	if a != d.atlas || shards != d.shards {
		d.atlas, d.shards = a, shards
		clear(d.worths[0])
		clear(d.worths[1])
	}
	total := d.weigh(t, roomy, pause)
	picks := make([]Card, 0, n+1)
	credit, each := rng.Float64(), float64(n)/total
	for node := routeset.Node(1); int(node) < t.Nodes() && total > 0; node++ {
		for credit += float64(d.weights[node]) * each; credit >= 1; credit-- {
			lo, hi := t.Span(node)
			pos, ttl := lo+routeset.Pos(rng.IntN(int(hi-lo))), t.Depth(node)
			next, last := t.Onward(pos, node)
			picks = append(picks, Card{t.Dest(pos), t.HopID(node), [3]uint8{uint8(ttl), uint8(max(next, ttl)), uint8(last)}})
		}
	}
	rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	return picks
}
