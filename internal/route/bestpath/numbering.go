package bestpath

import "maps"

// numbering gives values small numbers, from one on.
type numbering[T comparable] struct {
	numbers map[T]uint32
	values  []T
	free    []uint32
	// kept is how many were left by the last keep.
	kept int
}

func (m *numbering[T]) number(v T) uint32 {
	if n, ok := m.numbers[v]; ok {
		return n
	}
	if m.numbers == nil {
		m.numbers, m.values = map[T]uint32{}, make([]T, 1)
	}
	n := uint32(len(m.values))
	if last := len(m.free) - 1; last >= 0 {
		n, m.free = m.free[last], m.free[:last]
		m.values[n] = v
	} else {
		m.values = append(m.values, v)
	}
	m.numbers[v] = n
	return n
}

// crowded reports whether so many are new that a keep is worth its time.
func (m *numbering[T]) crowded() bool { return len(m.numbers) > 2*m.kept+1<<20 }

// keep frees all numbers but those in use.
func (m *numbering[T]) keep(used []bool) {
	maps.DeleteFunc(m.numbers, func(_ T, n uint32) bool {
		if !used[n] {
			var none T
			m.values[n], m.free = none, append(m.free, n)
		}
		return !used[n]
	})
	m.kept = len(m.numbers)
}
