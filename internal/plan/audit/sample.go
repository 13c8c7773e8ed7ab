package audit

import (
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Order is all destinations in a random order. Samples may share one, which then must not change.
type Order []routeset.Dest

// NewOrder shuffles so many destinations.
func NewOrder(dests int, rng *rand.Rand) Order {
	order := make(Order, dests)
	for i, d := range rng.Perm(dests) {
		order[i] = routeset.Dest(d)
	}
	return order
}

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
	order Order
	// The stretch runs from tail to head, and its newer part from mark. They count on past the order's end.
	tail, mark, head int
	// hops counts those of the scope that candidates has the paths of. open leaves out the reported ones.
	hops       int
	candidates roaring.Bitmap
	open       *roaring.Bitmap
	// drawn holds the stretch's destinations, given those that have been queued for a look, and seen their outcomes.
	drawn, given roaring.Bitmap
	seen         [Moved + 1]roaring.Bitmap
	queue        []routeset.Dest
	// late holds the queued paths that became candidates after they were drawn, until they have an outcome.
	late roaring.Bitmap
	// answered is the share of the drawn and open paths whose look has shown something.
	answered float64
}

// NewSample returns an empty one. The order must not be empty.
func NewSample(order Order, rng *rand.Rand) *Sample {
	at := rng.IntN(len(order))
	return &Sample{order: order, tail: at, mark: at, head: at, open: roaring.New()}
}

// Widen takes in the paths through the next hop that the scope has gained. It returns false if there is none.
func (s *Sample) Widen(scope *Scope, through func(route.Addr) *roaring.Bitmap) bool {
	if s.hops == len(scope.hops) {
		return false
	}
	s.candidates.Or(through(scope.hops[s.hops]))
	s.hops++
	return true
}

// Review takes in which paths are now tracked and reported, and returns what the sample shows of the rest.
func (s *Sample) Review(scope *Scope, tracked, reported *roaring.Bitmap) ledger.Audit {
	s.open = roaring.Or(&s.candidates, &scope.dests)
	s.open.And(tracked)
	a := ledger.Audit{Candidates: int(s.open.GetCardinality()), Misses: int(s.seen[Moved].GetCardinality())}
	s.open.AndNot(reported)
	a.Open, a.InPlace, a.Moved = int(s.open.GetCardinality()), int(s.open.AndCardinality(&s.seen[InPlace])), int(s.open.AndCardinality(&s.seen[Moved]))
	due := roaring.And(s.open, &s.drawn)
	if s.answered = 1; !due.IsEmpty() {
		s.answered = float64(a.InPlace+a.Moved) / float64(due.GetCardinality())
	}
	if a.InPlace+a.Moved < a.Open {
		a.Stride = strideOf(s.chanceFrom(s.tail))
	}
	due.AndNot(&s.given)
	s.given.Or(due)
	// The looks so far do not speak for later candidates. Those that are drawn show about how many there are, and twice that is safe.
	s.late.Or(due)
	if late := s.late.AndCardinality(s.open); late > 0 {
		a.Unknown = min(2*int(late)*len(s.order)/(s.head-s.tail), a.Open-a.InPlace-a.Moved)
	}
	s.queue = slices.AppendSeq(s.queue, routeset.Dests(due))
	return a
}

// chanceFrom returns that with which a path has been looked at, on the stretch from some point on.
func (s *Sample) chanceFrom(from int) float64 {
	return s.answered * float64(s.head-from) / float64(len(s.order))
}

// Renew forgets the draws from before the last Renew, since paths may have moved after they were looked at.
func (s *Sample) Renew() {
	for s.tail < s.mark {
		s.forgetOldest()
	}
	s.mark = s.head
}

func (s *Sample) forgetOldest() {
	d := uint32(s.order[s.tail%len(s.order)])
	if s.drawn.Remove(d); s.given.CheckedRemove(d) {
		s.forgetOutcome(d)
	}
	s.tail++
}

func (s *Sample) forgetOutcome(d uint32) {
	s.late.Remove(d)
	for i := range s.seen {
		s.seen[i].Remove(d)
	}
}

// Wants reports whether there may be a path to look at, before the draws since the last Renew have reached a chance.
func (s *Sample) Wants(chance float64) bool {
	return len(s.queue) > 0 || !s.open.IsEmpty() && s.head-s.mark < len(s.order) && s.chanceFrom(s.mark) < chance
}

// Next returns a path to look at, if it Wants one and soon finds it. Each must be passed to Record or to PutBack.
func (s *Sample) Next(chance float64) (routeset.Dest, bool) {
	const mostSteps = 4096
	for i := 0; i < mostSteps && len(s.queue) == 0 && s.Wants(chance); i++ {
		if s.head-s.tail == len(s.order) {
			s.forgetOldest()
		}
		d := s.order[s.head%len(s.order)]
		s.head++
		if s.drawn.Add(uint32(d)); s.open.Contains(uint32(d)) {
			s.given.Add(uint32(d))
			return d, true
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
