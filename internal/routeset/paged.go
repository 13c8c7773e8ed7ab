package routeset

const pageSize = 256

// paged is an array indexed by Dest. Only the pages in use take memory, because a vantage point
// with its own destination list uses a narrow range of the shard's numbers.
type paged[T any] []*[pageSize]T

func (p paged[T]) get(d Dest) (v T) {
	if i := int(d / pageSize); i < len(p) && p[i] != nil {
		v = p[i][d%pageSize]
	}
	return v
}

func (p *paged[T]) set(d Dest, v T) {
	i := int(d / pageSize)
	if i >= len(*p) {
		*p = append(*p, make(paged[T], i+1-len(*p))...)
	}
	if (*p)[i] == nil {
		(*p)[i] = new([pageSize]T)
	}
	(*p)[i][d%pageSize] = v
}

// marks is a set of destinations. It takes more room than a roaring bitmap, but one read tells whether it has one.
type marks struct {
	words paged[uint64]
	count int
}

func (m *marks) has(d Dest) bool { return m.words.get(d/64)>>(d%64)&1 != 0 }

func (m *marks) set(d Dest, in bool) {
	if m.has(d) == in {
		return
	}
	m.words.set(d/64, m.words.get(d/64)^1<<(d%64))
	if in {
		m.count++
	} else {
		m.count--
	}
}

// dense returns a copy in the form that roaring.FromDense takes.
func (m *marks) dense() []uint64 {
	words := make([]uint64, len(m.words)*pageSize)
	for i, page := range m.words {
		if page != nil {
			copy(words[i*pageSize:], page[:])
		}
	}
	return words
}
