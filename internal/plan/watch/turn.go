package watch

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Turn goes round all of a vantage point's paths, which bounds how long any goes unchecked.
// A path's place in the round depends on nothing else, so it keeps its turn while others are added and removed.
type Turn struct {
	// Barren holds the paths that a trace has left with no route. Others that have none wait for their discovery, and take no turn.
	Barren *roaring.Bitmap
	// ahead holds the places that are left in the present leg of the round, in order. leg is the next one's number.
	ahead []place
	leg   place
	begun bool
}

// place is a destination's number times 2^32 over the golden ratio. That keeps neighbours in the numbering apart:
// they share an origin, and would all load the same routers.
type place uint32

const (
	golden, goldenInverse = 0x9e3779b9, 0x144cbc89
	// A round is listed in legs, to save memory. A place's top bits are its leg.
	legs, legShift = 16, 28
)

func placeOf(d routeset.Dest) place { return place(d) * golden }

func (p place) dest() routeset.Dest { return routeset.Dest(p * goldenInverse) }

// Paths returns how many take turns.
func (t *Turn) Paths(routes *routeset.Set) int {
	n := routes.Tracked().GetCardinality() - routes.Unrouted().GetCardinality()
	if t.Barren != nil {
		n += t.Barren.AndCardinality(routes.Unrouted())
	}
	return int(n)
}

// Next returns the next path, and false if there are none. It may be one that has just been removed.
func (t *Turn) Next(routes *routeset.Set, rng *rand.Rand) (routeset.Dest, bool) {
	if len(t.ahead) == 0 && t.Paths(routes) == 0 {
		return 0, false
	}
	if !t.begun {
		t.begin(routes, rng)
	}
	for len(t.ahead) == 0 {
		t.ahead, t.leg = t.places(routes, t.leg.holds), (t.leg+1)%legs
	}
	next := t.ahead[0]
	t.ahead = t.ahead[1:]
	return next.dest(), true
}

// Coming yields the next n paths, or fewer at the end of a leg.
func (t *Turn) Coming(n int) iter.Seq[routeset.Dest] {
	return func(yield func(routeset.Dest) bool) {
		for i := 0; i < min(n, len(t.ahead)) && yield(t.ahead[i].dest()); i++ {
		}
	}
}

// holds reports whether the leg of this number has a place.
func (p place) holds(o place) bool { return o>>legShift == p }

// places lists some, in order.
func (t *Turn) places(routes *routeset.Set, wanted func(place) bool) (places []place) {
	paths := roaring.AndNot(routes.Tracked(), routes.Unrouted())
	if t.Barren != nil {
		paths.Or(roaring.And(t.Barren, routes.Unrouted()))
	}
	for d := range routeset.Dests(paths) {
		if p := placeOf(d); wanted(p) {
			places = append(places, p)
		}
	}
	slices.Sort(places)
	return places
}

// begin finds the stretch of the round that has waited longest, so that a new leader carries on where the last one stopped.
func (t *Turn) begin(routes *routeset.Set, rng *rand.Rand) {
	const tries, run = 256, 4
	// Sorting all would take 30 ms, so only the beginning of each try's stretch is listed.
	const stretch, listed = 1 << 32 / tries, 16 * run * tries
	width := stretch * listed / t.Paths(routes)
	all := t.places(routes, func(p place) bool { return int(p%stretch) < width })
	if len(all) == 0 {
		t.begun = true
		return
	}
	oldest, from := route.Time(math.MaxInt64), 0
	for i, offset := 0, rng.IntN(len(all)); i < tries; i++ {
		at := (offset + i*len(all)/tries) % len(all)
		var times [run]route.Time
		for k := range times {
			_, times[k] = routes.Times(all[(at+k)%len(all)].dest())
		}
		// One path that has long been silent must not decide.
		if second := slices.Sorted(slices.Values(times[:]))[1]; second != 0 && second < oldest {
			oldest, from = second, (at+slices.IndexFunc(times[:], func(t route.Time) bool { return t <= second }))%len(all)
		}
	}
	leg := all[from] >> legShift
	t.ahead = slices.DeleteFunc(t.places(routes, leg.holds), func(p place) bool { return p < all[from] })
	t.leg, t.begun = (leg+1)%legs, true
}

// Stride returns a step that visits each of n places once in n steps, and spreads any run of steps evenly.
func Stride(n int) int {
	stride := int(float64(n)/math.Phi) + 1
	for gcd(stride, n) != 1 {
		stride++
	}
	return stride
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
