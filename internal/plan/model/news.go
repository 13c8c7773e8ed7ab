package model

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// News is what the pool has concluded since it last spoke. The catalog can log it as it is.
// It leaves out what the board has already, so each must be applied once, and in order.
type News struct {
	Suspects []*Suspect `cbor:"1,keyasint,omitempty"`
	Switches []*Switch  `cbor:"2,keyasint,omitempty"`
	Kins     []*Kin     `cbor:"3,keyasint,omitempty"`
	// Cleared links are suspects no longer, and Ended ones have no switch.
	Cleared []Link `cbor:"4,keyasint,omitempty"`
	Ended   []Link `cbor:"5,keyasint,omitempty"`
	// Horizon, if set, is the time before which facts are forgotten from now on.
	Horizon route.Time `cbor:"6,keyasint,omitempty"`
}

// Empty reports whether nothing has changed.
func (n News) Empty() bool {
	return len(n.Suspects)+len(n.Switches)+len(n.Kins)+len(n.Cleared)+len(n.Ended) == 0 && n.Horizon == 0
}

// shortSwitch leaves out the first moves, as far as the board has them in a row.
func (b *Board) shortSwitch(sw Switch) *Switch {
	if was := b.wiredAt(sw.Link); was != nil {
		from := max(slices.IndexFunc(was.Moves, func(m *Move) bool { return compareMoves(m, sw.Moves[0]) == 0 }), 0)
		n := 0
		for n < min(len(sw.Moves), len(was.Moves)-from) && compareMoves(sw.Moves[n], was.Moves[from+n]) == 0 {
			n++
		}
		sw.Kept, sw.Moves = [2]int{from, from + n}, sw.Moves[n:]
	}
	return &sw
}

// shortKin leaves out the leans that the board has.
func (b *Board) shortKin(name Link, who Who) *Kin {
	k, was := &Kin{Name: name, Who: who}, b.kins[name]
	if k.Patch = was != nil && who.Peers != nil; !k.Patch {
		return k
	}
	k.Who.Peers = map[Likeness]map[uint32]Lean{}
	for l, leans := range who.Peers {
		patch, old := map[uint32]Lean{}, was.who.Peers[l]
		for _, keys := range [...]map[uint32]Lean{leans, old} {
			for key := range keys {
				if leans[key] != old[key] {
					patch[key] = leans[key]
				}
			}
		}
		k.Who.Peers[l] = patch
	}
	return k
}

// expand puts back what the news left out.
func (b *Board) expand(n News) News {
	n.Switches, n.Kins = slices.Clone(n.Switches), slices.Clone(n.Kins)
	for i, sw := range n.Switches {
		if sw.Kept[1] > 0 {
			n.Switches[i] = &Switch{Link: sw.Link, When: sw.When, Kin: sw.Kin, Moves: slices.Concat(b.wiredAt(sw.Link).Moves[sw.Kept[0]:sw.Kept[1]], sw.Moves)}
		}
	}
	for i, k := range n.Kins {
		if !k.Patch {
			continue
		}
		n.Kins[i] = &Kin{Name: k.Name, Who: Who{k.Who.Tree, map[Likeness]map[uint32]Lean{}, k.Who.Breadth}}
		for l, patch := range k.Who.Peers {
			leans := map[uint32]Lean{}
			maps.Copy(leans, b.kins[k.Name].who.Peers[l])
			maps.Copy(leans, patch)
			maps.DeleteFunc(leans, func(_ uint32, lean Lean) bool { return lean == unseen })
			n.Kins[i].Who.Peers[l] = leans
		}
	}
	return n
}
