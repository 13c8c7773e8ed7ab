package shard

import (
	"iter"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// changeIndex finds the paths whose courses may have left a hop, or broken off after it. It is not stored, and which others it has
// depends on when the replica started. So it is read only through leaving, which goes by the courses.
type changeIndex struct {
	// old is set while a sweep enters every course in young again, which is how stale paths go.
	young, old hopPaths
	renewing   bool
	since      route.Time
}

// beginSweep and endSweep enclose a visit to every course.
func (l *changeIndex) beginSweep(now route.Time) {
	if !l.renewing && now.Sub(l.since) > coursesKept {
		*l = changeIndex{old: l.young, renewing: true, since: now}
	}
}

func (l *changeIndex) endSweep() { l.old, l.renewing = hopPaths{}, false }

func (l *changeIndex) note(d routeset.Dest, c course) {
	for hop := range c.leftHops() {
		l.young.add(hop, d)
	}
}

func (v *VantagePoint) indexChanges(now route.Time) {
	v.changeIndex.since = now
	for d := range routeset.Dests(&v.courses.paths) {
		v.changeIndex.note(d, v.course(d))
	}
}

// leftHops visits the hops that a course's changes have left, or broken off after.
func (c course) leftHops() iter.Seq[route.Addr] {
	return func(yield func(route.Addr) bool) {
		for i := 1; i < len(c); i++ {
			for hop := range leftHops(c[i-1].route, c[i].route) {
				if c[i].how.differs() && !yield(hop) {
					return
				}
			}
		}
	}
}

func (c course) hasLeft(hop route.Addr) bool {
	for left := range c.leftHops() {
		if left == hop {
			return true
		}
	}
	return false
}

// leaving visits, in order, the paths that have a hop among their courses' leftHops. skip may be nil, and saves reading a course.
func (v *VantagePoint) leaving(hop route.Addr, skip func(routeset.Dest) bool) iter.Seq2[routeset.Dest, course] {
	return func(yield func(routeset.Dest, course) bool) {
		for d := range findPaths(hop, &v.changeIndex.young, &v.changeIndex.old) {
			if !v.courses.has(d) || skip != nil && skip(d) {
				continue
			}
			if c := v.course(d); c.hasLeft(hop) && !yield(d, c) {
				return
			}
		}
	}
}

// hopPaths is a set of pairs, each a hop's hash above a path. Most hops have one path, so a map of lists takes nine times the memory.
type hopPaths struct {
	sorted, recent []uint64
}

// mostRecent pairs wait to be merged into the rest.
const mostRecent = 256

// hashOf returns 32 bits. Package crc32 would move each hop to the heap.
func hashOf(hop route.Addr) uint64 {
	const golden = 0x9e3779b97f4a7c15
	return (order.Uint64(hop[:])*golden ^ order.Uint64(hop[8:])) * golden >> 32
}

func (s *hopPaths) add(hop route.Addr, d routeset.Dest) {
	pair := hashOf(hop)<<32 | uint64(d)
	if _, has := slices.BinarySearch(s.sorted, pair); has {
		return
	}
	if i, has := slices.BinarySearch(s.recent, pair); !has {
		s.recent = slices.Insert(s.recent, i, pair)
	}
	if len(s.recent) == mostRecent {
		s.merge()
	}
}

func (s *hopPaths) merge() {
	end := len(s.sorted)
	s.sorted = append(s.sorted, s.recent...)
	for i, pair := range slices.Backward(s.recent) {
		at, _ := slices.BinarySearch(s.sorted[:end], pair)
		copy(s.sorted[at+i+1:], s.sorted[at:end])
		s.sorted[at+i], end = pair, at
	}
	s.recent = s.recent[:0]
}

// findPaths visits, in order and once each, the paths that either set has under a hop's hash.
func findPaths(hop route.Addr, a, b *hopPaths) iter.Seq[routeset.Dest] {
	return func(yield func(routeset.Dest) bool) {
		hash, lists := hashOf(hop), [...][]uint64{a.sorted, a.recent, b.sorted, b.recent}
		for i, pairs := range lists {
			first, _ := slices.BinarySearch(pairs, hash<<32)
			lists[i] = pairs[first:]
		}
		for {
			least := uint64(math.MaxUint64)
			for _, pairs := range lists {
				if len(pairs) > 0 {
					least = min(least, pairs[0])
				}
			}
			if least == math.MaxUint64 || least>>32 != hash || !yield(routeset.Dest(least)) {
				return
			}
			for i, pairs := range lists {
				if len(pairs) > 0 && pairs[0] == least {
					lists[i] = pairs[1:]
				}
			}
		}
	}
}
