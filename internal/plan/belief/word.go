package belief

import (
	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Word is what the sites of one event have seen of each class of destinations, wherever they saw it.
// A change of policy picks its destinations once, and moves them at many routers.
type Word struct {
	upstreams func(atlas.Class) []alike.Upstream
	origins   map[atlas.Origin]Count
	// alike and ranked know a class by its first destination.
	alike map[routeset.Dest]Count
	stays []stay
	cones cones
	// ranked saves adding up a class's weights for each of its groups. A rank holds for one edition.
	ranked   map[routeset.Dest]*ranking
	edition  int32
	outdated bool
	news     news
}

type ranking struct {
	traits  []int32
	edition int32
	rank    rank
}

// NewWord returns a Word with no samples.
func NewWord(upstreams func(atlas.Class) []alike.Upstream) *Word {
	return &Word{
		upstreams: upstreams, origins: map[atlas.Origin]Count{}, alike: map[routeset.Dest]Count{},
		cones: newCones(), ranked: map[routeset.Dest]*ranking{}, edition: 1,
	}
}

func (w *Word) add(s Sample) {
	c, moved := s.Class, s.Moved
	if !moved {
		w.stays = append(w.stays, stay{c, s.At})
	}
	// A class has one say in the cones, and another if it moves after all.
	if was := w.alike[c.Alike]; was.Total() == 0 || moved && was.Moved == 0 {
		w.cones.learn(w.ranking(c).traits, moved)
		w.outdated = true
	}
	bump(w.origins, c.Origin, moved)
	bump(w.alike, c.Alike, moved)
}

// Refresh brings what is said of the cones up to date with the samples.
func (w *Word) Refresh() {
	if w.outdated {
		w.edition++
	}
	w.outdated = false
}

func (w *Word) ranking(c atlas.Class) *ranking {
	r := w.ranked[c.Alike]
	if r == nil {
		r = &ranking{traits: w.cones.traits(w.upstreams(c))}
		w.ranked[c.Alike] = r
	}
	return r
}

// rank returns what the ASes above a class say of it.
func (w *Word) rank(r *ranking) rank {
	if r.edition != w.edition {
		r.edition, r.rank = w.edition, w.cones.rank(r.traits)
	}
	return r.rank
}

func bump[K comparable](counts map[K]Count, key K, moved bool) {
	c := counts[key]
	c.Add(moved)
	counts[key] = c
}
