package routeset

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// Set is one vantage point's current routes. Methods that only read may be called concurrently.
type Set struct {
	table    *Table
	tree     *Tree
	overlay  overlay
	stamps   stamps
	lent     *loan
	regrowth *regrowth

	overlaid *roaring.Bitmap // the Dests in the overlay
	hidden   *roaring.Bitmap // the Pos of each tree path that the overlay replaces
	tracked  *roaring.Bitmap
	unrouted *roaring.Bitmap

	saved savedState
}

// New returns a set with no paths.
func New(table *Table) *Set {
	return &Set{
		table: table, tree: newDraft(0, 0).freeze(table, table.Hops()),
		overlaid: roaring.New(), hidden: roaring.New(), tracked: roaring.New(), unrouted: roaring.New(),
	}
}

// Tree returns the frozen routes. It never changes, though refreezing, Graft and Untrack replace it.
func (s *Set) Tree() *Tree { return s.tree }

// Overlay returns the paths whose current route is not the tree's. It is read-only.
func (s *Set) Overlay() *roaring.Bitmap { return s.overlaid }

// Hidden returns the positions in the tree of the paths that are in the overlay. It is read-only.
func (s *Set) Hidden() *roaring.Bitmap { return s.hidden }

// Tracked returns all paths, with or without a route. It is read-only.
func (s *Set) Tracked() *roaring.Bitmap { return s.tracked }

// Tracks reports whether Tracked has a path. Its times, which are read next as a rule, mostly tell.
func (s *Set) Tracks(d Dest) bool { return s.stamps.get(d) != stamp{} || s.tracked.Contains(uint32(d)) }

// Unrouted returns the tracked paths that have no route yet. It is read-only.
func (s *Set) Unrouted() *roaring.Bitmap { return s.unrouted }

// Route builds the current route to d in buf.
func (s *Set) Route(d Dest, buf []route.Addr) (route.Route, bool) {
	if p, ok := s.overlay.get(d); ok {
		return s.overlay.route(p, s.table, buf), true
	}
	if p, ok := s.tree.Pos(d); ok {
		return s.tree.Route(p, buf), true
	}
	return route.Route{}, false
}

// Has reports whether the route to d has an answering hop at a TTL. It reads less memory than Route.
func (s *Set) Has(d Dest, ttl int, hop route.Addr) bool {
	if p, ok := s.overlay.get(d); ok {
		var buf [route.MaxHops + 1]route.Addr
		r := s.overlay.route(p, s.table, buf[:0])
		return r.At(ttl) == hop
	}
	p, ok := s.tree.Pos(d)
	if !ok {
		return false
	}
	t := s.tree
	n := t.Leaf(p)
	above := t.Depth(n) - ttl
	for range above {
		n = t.Parent(n)
	}
	if above == -1 && t.endingOf(p).AtDest() {
		return s.table.Addr(d) == hop
	}
	return above >= 0 && t.Hop(n) == hop
}

// Times returns when the path was last traced, and when any probe on it was last answered.
// The first is zero if it has no route.
func (s *Set) Times(d Dest) (measured, checked route.Time) {
	st := s.stamps.get(d)
	return st.measured(), st.checked()
}

// Source returns where the current route came from.
func (s *Set) Source(d Dest) Source { return s.stamps.get(d).source() }

// Imported reports whether the current route came from an import, and whether it is of the prober's own flow.
func (s *Set) Imported(d Dest) (imported, ownFlow bool) {
	source := s.Source(d)
	return source != Probed, source != ImportedOtherFlow
}

// MeasuredAfter returns the paths that were traced after t, in order. Only they can have had another route at t.
func (s *Set) MeasuredAfter(t route.Time) []Dest { return s.stamps.measuredAfter(max(t, 0)) }

// Track adds a path, which has no route until Put gives it one.
func (s *Set) Track(d Dest) {
	if s.tracked.CheckedAdd(uint32(d)) {
		s.unrouted.Add(uint32(d))
		s.saved.stale = true
	}
}

// Untrack removes paths with their routes.
func (s *Set) Untrack(dests *roaring.Bitmap) {
	gone := roaring.And(dests, s.tracked)
	if gone.IsEmpty() {
		return
	}
	s.tracked.AndNot(gone)
	s.unrouted.AndNot(gone)
	s.overlaid.AndNot(gone)
	for d := range Dests(gone) {
		s.setStamp(d, stamp{})
		if p, ok := s.tree.Pos(d); ok {
			s.hidden.Add(uint32(p))
		}
	}
	s.saved.allStamps = true
	s.rebuild(newDraft(0, 0))
}

// Put makes r the current route to d, traced at a time above zero.
func (s *Set) Put(d Dest, r route.Route, at route.Time, source Source) {
	if s.stamps.get(d).measured() == 0 {
		s.tracked.Add(uint32(d))
		s.unrouted.Remove(uint32(d))
	}
	s.Refresh(d, at, source)
	if s.reroute(d, r); s.regrowth != nil {
		s.regrowth.changed.Add(uint32(d))
	}
}

