package shard

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// mark notes a row of a path that its route in memory does not tell of. It lasts as long as the rows of its day.
type mark struct {
	place
	day day
}

// marks holds one for each of some paths.
type marks struct {
	of      map[routeset.Dest]mark
	unsaved bool
}

func (m *marks) set(d routeset.Dest, k mark) {
	if m.of == nil {
		m.of = map[routeset.Dest]mark{}
	}
	m.of[d], m.unsaved = k, true
}

// forget drops those from before a day.
func (m *marks) forget(first day) {
	n := len(m.of)
	maps.DeleteFunc(m.of, func(_ routeset.Dest, k mark) bool { return k.day < first })
	if m.unsaved = m.unsaved || len(m.of) < n; len(m.of) == 0 {
		m.of = nil
	}
}

// capture returns nil if nothing has changed since it was last called.
func (m *marks) capture() func() []byte {
	if !m.unsaved {
		return nil
	}
	m.unsaved = false
	of := maps.Clone(m.of)
	return func() []byte {
		var w blob.Writer
		w.Len(len(of))
		for _, d := range slices.Sorted(maps.Keys(of)) {
			for _, n := range [...]uint64{uint64(d), uint64(of[d].at), uint64(of[d].tier), of[d].weight, uint64(of[d].day)} {
				w.Uint(n)
			}
		}
		return w
	}
}

func (m *marks) decode(value []byte) error {
	in := blob.NewReader(value)
	for range in.Len() {
		m.set(routeset.Dest(in.Uint()), mark{place{route.Time(in.Uint()), tier(in.Uint()), in.Uint()}, day(in.Uint())})
	}
	m.unsaved = false
	return in.End()
}
