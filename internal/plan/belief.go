package plan

import (
	"math"
	"math/bits"

	"changewatch.dev/changewatch/internal/route"
)

// belief turns the evidence around an unprobed path into the chance that it moved, in two steps: the rate of its
// pool is corrected by its neighbours in the tree, and that by its origin AS. Which of the two matters depends
// on the kind of event, so each step is a table of hit rates that the event's own samples fill in.
type belief struct {
	tree   [levels * surroundings]cell
	origin [levels * kinships]cell
	tried  int
}

// levelEnds divides chances into levels.
var levelEnds = [...]float32{0.003, 0.03, 0.2, 0.5, 0.8, 0.97, 0.997}

const (
	levels = len(levelEnds) + 1
	// A surrounding is the samples under the nearest node that has any: none, mixed in three proportions,
	// or all of one verdict in three numbers and three densities.
	surroundings = 4 + 2*3*3
	// A kinship is this vantage point's own samples of the origin, or failing those the hearsay.
	kinships = int(hearsays) + len(ownFactor)
	// cellMemory bounds a cell's count, so that it follows an event that is still changing.
	cellMemory = 400
	cellPrior  = 4
	// cellProof is how many samples a cell needs before it alone can have paths reported.
	cellProof = 12
)

type cell struct{ moved, tried float32 }

func level(chance float32) int {
	l := 0
	for l < len(levelEnds) && chance > levelEnds[l] {
		l++
	}
	return l
}

// chance starts from a guess, that the evidence multiplies the odds by a factor, and yields to the cell's count.
func (c cell) chance(base, factor float32) float32 {
	guess := base * factor / (base*factor + 1 - base)
	return (c.moved + guess*cellPrior) / (c.tried + cellPrior)
}

func (c *cell) add(v verdict) {
	if c.tried >= cellMemory {
		c.moved, c.tried = c.moved/2, c.tried/2
	}
	if c.tried++; v == moved {
		c.moved++
	}
}

// surrounding classifies the samples among a number of paths, and guesses their factor.
func surrounding(movedN, stayedN, paths int) (int, float32) {
	n := movedN + stayedN
	switch {
	case n == 0:
		return 0, 1
	case movedN > 0 && stayedN > 0:
		third := min(3*movedN/n, 2)
		return 1 + third, [...]float32{0.4, 1, 2.5}[third]
	}
	many, dense := min(bits.Len(uint(n))/2, 2), 2-min(bits.Len(uint(paths/n))/4, 2)
	factor := float32(math.Exp(0.8 + 0.9*float64(many) + 0.6*float64(dense)))
	if movedN == 0 {
		return 4 + 3*many + dense, 1 / factor
	}
	return 13 + 3*many + dense, factor
}

// own counts a vantage point's samples of one origin.
type own struct{ moved, stayed uint8 }

func (o *own) add(hasMoved bool) {
	if o.moved == math.MaxUint8 || o.stayed == math.MaxUint8 {
		o.moved, o.stayed = o.moved/2, o.stayed/2
	}
	if hasMoved {
		o.moved++
	} else {
		o.stayed++
	}
}

var (
	// ownFactor is for one stay, several, mostly stays, an even split, mostly moves, several moves and one.
	ownFactor     = [...]float32{1.0 / 12, 1.0 / 60, 1.0 / 6, 1, 6, 60, 12}
	hearsayFactor = [hearsays]float32{1, 0.25, 4, 1, 0.2, 5, 3}
)

// kinship classifies what is known of a path's origin, and guesses its factor.
func kinship(o own, word hearsay) (int, float32) {
	m, s := int(o.moved), int(o.stayed)
	class := 3
	switch {
	case m+s == 0 || word == destMoved && m == 0 || word == destStayed && s == 0:
		return int(word), hearsayFactor[word]
	case m == 0:
		class = min(s-1, 1)
	case s == 0:
		class = 6 - min(m-1, 1)
	case s >= 3*m:
		class = 2
	case m >= 3*s:
		class = 4
	}
	return int(hearsays) + class, ownFactor[class]
}

// scored tells the tables how a pick turned out.
func (q *inquiry) scored(now route.Time, pk *pick, v verdict) {
	if v >= mute {
		return
	}
	if (v == moved) != (pk.chance > 0.5) {
		q.surprised = now
	}
	if pk.graded {
		q.belief.tree[pk.treeCell].add(v)
		q.belief.origin[pk.originCell].add(v)
		q.belief.tried++
	}
}
