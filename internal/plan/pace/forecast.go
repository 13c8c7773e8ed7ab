package pace

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Hit is some probes, or a chance of one, that end at a hop of a router.
type Hit struct {
	Router, Hop route.Addr
	Probes      float64
}

// Forecast learns where the probes of like orders end that no stored route foretold. The zero value is ready to use.
type Forecast struct {
	// hits holds the mean for one order, the largest first.
	hits   []Hit
	orders int
}

// Note takes in one order's unforeseen probes.
func (f *Forecast) Note(hits []Hit) {
	const memory, most = 32, 12
	f.orders = min(f.orders+1, memory)
	weight := 1 / float64(f.orders)
	for i := range f.hits {
		f.hits[i].Probes *= 1 - weight
	}
	for _, h := range hits {
		if i := slices.IndexFunc(f.hits, func(o Hit) bool { return o.Router == h.Router }); i >= 0 {
			f.hits[i].Probes += weight * h.Probes
		} else {
			f.hits = append(f.hits, Hit{h.Router, h.Hop, weight * h.Probes})
		}
	}
	slices.SortStableFunc(f.hits, func(a, b Hit) int { return cmp.Compare(b.Probes, a.Probes) })
	f.hits = f.hits[:min(len(f.hits), 2*most)]
}

// Cold reports whether it has heard of too few orders to foretell the next.
func (f *Forecast) Cold() bool { return f.orders < 8 }

// Hits returns the routers that get a fair part of the probes, and how many for each order. The result is read-only.
func (f *Forecast) Hits() []Hit {
	const slight = 0.04
	if f == nil {
		return nil
	}
	n := 0
	for n < len(f.hits) && f.hits[n].Probes >= slight {
		n++
	}
	return f.hits[:n]
}
