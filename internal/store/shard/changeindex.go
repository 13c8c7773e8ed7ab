package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// changeIndex finds the paths that may have left a hop, or broken off after it, within coursesKept.
// It only narrows a search of their courses, from which it is rebuilt after a restart.
type changeIndex struct {
	young, old hopPaths
	since      route.Time
}

func (l *changeIndex) age(now route.Time) {
	if now.Sub(l.since) > coursesKept {
		*l = changeIndex{old: l.young, since: now}
	}
}

func (l *changeIndex) note(d routeset.Dest, old, next route.Route) {
	for hop := range leftHops(old, next) {
		l.young.add(hop, d)
	}
}

// find appends a hop's paths, some perhaps twice.
func (l *changeIndex) find(found []routeset.Dest, hop route.Addr) []routeset.Dest {
	return l.old.find(l.young.find(found, hop), hop)
}

func (v *VantagePoint) indexChanges(now route.Time) {
	v.changeIndex.since = now
	for d := range routeset.Dests(&v.courses.paths) {
		c := v.course(d)
		for i := 1; i < len(c); i++ {
			v.changeIndex.note(d, c[i-1].route, c[i].route)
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

func (s *hopPaths) find(found []routeset.Dest, hop route.Addr) []routeset.Dest {
	hash := hashOf(hop)
	for _, pairs := range [...][]uint64{s.sorted, s.recent} {
		for i, _ := slices.BinarySearch(pairs, hash<<32); i < len(pairs) && pairs[i]>>32 == hash; i++ {
			found = append(found, routeset.Dest(pairs[i]))
		}
	}
	return found
}
