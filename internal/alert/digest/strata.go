package digest

import (
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
)

// An even draw from a large round may miss its few dark paths, or make thousands of one. So those that were traced
// as cut off are read apart, and stand only for each other. journal/bugs/unreachable-by-sample.md has the reasons.

// CutShort counts the paths whose own traces of their new routes found them cut off.
func (s Sample) CutShort() (n uint32) {
	for _, m := range s {
		if m.basis == traced && m.broken() {
			n++
		}
	}
	return n
}

// With adds to an even sample, and to the paths that it was read from, some that were picked. Each stands for so many.
func (s Sample) With(paths, picked []*api.Path, oneIn uint32) (Sample, []*api.Path, error) {
	more, err := Read(picked)
	drawn := map[Name]int{}
	for i, m := range s {
		drawn[Name{m.vp, m.dest}] = i
	}
	for j, m := range more {
		i, has := drawn[Name{m.vp, m.dest}]
		if !has {
			m.added = true
			i, s, paths = len(s), append(s, m), append(paths, picked[j])
		}
		s[i].standsFor = float64(oneIn)
	}
	return s, paths, err
}

// Even returns the paths that were drawn evenly, which come first.
func (s Sample) Even() Sample {
	if i := slices.IndexFunc(s, func(m move) bool { return m.added }); i >= 0 {
		return s[:i]
	}
	return s
}

// shares returns for how many of so many paths each of the sample's stands.
func (s Sample) shares(paths uint32) func(*move) float64 {
	var apart, others float64
	for i := range s {
		if apart += s[i].standsFor; s[i].standsFor == 0 {
			others++
		}
	}
	all := float64(paths)
	return func(m *move) float64 {
		if m.standsFor > 0 {
			return m.standsFor * min(all/apart, 1)
		}
		return max(all-apart, 0) / others
	}
}

func whole(paths float64) uint32 { return uint32(math.Round(max(paths, 0))) }
