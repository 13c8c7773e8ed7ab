package routeset

import "slices"

// HopIDs is Route without the addresses: it appends the numbers of the stored hops to an empty buf.
func (s *Set) HopIDs(d Dest, buf []HopID) (hops []HopID, ending Ending) {
	if p, ok := s.overlay.get(d); ok {
		for n := p.leaf; n != 0; n = s.overlay.nodes[n].parent {
			buf = append(buf, s.overlay.nodes[n].hop)
		}
		ending = p.ending
	} else if p, ok := s.tree.Pos(d); ok {
		for n := s.tree.Leaf(p); n != 0; n = s.tree.Parent(n) {
			buf = append(buf, s.tree.HopID(n))
		}
		ending = s.tree.endingOf(p)
	}
	slices.Reverse(buf)
	return buf, ending
}

// Ending returns how the route to d ends, without reading its hops.
func (s *Set) Ending(d Dest) (ending Ending) {
	if p, ok := s.overlay.get(d); ok {
		return p.ending
	} else if p, ok := s.tree.Pos(d); ok {
		return s.tree.endingOf(p)
	}
	return ending
}
