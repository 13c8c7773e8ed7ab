package watch

import (
	"math"
	"math/rand/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Turn goes round all of a vantage point's paths, which bounds how long any goes unchecked.
// It strides, since neighbours in the numbering share an origin, and would all load the same routers.
type Turn struct {
	at, stride, of uint64
}

// Next returns the next path, and false if there are none.
func (t *Turn) Next(routes *routeset.Set, rng *rand.Rand) (routeset.Dest, bool) {
	n := routes.Tracked().GetCardinality()
	if n == 0 {
		return 0, false
	}
	if n != t.of {
		t.begin(routes, n, rng)
	}
	t.at = (t.at + t.stride) % n
	return t.dest(routes, t.at), true
}

func (t *Turn) dest(routes *routeset.Set, at uint64) routeset.Dest {
	d, _ := routes.Tracked().Select(uint32(at))
	return routeset.Dest(d)
}

// begin finds the stretch of the round that has waited longest, so that a new leader carries on where the last one stopped.
func (t *Turn) begin(routes *routeset.Set, n uint64, rng *rand.Rand) {
	const tries, run = 64, 4
	t.of, t.stride = n, uint64(Stride(int(n)))
	oldest := route.Time(math.MaxInt64)
	for range tries {
		at, first := rng.Uint64N(n), route.Time(math.MaxInt64)
		for i := range uint64(run) {
			_, checked := routes.Times(t.dest(routes, (at+i*t.stride)%n))
			first = min(first, checked)
		}
		if first < oldest {
			oldest, t.at = first, at
		}
	}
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
