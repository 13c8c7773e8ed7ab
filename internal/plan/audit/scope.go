package audit

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Scope is where a change has been seen. Its candidates are the paths through any hop that a path has left, and those
// from any vantage point to the origins that have moved. The zero value is empty, and it only grows.
type Scope struct {
	// hops lists the keys of left, oldest first. left and joined count the zones that have each hop.
	hops         []route.Addr
	left, joined map[route.Addr]int
	zones        int
	dests        roaring.Bitmap
}

// AddHops makes candidates of the paths through some hops.
func (s *Scope) AddHops(hops ...route.Addr) {
	if s.left == nil {
		s.left, s.joined = map[route.Addr]int{}, map[route.Addr]int{}
	}
	for _, hop := range hops {
		if _, known := s.left[hop]; !known {
			s.hops, s.left[hop] = append(s.hops, hop), 0
		}
	}
}

// AddZone takes in the hops that a path has left and joined.
func (s *Scope) AddZone(left, joined []route.Addr) {
	s.AddHops(left...)
	s.zones++
	for _, hop := range left {
		s.left[hop]++
	}
	for _, hop := range joined {
		s.joined[hop]++
	}
}

// AddOrigin takes in a destination that has moved, and the others of its origin. It reports whether that was news.
func (s *Scope) AddOrigin(moved routeset.Dest, siblings []routeset.Dest) bool {
	if !s.dests.CheckedAdd(uint32(moved)) {
		return false
	}
	for _, d := range siblings {
		s.dests.Add(uint32(d))
	}
	return true
}

// Lacking returns those of some destinations whose origin it has not taken in.
func (s *Scope) Lacking(dests *roaring.Bitmap) *roaring.Bitmap {
	return roaring.AndNot(dests, &s.dests)
}

// Absorb takes in all that another has.
func (s *Scope) Absorb(o *Scope) {
	s.AddHops(o.hops...)
	for hop, n := range o.left {
		s.left[hop] += n
	}
	for hop, n := range o.joined {
		s.joined[hop] += n
	}
	s.dests.Or(&o.dests)
	s.zones += o.zones
}

// Aims returns the TTLs that must all be in place for a candidate to have stayed. They are those of its hops that paths have left
// or, if it has none, of those near the change. Last comes its end, where any change of length shows, and any cut.
func (s *Scope) Aims(r route.Route, near func(route.Addr) bool) (ttls []int) {
	end := len(r.Hops)
	if r.Stop == route.Reached && r.At(end-1).Answers() { // the destination answers on a shorter route too
		end--
	}
	for _, suspect := range [...]func(route.Addr) bool{s.hasLeft, near} {
		found := false
		ttls = ttls[:0]
		for i, hop := range r.Hops {
			is := suspect(hop)
			if found = found || is; hop.Answers() && (is || i+1 == end) {
				ttls = append(ttls, i+1)
			}
		}
		if found {
			break
		}
	}
	return ttls
}

func (s *Scope) hasLeft(hop route.Addr) bool {
	_, left := s.left[hop]
	return left
}

// Likeness says how many of the scope's zones have one of some hops.
type Likeness uint8

// A zone may have been seen by chance, as when a stale import is corrected along with a move. A typical one was not.
const (
	Unlike Likeness = iota
	Seen
	Typical
)

// Left compares some hops with those that paths have left.
func (s *Scope) Left(hops []route.Addr) Likeness { return s.likeness(s.left, hops) }

// Joined compares some hops with those that paths have joined.
func (s *Scope) Joined(hops []route.Addr) Likeness { return s.likeness(s.joined, hops) }

func (s *Scope) likeness(counts map[route.Addr]int, hops []route.Addr) (l Likeness) {
	for _, hop := range hops {
		if n, seen := counts[hop]; n > 1 && 16*n >= s.zones {
			return Typical
		} else if seen {
			l = Seen
		}
	}
	return l
}
