package belief

import (
	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
)

// Word is what the sites of one event have seen of each class of destinations, wherever they saw it.
// A change of policy picks its destinations once, and moves them at many routers.
type Word struct {
	upstreams func(atlas.Class) []alike.Upstream
	origins   map[atlas.Origin]Count
	// numbers knows a class by its first destination.
	numbers numbers
	classes []class
	stays   []stay
	cones   cones
	// traits has those of all the classes that have been ranked. A rank holds for one edition.
	traits   []int32
	edition  int32
	outdated bool
	// news lists the origins whose counts have changed their lean. Memos from before voided of them do not hold.
	news   []atlas.Origin
	voided int
	// version changes with each sample at any site, and is never zero.
	version int
}

type class struct {
	Count
	traits span
	// rank saves adding up its weights for each of its groups.
	edition int32
	rank    rank
}

// NewWord returns a Word with no samples.
func NewWord(upstreams func(atlas.Class) []alike.Upstream) *Word {
	return &Word{
		upstreams: upstreams, origins: map[atlas.Origin]Count{}, classes: make([]class, 1),
		cones: newCones(), edition: 1, version: 1,
	}
}

func (w *Word) number(c atlas.Class) classNumber {
	n := w.numbers.of(c.Alike)
	if n == 0 {
		n, w.classes = classNumber(len(w.classes)), append(w.classes, class{})
		w.numbers.set(c.Alike, n)
	}
	return n
}

func (w *Word) alike(c atlas.Class) Count { return w.classes[w.numbers.of(c.Alike)].Count }

func (w *Word) add(s Sample) {
	c, moved := s.Class, s.Moved
	if !moved {
		w.stays = append(w.stays, stay{c, s.At})
	}
	// A class has one say in the cones, and another if it moves after all.
	n := w.number(c)
	if was := w.classes[n].Count; was.Total() == 0 || moved && was.Moved == 0 {
		w.cones.learn(w.traitsOf(w.ranking(c)), moved)
		w.outdated = true
	}
	origin := w.origins[c.Origin]
	if origin.turns(moved) || w.classes[n].turns(moved) {
		w.news = append(w.news, c.Origin)
	}
	w.classes[n].Add(moved)
	origin.Add(moved)
	w.origins[c.Origin] = origin
}

// Refresh brings what is said of the cones up to date with the samples.
func (w *Word) Refresh() {
	if w.outdated {
		w.edition++
	}
	w.outdated = false
}

// ranking returns the number of a class, and sees to it that this has its traits.
func (w *Word) ranking(c atlas.Class) classNumber {
	n := w.number(c)
	if t := &w.classes[n].traits; t.len == 0 {
		t.start = uint32(len(w.traits))
		w.traits = w.cones.appendTraits(w.traits, w.upstreams(c))
		t.len = uint32(len(w.traits)) - t.start
	}
	return n
}

func (w *Word) traitsOf(n classNumber) []int32 {
	t := w.classes[n].traits
	return w.traits[t.start:][:t.len]
}

// rank returns what the ASes above a class say of it.
func (w *Word) rank(n classNumber) rank {
	c := &w.classes[n]
	if c.edition != w.edition {
		c.edition, c.rank = w.edition, w.cones.rank(w.traitsOf(n))
	}
	return c.rank
}
