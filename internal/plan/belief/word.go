package belief

import (
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
)

// Word is what the sites of one event have seen of each class of destinations, wherever they saw it.
// A change of policy picks its destinations once, and moves them at many routers.
type Word struct {
	providers func(atlas.Origin) []route.ASN
	origins   map[atlas.Origin]Count
	alike     map[atlas.Class]Count
	// cones counts the origins under each provider, by what their first sample did.
	cones map[route.ASN]Count
	// leans saves looking through an origin's providers for each of its groups. It holds until Refresh.
	leans    map[atlas.Origin]lean
	outdated bool
}

// NewWord returns a Word with no samples.
func NewWord(providers func(atlas.Origin) []route.ASN) *Word {
	return &Word{providers: providers, origins: map[atlas.Origin]Count{}, alike: map[atlas.Class]Count{}, cones: map[route.ASN]Count{}, leans: map[atlas.Origin]lean{}}
}

func (w *Word) add(c atlas.Class, moved bool) {
	if was := w.origins[c.Origin]; was.Total() == 0 || moved && was.Moved == 0 {
		for _, as := range w.providers(c.Origin) {
			bump(w.cones, as, moved)
		}
		w.outdated = true
	}
	bump(w.origins, c.Origin, moved)
	bump(w.alike, c, moved)
}

// Refresh brings what is said of providers up to date with the samples.
func (w *Word) Refresh() {
	if w.outdated {
		clear(w.leans)
	}
	w.outdated = false
}

func bump[K comparable](counts map[K]Count, key K, moved bool) {
	c := counts[key]
	c.Add(moved)
	counts[key] = c
}

// forgetStays keeps only the moves.
func (w *Word) forgetStays() {
	dropStays(w.origins)
	dropStays(w.alike)
	clear(w.leans)
	for as, c := range w.cones {
		// The rate is worth keeping, but not the certainty.
		w.cones[as] = Count{c.Moved, min(c.Stayed, c.Moved/2+2)}
	}
}

func dropStays[K comparable](counts map[K]Count) {
	for key, c := range counts {
		if counts[key] = (Count{Moved: c.Moved}); c.Moved == 0 {
			delete(counts, key)
		}
	}
}

// cone returns how the origins under the most promising of an origin's providers lean.
func (w *Word) cone(o atlas.Origin) lean {
	l, known := w.leans[o]
	if !known {
		l = w.bestCone(o)
		w.leans[o] = l
	}
	return l
}

func (w *Word) bestCone(o atlas.Origin) lean {
	best := 0.0
	for _, as := range w.providers(o) {
		if c := w.cones[as]; c.Moved > 0 {
			best = max(best, c.Rate(0, 1))
		}
	}
	switch {
	case best > 0.85:
		return movedAlways
	case best > 0.6:
		return mostlyMoved
	case best > 0.25:
		return movedOnce
	case best > 0.05:
		return mostlyStayed
	}
	return unsampled
}
