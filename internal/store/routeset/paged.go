package routeset

import "github.com/RoaringBitmap/roaring/v2"

const pageSize = 256

// paged is an array indexed by Dest. Only the pages in use take memory, because a vantage point
// with its own destination list uses a narrow range of the shard's numbers.
// They are all in one block: as objects of their own, they were half of all that the collector had to mark.
type paged[T any] struct {
	places []uint32 // one more than each page's index in pages, or zero
	pages  [][pageSize]T
}

// page returns nil for a page that is not in use.
func (p *paged[T]) page(i int) *[pageSize]T {
	if i >= len(p.places) || p.places[i] == 0 {
		return nil
	}
	return &p.pages[p.places[i]-1]
}

func (p *paged[T]) get(d Dest) (v T) {
	if i := int(d / pageSize); i < len(p.places) && p.places[i] != 0 {
		v = p.pages[p.places[i]-1][d%pageSize]
	}
	return v
}

// open returns a page, which it takes into use if need be.
func (p *paged[T]) open(i int) *[pageSize]T {
	if i >= len(p.places) {
		p.places = append(p.places, make([]uint32, i+1-len(p.places))...)
	}
	if p.places[i] == 0 {
		p.pages = append(p.pages, [pageSize]T{})
		p.places[i] = uint32(len(p.pages))
	}
	return &p.pages[p.places[i]-1]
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

// AddAll puts some destinations in the set.
func (m *Marks) AddAll(paths *roaring.Bitmap) {
	var page *[pageSize]uint64
	at := -1
	for d := range Dests(paths) {
		if i := int(d / 64 / pageSize); i != at {
			at, page = i, m.words.open(i)
		}
		word := &page[d/64%pageSize]
		m.count += int(^*word >> (d % 64) & 1)
		*word |= 1 << (d % 64)
	}
}

// Warm brings into the processor's cache what Has will read of the paths. What it returns only keeps the compiler from dropping the reads.
//
//go:noinline
func (m *Marks) Warm(wants []Want) (sum uint64) {
	for i := 0; i < len(wants) && m.count > 0; i++ {
		sum += m.words.get(wants[i].Dest / 64)
	}
	return sum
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
