package routeset

import (
	"iter"
	"math/bits"
	"slices"
)

// Map holds a value for each of some destinations. The zero value is empty.
//
// It is a hash table with linear probing. A lookup waits for memory once, where one in a map of Go's waits four times in turn.
// It gives back its room as it empties.
type Map[V any] struct {
	slots []slot[V] // a power of two
	count int
}

// slot holds one more than a destination, or zero if it is free.
type slot[V any] struct {
	after Dest
	value V
}

const fewestSlots = 8

// Len returns how many destinations have a value.
func (m *Map[V]) Len() int { return m.count }

func (m *Map[V]) home(after Dest) int {
	return int(uint64(after) * 0x9e3779b97f4a7c15 >> (bits.LeadingZeros64(uint64(len(m.slots))) + 1))
}

// find returns the index of d's slot, or of the free one where it belongs. There must be slots.
func (m *Map[V]) find(d Dest) int {
	i := m.home(d + 1)
	for m.slots[i].after != d+1 && m.slots[i].after != 0 {
		i = (i + 1) & (len(m.slots) - 1)
	}
	return i
}

// Get returns d's value, or the zero one.
func (m *Map[V]) Get(d Dest) (v V, ok bool) {
	if m.count == 0 {
		return v, false
	}
	s := &m.slots[m.find(d)]
	return s.value, s.after != 0
}

// Set gives d a value.
func (m *Map[V]) Set(d Dest, v V) {
	if 4*(m.count+1) > 3*len(m.slots) {
		m.resize(max(2*len(m.slots), fewestSlots))
	}
	s := &m.slots[m.find(d)]
	if s.after == 0 {
		m.count++
	}
	*s = slot[V]{d + 1, v}
}

// Delete removes d's value, if it has one.
func (m *Map[V]) Delete(d Dest) {
	if m.count == 0 {
		return
	}
	hole, mask := m.find(d), len(m.slots)-1
	if m.slots[hole].after == 0 {
		return
	}
	// A later slot moves into the hole unless that lies before its home.
	for i := (hole + 1) & mask; m.slots[i].after != 0; i = (i + 1) & mask {
		if (i-m.home(m.slots[i].after))&mask >= (i-hole)&mask {
			m.slots[hole], hole = m.slots[i], i
		}
	}
	m.slots[hole] = slot[V]{}
	if m.count--; m.count == 0 {
		m.slots = nil
	} else if 8*m.count < len(m.slots) && len(m.slots) > 8*fewestSlots {
		m.resize(len(m.slots) / 2)
	}
}

func (m *Map[V]) resize(size int) {
	old := m.slots
	m.slots = make([]slot[V], size)
	for _, s := range old {
		if s.after != 0 {
			m.slots[m.find(s.after-1)] = s
		}
	}
}

// All visits the values in no particular order. The map must not change meanwhile.
func (m *Map[V]) All() iter.Seq2[Dest, V] {
	return func(yield func(Dest, V) bool) {
		for _, s := range m.slots {
			if s.after != 0 && !yield(s.after-1, s.value) {
				return
			}
		}
	}
}

// Clone returns a copy.
func (m *Map[V]) Clone() Map[V] { return Map[V]{slices.Clone(m.slots), m.count} }

// Warm brings into the processor's cache the slots of those destinations that are marked. What it returns only keeps the compiler from dropping the reads.
//
//go:noinline
func (m *Map[V]) Warm(dests []Dest, marked Flag) (sum Dest) {
	for i := 0; i < len(dests) && m.count > 0; i++ {
		if marked.Has(dests[i]) {
			sum += m.slots[m.home(dests[i]+1)].after
		}
	}
	return sum
}
