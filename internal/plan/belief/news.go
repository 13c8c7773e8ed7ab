package belief

import "changewatch.dev/changewatch/internal/plan/atlas"

// A large site has a million groups, and a sample changes the evidence on a few. Most change its kind for none.

// Memo saves looking up the witness of one row and class again. The zero value has none.
// It must be forgotten whenever the model's news touches them.
type Memo struct {
	// ranking is the number of its class in the word, once that has been ranked.
	ranking  classNumber
	known    bool
	nearness Nearness
	lean     lean
}

// News is what samples have lately changed. It may name a little more than that.
type News struct {
	// All says that no memo holds.
	All                    bool
	origins, legs, sources filter
}

// filter is a set of numbers, which share its bits.
type filter [1 << (filterBits - 6)]uint64

const filterBits = 15

func bitOf(n uint64) uint64 { return n * 0x9e3779b97f4a7c15 >> (64 - filterBits) }

func (f *filter) add(n uint64)      { f[bitOf(n)/64] |= 1 << (bitOf(n) % 64) }
func (f *filter) has(n uint64) bool { return f[bitOf(n)/64]&(1<<(bitOf(n)%64)) != 0 }

// unread is the news that a model has yet to give.
type unread struct {
	all           bool
	origins       []atlas.Origin
	legs, sources []uint32
	// heard is how much of the word's it has given.
	heard int
}

// TakeNews fills in what has changed since the last call.
func (m *Model) TakeNews(n *News) {
	u := m.unread
	*n = News{All: u.all || u.heard < m.word.voided}
	for _, origins := range [...][]atlas.Origin{u.origins, m.word.news[u.heard:]} {
		for i := 0; i < len(origins) && !n.All; i++ {
			n.origins.add(uint64(origins[i]))
		}
	}
	for _, l := range u.legs {
		n.legs.add(uint64(l))
	}
	for _, s := range u.sources {
		n.sources.add(uint64(s))
	}
	m.unread = unread{origins: u.origins[:0], legs: u.legs[:0], sources: u.sources[:0], heard: len(m.word.news)}
}

// Touches reports whether a row's paths to an origin may have another witness, or stand otherwise on their leg or with their source,
// and forgets their memo if so. The estimates of the others only drift with the site's record.
func (n *News) Touches(r Row, o atlas.Origin, memo *Memo) bool {
	if n.All {
		*memo = Memo{}
	} else if n.origins.has(uint64(o)) || n.legs.has(uint64(r.leg)) || n.sources.has(uint64(r.source)) {
		memo.known = false
	}
	return !memo.known
}

// turns reports whether one more sample changes the lean that a count has as a witness.
func (c Count) turns(moved bool) bool {
	was := c.roughLean()
	c.Add(moved)
	return c.roughLean() != was
}

// recall returns the witness of the row and class that a memo is for.
func (m *Model) recall(memo *Memo, r Row, c atlas.Class) witness {
	if !memo.known {
		n, count := m.Witness(r, c)
		memo.known, memo.nearness, memo.lean = true, n, count.roughLean()
	}
	w := witness{Nearness: memo.nearness, lean: memo.lean}
	if m.ranks(w.Nearness) {
		if memo.ranking == 0 {
			memo.ranking = m.word.ranking(c)
		}
		w.rank = m.word.rank(memo.ranking)
	}
	return w
}
