package model

// Lean is what a path's peers did.
type Lean uint8

const (
	unseen Lean = iota
	stayed
	stayedOnce
	divided
	movedOnce
	moved
	leans
)

// tally counts the samples that stayed and that moved.
type tally [2]int32

func (t tally) plus(o tally) tally { return tally{t[0] + o[0], t[1] + o[1]} }

func (t tally) lean() Lean {
	switch {
	case t == tally{}:
		return unseen
	case t[1] == 0 && t[0] <= few:
		return stayedOnce
	case t[0] == 0 && t[1] <= few:
		return movedOnce
	case t[1]*leanOdds <= t[0]:
		return stayed
	case t[0]*leanOdds <= t[1]:
		return moved
	}
	return divided
}

// Peers that all agree still count as one witness while they are few.
const few = 3

// Peers lean one way at these odds.
const leanOdds = 12

// Who says which of a link's paths a switch moves. It is a tree that asks at each fork what the path's peers of one
// likeness did. The tree of a link that has lost all its paths is one leaf.
type Who struct {
	Tree []Fork `cbor:"1,keyasint,omitempty"`
	// Peers has the leans of the likenesses that the tree asks about, by the hash of their traits.
	Peers map[Likeness]map[uint32]Lean `cbor:"2,keyasint,omitempty"`
	// Breadth counts the origins, classes and destinations that have moved. A change of a few says little of any other.
	Breadth [3]int `cbor:"3,keyasint"`
}

// Fork is a node of the tree. A leaf has no Likeness.
type Fork struct {
	Likeness Likeness      `cbor:"1,keyasint,omitempty"`
	Next     [leans]uint16 `cbor:"2,keyasint"`
	Percent  uint8         `cbor:"3,keyasint,omitempty"`
}

// Probes go where moves are expected, so the tree has no record of the paths elsewhere. Unless a link has lost
// nearly all its paths, one is not likely to have moved before a peer by each of the gates has.
var gates = [...]Likeness{here, here | 1<<before, here | 1<<after, here | 1<<source, here | 1<<nextAS}

// novelty is how many origins, classes or destinations must have moved for one more to have an even chance at best.
const novelty = 0.8

// Chance returns the chance that the switch moves a path.
func (w Who) Chance(t *Traits) float64 {
	if len(w.Tree) == 0 {
		return 0
	}
	f := w.Tree[0]
	for f.Likeness != 0 {
		f = w.Tree[f.Next[w.Peers[f.Likeness][f.Likeness.of(t)]]]
	}
	chance := float64(f.Percent) / 100
	if chance > 0.5 && w.Peers[here][here.of(t)] < moved {
		for _, l := range gates {
			if w.Peers[l][l.of(t)] < divided {
				return 0.5
			}
		}
	}
	for k, n := range w.Breadth {
		if most := float64(n) / (float64(n) + novelty); most < chance && w.Peers[likenesses[k]][likenesses[k].of(t)] < divided {
			return most
		}
	}
	return chance
}

// whole reports whether all the paths of a link have the chance of the tree's root, whatever their traits.
func (w Who) whole(l Link) bool {
	return len(w.Tree) == 1 && w.Breadth[0] > broad && w.Tree[0].Percent >= 90 && w.Peers[here][here.of(&Traits{link: l.trait()})] == moved
}

// Beyond this breadth, novelty makes no difference.
const broad = 200
