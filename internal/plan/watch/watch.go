// Package watch chooses the routine probes that meet a change first.
package watch

import (
	"math"
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Pick is a path to check, and the TTL to check if it matters.
type Pick struct {
	Dest routeset.Dest
	TTL  uint8
}

// Slight is the number of paths below which a link can carry no event to speak of, and is often only a stale import's.
const Slight = 200

// ownHops is about how far a vantage point's routes go before they meet the others'.
const ownHops = 5

// Links draws about n picks from a tree, in random order. All shards together watch a link in proportion to the root
// of its paths: that finds the small failures soon and the large ones at once, and spares the core.
// Links of fewer than slight paths, which must be positive, get less than that.
func Links(t *routeset.Tree, a *atlas.Atlas, shards, n int, slight float64, rng *rand.Rand, pause func()) []Pick {
	weights, total := make([]float32, t.Nodes()), 0.0
	var links [256]struct {
		id              routeset.HopID
		paths, vantages int
	}
	for from := 0; from < t.Nodes(); from += len(links) {
		if from > 0 && from%(1<<14) == 0 {
			pause()
		}
		// The atlas is read at random. In a loop of their own, the waits for memory overlap.
		block := links[:min(len(links), t.Nodes()-from)]
		for i := range block {
			block[i].id = t.HopID(routeset.Node(from + i))
		}
		for i := range block {
			block[i].paths, block[i].vantages = a.Paths(block[i].id), a.Vantages(block[i].id)
		}
		for i, l := range block {
			node := routeset.Node(from + i)
			if l.id == 0 {
				continue
			}
			// A link that several of our vantage points cross is crossed in the other shards too. One that a single one crosses may be ours alone.
			sharers := min(shards, 3*l.vantages*l.vantages)
			if t.Depth(node) <= ownHops && l.vantages == 1 {
				sharers = 1
			}
			paths := float64(l.paths * sharers)
			weights[node] = float32(float64(t.Size(node)) / math.Sqrt(paths+slight) * (paths + slight/10) / (paths + slight/2))
			total += float64(weights[node])
		}
	}
	picks := make([]Pick, 0, n+1)
	credit := rng.Float64()
	for node := routeset.Node(1); int(node) < t.Nodes() && total > 0; node++ {
		for credit += float64(weights[node]) * float64(n) / total; credit >= 1; credit-- {
			lo, hi := t.Span(node)
			picks = append(picks, Pick{t.Dest(lo + routeset.Pos(rng.IntN(int(hi-lo)))), uint8(t.Depth(node))})
		}
	}
	rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	return picks
}
