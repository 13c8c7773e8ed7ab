package atlas

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Origin names the destinations of one AS. Where the AS is not known, it names a /24 or a /48.
type Origin uint64

// OriginOf returns the origin of a destination that lies in an AS, which may be zero.
func OriginOf(dest route.Addr, as route.ASN) Origin {
	const noAS = 1 << 63
	switch {
	case as != 0:
		return Origin(as)
	case dest.IP().Is4():
		return Origin(noAS | binary.BigEndian.Uint64(dest[8:])>>8)
	}
	return Origin(noAS | 1<<62 | binary.BigEndian.Uint64(dest[:])>>16)
}

// AS returns the origin's AS, or zero.
func (o Origin) AS() route.ASN {
	if o>>32 != 0 {
		return 0
	}
	return route.ASN(o)
}

// Class places a destination among the others.
type Class struct {
	Origin Origin
	// Alike is the first of the origin's destinations that take the same AS paths as this one.
	Alike routeset.Dest
}

type classes struct {
	class  []Class // by Dest
	dests  map[Origin][]routeset.Dest
	sorted []routeset.Dest // by address, once a prefix has been asked for
	// own is how the shard's routes divide the origins. The classes also follow pooled, if that is set.
	own, pooled *alike.Sorting
	// parts has each destination's in those two.
	parts [][2]uint8
}

func (a *Atlas) classify(trees []*routeset.Tree, pause func()) {
	a.class, a.dests = make([]Class, a.table.Dests()), map[Origin][]routeset.Dest{}
	for d := range routeset.Dest(len(a.class)) {
		addr := a.table.Addr(d)
		o := OriginOf(addr, a.asOf(addr))
		if a.class[d].Origin, a.dests[o] = o, append(a.dests[o], d); d%nodesAtOnce == 0 {
			pause()
		}
	}
	var sortings []*alike.Sorting
	s := a.newSorter(pause)
	for _, t := range trees {
		if t.Paths() > 0 {
			sortings = append(sortings, s.sort(t, pause))
		}
	}
	for m := alike.Merge(sortings); a.own == nil; pause() {
		a.own = m.Step(8 * nodesAtOnce)
	}
	a.divide(pause)
}

// Sorting returns how the shard's own routes divide the origins, or nil if the atlas is blank.
func (a *Atlas) Sorting() *alike.Sorting { return a.own }

// Refine divides the classes by all shards' sorting too, which may be nil. It reports whether that was news.
// The shard's own always counts, since the pool's may be from before its latest routes.
func (a *Atlas) Refine(pooled *alike.Sorting, pause func()) bool {
	if a.own == nil || pooled == nil || pooled.ID() == a.pooled.ID() {
		return false
	}
	a.pooled = pooled
	a.divide(pause)
	return true
}

// Pooled reports whether the classes follow all shards' sorting.
func (a *Atlas) Pooled() bool { return a.pooled != nil }

func (a *Atlas) divide(pause func()) {
	parts := make([][2]uint8, len(a.class))
	a.spell(a.own, func(d routeset.Dest, part uint8) { parts[d][0] = part }, pause)
	if a.pooled != nil {
		a.spell(a.pooled, func(d routeset.Dest, part uint8) { parts[d][1] = part }, pause)
	}
	a.parts = parts
	var firsts []routeset.Dest
	done := 0
	for _, dests := range a.dests {
		firsts = firsts[:0]
		for _, d := range dests {
			i := slices.IndexFunc(firsts, func(first routeset.Dest) bool { return parts[first] == parts[d] })
			if i < 0 {
				i, firsts = len(firsts), append(firsts, d)
			}
			a.class[d].Alike = firsts[i]
		}
		if done++; done%(nodesAtOnce/4) == 0 {
			pause()
		}
	}
}

// spell gives the part of each destination that a sorting lists.
func (a *Atlas) spell(s *alike.Sorting, found func(routeset.Dest, uint8), pause func()) {
	for n, split := range s.Splits {
		if len(split.Apart) == 0 {
			continue
		}
		parts := make(map[alike.Name]uint8, len(split.Apart))
		for _, e := range split.Apart {
			parts[e.Name()] = e.Part()
		}
		for _, d := range a.dests[Origin(split.Origin)] {
			found(d, parts[alike.NameOf(a.table.Addr(d))])
		}
		if n%(nodesAtOnce/16) == 0 {
			pause()
		}
	}
}

// Class returns a destination's class.
func (a *Atlas) Class(d routeset.Dest) Class {
	if int(d) < len(a.class) {
		return a.class[d]
	}
	addr := a.table.Addr(d)
	return Class{OriginOf(addr, a.asOf(addr)), d}
}

// Dests returns an origin's destinations in order. The result is read-only.
func (a *Atlas) Dests(o Origin) []routeset.Dest { return a.dests[o] }

// Origins counts them all.
func (a *Atlas) Origins() int { return len(a.dests) }

// Upstreams returns the ASes from which stored routes descend to a class, in any shard, and its origin.
func (a *Atlas) Upstreams(c Class) []alike.Upstream {
	var above []alike.Upstream
	if int(c.Alike) < len(a.parts) {
		parts := a.parts[c.Alike]
		above = slices.Concat(a.own.Of(uint64(c.Origin)).Over(parts[0]), a.pooled.Of(uint64(c.Origin)).Over(parts[1]))
	}
	for i, u := range above {
		above[i] = u.Anyone()
	}
	if as := c.Origin.AS(); as != 0 {
		above = append(above, alike.UpstreamOf(0, as, 0)) // it may be a provider itself
	}
	return alike.Tidy(above)
}

// In returns the destinations in a prefix. The result is read-only.
func (a *Atlas) In(prefix netip.Prefix) []routeset.Dest {
	if len(a.sorted) != a.table.Dests() {
		for d := len(a.sorted); d < a.table.Dests(); d++ {
			a.sorted = append(a.sorted, routeset.Dest(d))
		}
		slices.SortFunc(a.sorted, func(x, y routeset.Dest) int { return a.table.Addr(x).Compare(a.table.Addr(y)) })
	}
	from, _ := slices.BinarySearchFunc(a.sorted, route.AddrOf(prefix.Masked().Addr()), func(d routeset.Dest, first route.Addr) int { return a.table.Addr(d).Compare(first) })
	rest := a.sorted[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !prefix.Contains(a.table.Addr(rest[i]).IP()) })]
}
