package alike

import (
	"bytes"
	"cmp"
	"slices"
)

// mostAbove of a part's upstreams are kept, the nearest first.
const mostAbove = 48

// Merger makes one sorting of several, a little at a time. Destinations share a part unless more of the sortings
// tell them apart than noise explains: a silent hop can hide an AS, and stored routes are of different ages.
type Merger struct {
	from []*Sorting
	// next is the split of each that comes next.
	next []int
	// apart counts the destinations by how many sortings list them. The first pass fills it in, and the second divides.
	apart    []int
	dividing bool
	slack    int
	merged   Sorting

	// names are those listed for the origin in hand. votes has a row for each, with its part in each sorting.
	names []Name
	index map[Name]int
	votes []byte
	// splits has each sorting's of that origin, or nil.
	splits []*Split
	above  []Upstream
}

// Merge begins to merge some sortings.
func Merge(from []*Sorting) *Merger {
	m := &Merger{from: from, next: make([]int, len(from)), apart: make([]int, len(from)+2), index: map[Name]int{}, splits: make([]*Split, len(from))}
	for _, s := range from {
		m.merged.Dests = max(m.merged.Dests, s.Dests)
	}
	m.apart[0] = m.merged.Dests
	return m
}

// Step does about so many entries' worth of work. It returns the result once that is ready, and must not be called again.
func (m *Merger) Step(work int) *Sorting {
	for work > 0 {
		origin, more := m.nextOrigin()
		switch {
		case more && m.dividing:
			work -= m.read(origin) + m.divide(origin)
		case more:
			work -= m.read(origin)
			for i := range m.names {
				m.apart[0]--
				m.apart[m.listings(i)]++
			}
		case m.dividing:
			merged := m.merged
			merged.seal()
			return &merged
		default:
			m.dividing, m.slack = true, m.noise()
			clear(m.next)
		}
	}
	return nil
}

func (m *Merger) nextOrigin() (origin uint64, more bool) {
	for i, s := range m.from {
		if at := m.next[i]; at < len(s.Splits) && (!more || s.Splits[at].Origin < origin) {
			origin, more = s.Splits[at].Origin, true
		}
	}
	return origin, more
}

// read takes an origin in hand, and returns the work that it took.
func (m *Merger) read(origin uint64) (work int) {
	for _, name := range m.names {
		delete(m.index, name)
	}
	m.names, m.votes = m.names[:0], m.votes[:0]
	for i, s := range m.from {
		if m.splits[i] = nil; m.next[i] == len(s.Splits) || s.Splits[m.next[i]].Origin != origin {
			continue
		}
		m.splits[i] = &s.Splits[m.next[i]]
		for _, e := range m.splits[i].Apart {
			at, known := m.index[e.Name()]
			if !known {
				at, m.index[e.Name()] = len(m.names), len(m.names)
				m.names, m.votes = append(m.names, e.Name()), append(m.votes, make([]byte, len(m.from))...)
			}
			m.row(at)[i] = e.Part()
			work++
		}
		m.next[i]++
	}
	return work + len(m.from)/8 + 1
}

func (m *Merger) row(i int) []byte { return m.votes[i*len(m.from):][:len(m.from)] }

func (m *Merger) listings(i int) int { return len(m.from) - bytes.Count(m.row(i), []byte{0}) }

// noise returns in how many sortings two destinations may differ by chance. Most destinations are in their origin's
// main part, so chance makes a hump at the low end of the counts. Real differences are spread thinly over all the rest.
func (m *Merger) noise() int {
	thin, most, dests := min(2*len(m.from), 32), len(m.from)/3, m.merged.Dests
	hump := 0
	for within := m.apart[0]; hump < most && (2*within < dests || thin*m.apart[hump+1] > dests); within += m.apart[hump] {
		hump++
	}
	// Outside the main part, both destinations of a pair bring their own noise.
	return min(hump+hump/2, most)
}

// divide adds the origin in hand to the result, and returns the work that it took. The commonest rows found the parts.
func (m *Merger) divide(origin uint64) (work int) {
	type kind struct {
		row           []byte
		names, listed int
		part          uint8
	}
	var kinds []*kind
	byRow, of := map[string]*kind{}, make([]*kind, len(m.names))
	for i := range m.names {
		if of[i] = byRow[string(m.row(i))]; of[i] == nil {
			of[i] = &kind{row: m.row(i), listed: m.listings(i)}
			byRow[string(m.row(i))], kinds = of[i], append(kinds, of[i])
		}
		of[i].names++
	}
	slices.SortStableFunc(kinds, func(a, b *kind) int { return cmp.Or(b.names-a.names, a.listed-b.listed) })
	founders := [][]byte{make([]byte, len(m.from))}
	for _, k := range kinds {
		nearest := len(m.from) + 1
		for part, row := range founders {
			if n := differences(k.row, row); n < nearest {
				k.part, nearest = uint8(part), n
			}
		}
		if work += len(founders) * (len(m.from)/16 + 1); nearest > m.slack && len(founders) < MostParts {
			k.part, founders = uint8(len(founders)), append(founders, k.row)
		}
	}
	split := Split{Origin: origin}
	for i, name := range m.names {
		if of[i].part != 0 {
			split.Apart = append(split.Apart, name.In(of[i].part))
		}
	}
	for part, row := range founders {
		split.Above = append(split.Above, m.gather(uint8(part), row)...)
	}
	m.merged.Splits = append(m.merged.Splits, split)
	return work + 2*len(m.names) + 2*len(founders)*len(m.from)
}

// gather returns a part's upstreams: those of its part in each sorting. They hold until the next call.
func (m *Merger) gather(part uint8, row []byte) []Upstream {
	m.above = m.above[:0]
	for i, split := range m.splits {
		if split == nil {
			continue
		}
		for _, u := range split.Over(row[i]) {
			if !slices.Contains(m.above, u.of(part)) {
				m.above = append(m.above, u.of(part))
			}
		}
	}
	if m.above = Tidy(m.above); len(m.above) > mostAbove {
		slices.SortStableFunc(m.above, func(a, b Upstream) int { return cmp.Compare(a-a.AnyLength(), b-b.AnyLength()) })
		m.above = Tidy(m.above[:mostAbove])
	}
	return m.above
}

func differences(a, b []byte) (n int) {
	for i := range a {
		if a[i] != b[i] {
			n++
		}
	}
	return n
}
