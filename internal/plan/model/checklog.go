package model

import (
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// checkLog holds checks in the order of arrival, in one array without pointers, chained by path and by hop.
type checkLog struct {
	entries []logged
	// dropped is the serial number of the last entry that is gone. Those that came late may linger before the horizon.
	dropped serial
	horizon route.Time
	hops    route.Numbering
	byPath  [][]serial
	byHop   []hopChains
}

// serial numbers wrap around, so whoever follows one must see that it leads back, and to a check of the right path or hop.
type serial uint32

type logged struct {
	at  route.Time
	id  PathID
	hop uint32
	// onPath leads to the check before it on its path, and atHop to the last that the same hop answered as expected.
	onPath, atHop serial
	ttl           uint8
}

type hopChains struct {
	expected serial
	// odd lists the checks that the hop answered in place of another, or another in place of it.
	odd []serial
}

func grown[T any](s []T, index uint32) []T {
	return append(s, make([]T, max(int(index)+1-len(s), 0))...)
}

func (l *checkLog) number(hop route.Addr) uint32 {
	n := l.hops.Add(hop)
	l.byHop = grown(l.byHop, n)
	return n
}

// index is out of range for an entry that is gone.
func (l *checkLog) index(s serial) uint { return uint(s - l.dropped - 1) }

func (l *checkLog) add(id PathID, c Check, expected route.Addr) {
	l.byPath = grown(l.byPath, id.VP)
	l.byPath[id.VP] = grown(l.byPath[id.VP], id.Dest)
	e, s := logged{at: c.At, id: id, hop: l.number(c.Hop), ttl: c.TTL}, l.dropped+serial(len(l.entries)+1)
	e.onPath, l.byPath[id.VP][id.Dest] = l.byPath[id.VP][id.Dest], s
	if c.Hop == expected {
		e.atHop, l.byHop[e.hop].expected = l.byHop[e.hop].expected, s
	} else {
		for _, n := range [...]uint32{e.hop, l.number(expected)} {
			l.byHop[n].odd = append(l.byHop[n].odd, s)
		}
	}
	l.entries = append(l.entries, e)
}

func (l *checkLog) forget(horizon route.Time) {
	for l.horizon = horizon; len(l.entries) > 0 && l.entries[0].at < horizon; l.dropped++ {
		l.entries = l.entries[1:]
	}
	for i, h := range l.byHop {
		l.byHop[i].odd = slices.DeleteFunc(h.odd, func(s serial) bool { return l.index(s) >= uint(len(l.entries)) })
	}
}

func (l *checkLog) check(e *logged) Check {
	return Check{At: e.at, Hop: l.hops.Addrs()[e.hop], TTL: e.ttl}
}

func (l *checkLog) newest(id PathID) uint {
	if int(id.VP) >= len(l.byPath) || int(id.Dest) >= len(l.byPath[id.VP]) {
		return uint(len(l.entries))
	}
	return l.index(l.byPath[id.VP][id.Dest])
}

func (l *checkLog) has(id PathID) bool { return l.newest(id) < uint(len(l.entries)) }

// of returns a path's newest checks in order, built in buf.
func (l *checkLog) of(id PathID, buf []Check) []Check {
	for i, below := l.newest(id), uint(len(l.entries)); i < below && l.entries[i].id == id; i, below = l.index(l.entries[i].onPath), i {
		if e := &l.entries[i]; e.at >= l.horizon {
			buf = append(buf, l.check(e))
		}
	}
	slices.Reverse(buf)
	slices.SortFunc(buf, compareChecks)
	return slices.Delete(buf, 0, max(len(buf)-mostChecks, 0))
}

// at yields the checks that a hop answered against the path's first route, or should have by that and did not.
// If expected is set, it yields the others that it answered too.
func (l *checkLog) at(hop route.Addr, expected bool) iter.Seq2[PathID, Check] {
	return func(yield func(PathID, Check) bool) {
		n, known := l.hops.Find(hop)
		if !known {
			return
		}
		visit := func(i uint) bool {
			return l.entries[i].at < l.horizon || yield(l.entries[i].id, l.check(&l.entries[i]))
		}
		for _, s := range l.byHop[n].odd {
			if !visit(l.index(s)) {
				return
			}
		}
		i, below := l.index(l.byHop[n].expected), uint(len(l.entries))
		for expected && i < below && l.entries[i].hop == n && visit(i) {
			i, below = l.index(l.entries[i].atHop), i
		}
	}
}
