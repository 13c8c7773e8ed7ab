package routeset

// CountOverlaid returns how many paths of the overlay cross a hop before their destination.
func (s *Set) CountOverlaid(hop HopID) int { return s.overlay.count(hop) }

// NthOverlaid returns one of those, without listing the others. Their order holds until the next change of route.
func (s *Set) NthOverlaid(hop HopID, n int) Dest {
	o := &s.overlay
	at := o.byHop[hop]
	for ; n >= int(o.nodes[at].crossing); at = o.nodes[at].sameHop {
		n -= int(o.nodes[at].crossing)
	}
	// A node's own paths come after its children's.
	for child := o.nodes[at].child; child != 0; {
		if below := int(o.nodes[child].crossing); n < below {
			at, child = child, o.nodes[child].child
		} else {
			n, child = n-below, o.nodes[child].sibling
		}
	}
	path := o.nodes[at].path
	for range n {
		path = o.paths[path].next
	}
	return o.paths[path].dest
}

// MayCross reports whether the tree has a hop, or a path of the overlay crosses it before its destination.
func (s *Set) MayCross(hop HopID) bool {
	runs, i := s.tree.runs, int(hop/hopsPerRun)
	return i < len(runs) && runs[i].present>>(hop%hopsPerRun)&1 != 0 || s.overlay.count(hop) > 0
}