func (s *Set) reroute(d Dest, r route.Route) {
	was := s.overlay.held.Has(d)
	s.overlay.remove(d)
	var addrs [route.MaxHops + 1]route.Addr
	if p, ok := s.tree.Pos(d); ok && s.tree.Route(p, addrs[:0]).Equal(r) {
		if was {
			s.overlaid.Remove(uint32(d))
			s.hidden.Remove(uint32(p))
		}
		return
	}
	hops, ending := Split(r, s.table.Addr(d))
	ids := make([]HopID, 0, route.MaxHops)
	for _, hop := range hops {
		ids = append(ids, s.table.AddHop(hop))
	}
	if was {
		s.overlay.add(d, ids, ending)
	} else {
		s.cover(d, ids, ending)
	}
}

func (s *Set) cover(d Dest, hops []HopID, ending Ending) {
	s.overlay.add(d, hops, ending)
	s.overlaid.Add(uint32(d))
	if p, ok := s.tree.Pos(d); ok {
		s.hidden.Add(uint32(p))
	}
}

// Refresh records that a trace found the current route again.
func (s *Set) Refresh(d Dest, at route.Time, source Source) {
	st := s.stamps.get(d)
	s.restamp(d, newStamp(at, max(at, st.checked()), source).withDepth(st.depth()))
}

// Check records that a probe on a tracked path was answered.
func (s *Set) Check(d Dest, at route.Time) {
	if st := s.stamps.get(d); at > st.checked() && (st != stamp{} || s.tracked.Contains(uint32(d))) {
		s.restamp(d, newStamp(st.measured(), at, st.source()).withDepth(st.depth()))
	}
}

// Depth returns how far probes have followed a path's route, as SetDepth last said. It is zero until then, and after a removal.
func (s *Set) Depth(d Dest) int { return s.stamps.get(d).depth() }

// SetDepth is for a path that has a route.
func (s *Set) SetDepth(d Dest, depth int) {
	if st := s.stamps.get(d); depth != st.depth() {
		s.restamp(d, st.withDepth(depth))
	}
}

func (s *Set) restamp(d Dest, st stamp) {
	s.setStamp(d, st)
	s.saved.restamped.Set(d, true)
	s.saved.stale = true
}

// Through returns the paths whose current route crosses any of some answering hops. The caller owns the result.
func (s *Set) Through(hops ...route.Addr) *roaring.Bitmap {
	var nodes []Node
	var others []Dest
	for _, hop := range hops {
		id, _ := s.table.HopID(hop)
		nodes, others = append(nodes, s.tree.FindID(id)...), s.overlay.through(id, others)
		if d, ok := s.endsAt(hop); ok {
			others = append(others, d)
		}
	}
	return s.gather(nodes, others)
}

// gather returns the paths that cross any of some nodes of the tree and are not in the overlay, with some others. It reorders nodes.
func (s *Set) gather(nodes []Node, others []Dest) *roaring.Bitmap {
	nodes = s.tree.outermost(nodes)
	size := len(others)
	for _, n := range nodes {
		size += s.tree.Size(n)
	}
	all := startBitmap(size, s.table.Dests())
	for _, n := range nodes {
		for p, hi := s.tree.Span(n); p < hi; p++ {
			if d := s.tree.Dest(p); !s.overlay.held.Has(d) {
				all.add(d)
			}
		}
	}
	for _, d := range others {
		all.add(d)
	}
	return all.finish()
}

// ThroughOverlay returns, in order, those of Through that are in the overlay.
func (s *Set) ThroughOverlay(hop route.Addr) []Dest {
	id, _ := s.table.HopID(hop)
	dests := s.overlay.through(id, nil)
	if d, ok := s.endsAt(hop); ok && s.overlaid.Contains(uint32(d)) {
		dests = append(dests, d)
	}
	slices.Sort(dests)
	return dests
}

// Count returns the size of Through, without visiting the paths.
func (s *Set) Count(hop route.Addr) int {
	id, _ := s.table.HopID(hop)
	count := s.overlay.count(id)
	for _, n := range s.tree.FindID(id) {
		lo, hi := s.tree.Span(n)
		count += int(hi-lo) - int(s.hidden.CardinalityInRange(uint64(lo), uint64(hi)))
	}
	if _, ok := s.endsAt(hop); ok {
		count++
	}
	return count
}

// endsAt finds the path that crosses hop only as its destination, which the tries do not show.
func (s *Set) endsAt(hop route.Addr) (Dest, bool) {
	d, ok := s.table.DestOf(hop)
	if !ok {
		return 0, false
	}
	r, _ := s.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	hops, ending := Split(r, hop)
	return d, ending.AtDest() && !slices.Contains(hops, hop)
}
