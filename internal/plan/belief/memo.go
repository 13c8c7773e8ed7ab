package belief

import "changewatch.dev/changewatch/internal/plan/atlas"

// A large site has a million groups, and between two assessments only a few of their origins are sampled.

// Memo saves looking up the witness of one row and class again. The zero value has none.
type Memo struct {
	// ranking is the number of its class in the word, once that has been ranked.
	ranking classNumber
	// at is the word's version, and epoch the model's.
	at       uint32
	epoch    uint16
	nearness Nearness
	lean     lean
}

// news holds the word's version at the latest sample of each origin. Origins share its places.
type news struct {
	version uint32
	// all is the version from which on origins tells.
	all     uint32
	origins []uint32
}

const newsBits = 14

func placeOf(o atlas.Origin) uint64 { return uint64(o) * 0x9e3779b97f4a7c15 >> (64 - newsBits) }

func (n *news) note(o atlas.Origin) {
	const few = 256 // most events are too small to be worth the memory
	if n.version++; n.origins != nil {
		n.origins[placeOf(o)] = n.version
	} else if n.all = n.version; n.version > few {
		n.origins = make([]uint32, 1<<newsBits)
	}
}

func (n *news) noteAll() { n.version, n.all = n.version+1, n.version+1 }

func (n *news) since(version uint32, o atlas.Origin) bool {
	return n.all > version || n.origins != nil && n.origins[placeOf(o)] > version
}

// recall returns the witness of the row and class that a memo is for.
func (m *Model) recall(memo *Memo, r Row, c atlas.Class) witness {
	if memo.epoch != m.epoch {
		memo.ranking = 0
	}
	if memo.epoch != m.epoch || m.word.news.since(memo.at, c.Origin) {
		n, count := m.Witness(r, c)
		memo.at, memo.epoch, memo.nearness, memo.lean = m.word.news.version, m.epoch, n, count.roughLean()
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
