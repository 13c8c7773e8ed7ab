package routeset

const pageSize = 256

// paged is an array indexed by Dest. Only the pages in use take memory, because a vantage point
// with its own destination list uses a narrow range of the shard's numbers.
// They are all in one block: as objects of their own, they were half of all that the collector had to mark.
type paged[T any] struct {
	directory
	pages [][pageSize]T
}

// directory gives the pages in use their places, in the order in which they come.
type directory struct {
	places []uint32 // one more than each page's place, or zero
	used   uint32
	// The first inOrder of them follow each other from page first on, as all do after an import. Finding those reads no more memory.
	first, inOrder uint32
}

func (dir *directory) place(i int) (place uint32, used bool) {
	if place = uint32(i) - dir.first; place < dir.inOrder {
		return place, true
	}
	if i >= len(dir.places) {
		return 0, false
	}
	return dir.places[i] - 1, dir.places[i] != 0
}

// add gives the next place to a page that has none.
func (dir *directory) add(i int) (place uint32) {
	if i >= len(dir.places) {
		dir.places = append(dir.places, make([]uint32, i+1-len(dir.places))...)
	}
	if dir.used == 0 {
		dir.first = uint32(i)
	}
	if dir.inOrder == dir.used && uint32(i) == dir.first+dir.used {
		dir.inOrder++
	}
	dir.used++
	dir.places[i] = dir.used
	return dir.used - 1
}

// page returns nil for a page that is not in use.
func (p *paged[T]) page(i int) *[pageSize]T {
	if place, used := p.place(i); used {
		return &p.pages[place]
	}
	return nil
}

func (p *paged[T]) get(d Dest) (v T) {
	if place, used := p.place(int(d / pageSize)); used {
		v = p.pages[place][d%pageSize]
	}
	return v
}

// open returns a page, which it takes into use if need be.
func (p *paged[T]) open(i int) *[pageSize]T {
	place, used := p.place(i)
	if !used {
		place, p.pages = p.add(i), append(p.pages, [pageSize]T{})
	}
	return &p.pages[place]
}

// Marks is a set of destinations. It takes more room than a roaring bitmap, but one read tells whether it has one.
type Marks struct {
	words paged[uint64]
	count int
}

// Has reports whether d is in the set.
func (m *Marks) Has(d Dest) bool { return m.words.get(d/64)>>(d%64)&1 != 0 }

// Set puts d in the set, or takes it out.
func (m *Marks) Set(d Dest, in bool) {
	if m.Has(d) == in {
		return
	}
	m.words.open(int(d / 64 / pageSize))[d/64%pageSize] ^= 1 << (d % 64)
	if in {
		m.count++
	} else if m.count--; m.count == 0 {
		*m = Marks{}
	}
}

// dense returns a copy in the form that roaring.FromDense takes.
func (m *Marks) dense() []uint64 {
	words := make([]uint64, len(m.words.places)*pageSize)
	for i := range m.words.places {
		if page := m.words.page(i); page != nil {
			copy(words[i*pageSize:], page[:])
		}
	}
	return words
}
