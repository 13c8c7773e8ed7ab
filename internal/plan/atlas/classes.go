package atlas

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"sort"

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
	class     []Class // by Dest
	dests     map[Origin][]routeset.Dest
	providers map[Origin][]route.ASN
	sorted    []routeset.Dest // by address, once a prefix has been asked for
}

// signature has a byte of hash for the AS path from each of a few vantage points.
type signature uint64

const signers = 8

// differences counts the vantage points at which two signatures differ.
func (s signature) differences(o signature) int {
	x := uint64(s ^ o)
	x |= x >> 4
	x |= x >> 2
	return bits.OnesCount64((x | x>>1) & 0x0101010101010101)
}

func (a *Atlas) classify(trees []*routeset.Tree, pause func()) {
	a.class, a.dests, a.providers = make([]Class, a.table.Dests()), map[Origin][]routeset.Dest{}, map[Origin][]route.ASN{}
	for d := range routeset.Dest(len(a.class)) {
		addr := a.table.Addr(d)
		o := OriginOf(addr, a.asOf(addr))
		if a.class[d].Origin, a.dests[o] = o, append(a.dests[o], d); d%nodesAtOnce == 0 {
			pause()
		}
	}
	signatures := make([]signature, len(a.class))
	for i, t := range trees {
		a.sign(t, 8*i, signatures, pause)
	}
	// With enough vantage points, one that differs is a stale import more often than a policy.
	slack := len(trees) / signers
	var firsts []routeset.Dest
	for _, dests := range a.dests {
		firsts = firsts[:0]
		pause()
		for _, d := range dests {
			i := slices.IndexFunc(firsts, func(first routeset.Dest) bool { return signatures[d].differences(signatures[first]) <= slack })
			if i < 0 {
				i, firsts = len(firsts), append(firsts, d)
			}
			a.class[d].Alike = firsts[i]
		}
	}
}

// sign hashes each path's ASes, short of its origin, whose routers may or may not show.
func (a *Atlas) sign(t *routeset.Tree, shift int, signatures []signature, pause func()) {
	type prefix struct {
		last          route.ASN
		before, whole uint32
	}
	prefixes := make([]prefix, t.Nodes())
	for n := routeset.Node(1); int(n) < t.Nodes(); n++ {
		p := prefixes[t.Parent(n)]
		if as := a.hop(t.HopID(n)).as; as != 0 && as != p.last {
			p = prefix{as, p.whole, (p.whole ^ uint32(as)) * 0x9e3779b1}
		}
		if prefixes[n] = p; n%nodesAtOnce == 0 {
			pause()
		}
	}
	for pos := range routeset.Pos(t.Paths()) {
		p, d := prefixes[t.Leaf(pos)], t.Dest(pos)
		if p.last == a.class[d].Origin.AS() {
			p.whole = p.before
		}
		if signatures[d] |= signature(p.whole>>24) << shift; pos%nodesAtOnce == 0 {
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

// Providers returns the last few ASes by which stored routes reach an origin. The result is read-only.
func (a *Atlas) Providers(o Origin) []route.ASN {
	const depth, most = 2, 6
	found, known := a.providers[o]
	if known || len(a.dests[o]) == 0 {
		return found
	}
	for i, set := range a.sets[:min(len(a.sets), signers)] {
		t := set.Tree()
		pos, ok := t.Pos(a.dests[o][i%len(a.dests[o])])
		if !ok {
			continue
		}
		last, up := o.AS(), 0
		for n := t.Leaf(pos); n != 0 && up < depth; n = t.Parent(n) {
			if as := a.hop(t.HopID(n)).as; as != 0 && as != last {
				if last, up = as, up+1; len(found) < most && !slices.Contains(found, as) {
					found = append(found, as)
				}
			}
		}
	}
	if o.AS() != 0 {
		found = append(found, o.AS()) // it may be a provider itself
	}
	a.providers[o] = found
	return found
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
