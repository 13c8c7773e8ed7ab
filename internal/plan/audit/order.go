package audit

import (
	"iter"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// Order is all destinations in a random order, whose places count on past its end. Samples may share one.
type Order struct {
	dests  []routeset.Dest
	places []int32 // by Dest
}

// NewOrder shuffles so many destinations.
func NewOrder(dests int, rng *rand.Rand) *Order {
	o := &Order{make([]routeset.Dest, dests), make([]int32, dests)}
	for i, d := range rng.Perm(dests) {
		o.dests[i], o.places[d] = routeset.Dest(d), int32(i)
	}
	return o
}

// Len returns the number of destinations.
func (o *Order) Len() int { return len(o.dests) }

func (o *Order) at(place int) routeset.Dest { return o.dests[place%len(o.dests)] }

// within yields the places that some paths have on a stretch, which goes round once at most. They come in any order,
// since it goes through the paths or the stretch, whichever is quicker.
func (o *Order) within(paths *roaring.Bitmap, from, to int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if uint64(3*(to-from)) < paths.GetCardinality() {
			for at := from; at < to && (!paths.Contains(uint32(o.at(at))) || yield(at)); {
				at++
			}
			return
		}
		first := from % o.Len()
		for d := range routeset.Dests(paths) {
			if int(d) >= o.Len() { // it was added after the shuffle
				return
			}
			at := from + int(o.places[d]) - first
			if at < from {
				at += o.Len()
			}
			if at < to && !yield(at) {
				return
			}
		}
	}
}
