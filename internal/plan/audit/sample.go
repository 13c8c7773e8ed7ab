package audit

import (
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Outcome is what a look at a path has shown.
type Outcome uint8

// A path that gives no answer counts as not drawn.
const (
	NoAnswer Outcome = iota
	InPlace
	Moved
)

// Sample is a random draw of one vantage point's candidates. It goes round an Order, and takes every candidate on the
// stretch that it has covered. So each has the same known chance, even one that becomes a candidate later.
type Sample struct {
	order *Order
	// The stretch runs from tail to head, and its newer part from mark. They count on past the order's end.
	tail, mark, head int
	// The candidates are the paths through so many of the scope's hops, and to so many of its destinations.
	hops  int
	dests uint64
	// open are those that were tracked and not reported at the last review, and closed the rest.
	open, closed roaring.Bitmap
	// ahead holds the places of the open paths from head to scouted, and perhaps of some that have since been reported.
	ahead   []int
	scouted int
	// given holds the stretch's paths that have been queued for a look, and seen their outcomes.
	given roaring.Bitmap
	seen  [Moved + 1]roaring.Bitmap
	queue []routeset.Dest
	// late holds the queued paths that became candidates after they were drawn, until they have an outcome.
	late roaring.Bitmap
	// answered is the share of the drawn and open paths whose look has shown something.
	answered float64
}

// NewSample returns an empty one. The order must not be empty.
func NewSample(order *Order, rng *rand.Rand) *Sample {
	at := rng.IntN(order.Len())
	return &Sample{order: order, tail: at, mark: at, head: at}
}

// Widen takes in the paths through the next few hops that the scope has gained. It returns false if there is none.
func (s *Sample) Widen(scope *Scope, through func(...route.Addr) *roaring.Bitmap) bool {
	const atOnce = 32 // they share most of their paths
	if s.hops == len(scope.hops) {
		return false
	}
	hops := scope.hops[s.hops:min(s.hops+atOnce, len(scope.hops))]
	paths := through(hops...)
	paths.AndNot(&s.open)
	s.closed.Or(paths)
	s.hops += len(hops)
	return true
}

// Review takes in which paths are now tracked and reported, and returns what the sample shows of the rest.
func (s *Sample) Review(scope *Scope, tracked, reported *roaring.Bitmap) ledger.Audit {
	if dests := scope.dests.GetCardinality(); dests > s.dests {
		s.dests = dests
		s.closed.Or(roaring.AndNot(&scope.dests, &s.open))
	}
	// Few paths open or close between two reviews, so neither set is made anew.
	if s.open.Intersects(reported) {
		s.close(roaring.And(&s.open, reported))
	}
	if s.open.AndCardinality(tracked) < s.open.GetCardinality() {
		s.close(roaring.AndNot(&s.open, tracked))
	}
	var due roaring.Bitmap
	if s.closed.AndCardinality(reported) < s.closed.GetCardinality() {
		opened := roaring.AndNot(&s.closed, reported)
		opened.And(tracked)
		s.closed.AndNot(opened)
		s.open.Or(opened)
		s.ahead, s.scouted = s.ahead[:0], s.head
		for at := range s.order.within(opened, s.tail, s.head) {
			if d := uint32(s.order.at(at)); s.given.CheckedAdd(d) {
				due.Add(d)
			}
		}
	}
	a := ledger.Audit{Candidates: int(s.open.GetCardinality() + s.closed.AndCardinality(tracked)), Misses: int(s.seen[Moved].GetCardinality())}
	a.Open, a.InPlace, a.Moved = int(s.open.GetCardinality()), int(s.open.AndCardinality(&s.seen[InPlace])), int(s.open.AndCardinality(&s.seen[Moved]))
	s.answered = 1
	if drawn := s.open.AndCardinality(&s.given); drawn > 0 {
		s.answered = float64(a.InPlace+a.Moved) / float64(drawn)
	}
	if a.InPlace+a.Moved < a.Open {
		a.Stride = strideOf(s.chanceOf(s.head - s.tail))
	}
	// The looks so far do not speak for later candidates. Those that are drawn show about how many there are, and twice that is safe.
	s.late.Or(&due)
	if late := s.late.AndCardinality(&s.open); late > 0 {
		a.Unknown = min(2*int(late)*s.order.Len()/(s.head-s.tail), a.Open-a.InPlace-a.Moved)
	}
	s.queue = slices.AppendSeq(s.queue, routeset.Dests(&due))
	return a
}

func (s *Sample) close(paths *roaring.Bitmap) {
	s.closed.Or(paths)
	s.open.AndNot(paths)
}

// chanceOf returns that with which a path has been looked at, on a stretch of some length.
func (s *Sample) chanceOf(length int) float64 {
	return s.answered * float64(length) / float64(s.order.Len())
}

// Renew forgets the draws from before the last Renew, since paths may have moved after they were looked at.
func (s *Sample) Renew() {
	s.forgetUntil(s.mark)
	s.mark = s.head
}

func (s *Sample) forgetUntil(tail int) {
	if tail <= s.tail {
		return
	}
	for _, at := range slices.Collect(s.order.within(&s.given, s.tail, tail)) {
		d := uint32(s.order.at(at))
		s.given.Remove(d)
		s.forgetOutcome(d)
	}
	s.tail = tail
}

func (s *Sample) forgetOutcome(d uint32) {
	s.late.Remove(d)
	for i := range s.seen {
		s.seen[i].Remove(d)
	}
}

// Wants reports whether there may be a path to look at, before the draws since the last Renew have reached a chance.
func (s *Sample) Wants(chance float64) bool {
	return len(s.queue) > 0 || !s.open.IsEmpty() && !s.reaches(s.head, chance)
}

// reaches reports whether the newer part of the stretch is long enough for a chance, once it ends at head.
func (s *Sample) reaches(head int, chance float64) bool {
	return head-s.mark >= s.order.Len() || s.chanceOf(head-s.mark) >= chance
}

// firstOpen returns the place of the next open path, or end if there is none before that.
func (s *Sample) firstOpen(end int) int {
	const atOnce = 32
	for {
		for ; len(s.ahead) > 0; s.ahead = s.ahead[1:] {
			if at := s.ahead[0]; at >= s.head && s.open.Contains(uint32(s.order.at(at))) {
				return min(at, end)
			}
		}
		from := max(s.scouted, s.head)
		if from >= end {
			return end
		}
		s.scouted = from + min(atOnce*s.order.Len()/int(s.open.GetCardinality()), s.order.Len())
		s.ahead = slices.Sorted(s.order.within(&s.open, from, s.scouted))
	}
}

// Next returns a path to look at, if it Wants one and soon finds it. Each must be passed to Record or to PutBack.
func (s *Sample) Next(chance float64) (routeset.Dest, bool) {
	const mostSteps = 4096
	if len(s.queue) == 0 && s.Wants(chance) {
		end := s.head + sort.Search(mostSteps, func(i int) bool { return s.reaches(s.head+i, chance) })
		at := s.firstOpen(end)
		s.head = min(at+1, end)
		if s.forgetUntil(s.head - s.order.Len()); at < end {
			s.given.Add(uint32(s.order.at(at)))
			return s.order.at(at), true
		}
	}
	if len(s.queue) == 0 {
		return 0, false
	}
	d := s.queue[0]
	s.queue = s.queue[1:]
	return d, true
}

// PutBack has a path wait that cannot be looked at just now.
func (s *Sample) PutBack(d routeset.Dest) { s.queue = append(s.queue, d) }

// Record takes in a look at a path that was not reported when it began. A closer look replaces it.
func (s *Sample) Record(d routeset.Dest, o Outcome) {
	if s.given.Contains(uint32(d)) {
		s.forgetOutcome(uint32(d))
		s.seen[o].Add(uint32(d))
	}
}
