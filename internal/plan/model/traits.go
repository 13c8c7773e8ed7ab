package model

import (
	"math/bits"

	"changewatch.dev/changewatch/internal/route"
)

// A path has these traits at a link.
const (
	vantage = iota
	source  // the ASes before the link
	entry   // the hop by which it entered the link's AS
	before  // the hop before the link
	after   // the hop after it
	exit    // the first hop beyond the link's AS
	leg     // all the hops from entry to exit
	nextAS
	onward // the ASes between the link and the origin
	origin
	class
	dest
	link
	traits
)

// Traits are hashes of what may decide whether a path leaves a link.
type Traits [traits]uint32

func (l Link) trait() uint32 { return mixHops(uint32(l.Way), l.Hop, l.From) }

// traitsOf returns the traits of a path whose route crosses a link at a TTL.
func (b *Board) traitsOf(p *Path, l Link, r route.Route, ttl int) Traits {
	t := Traits{vantage: hashVP(p.VP), origin: p.Class.Origin, class: mix(p.Class.Origin, p.Class.Alike), dest: p.Class.Dest}
	t[link] = l.trait()
	var hops [route.MaxHops]route.Addr
	var ases [route.MaxHops]route.ASN
	n, at := 0, 0
	for i, hop := range r.Hops {
		if i+1 == ttl {
			at = n
		} else if !hop.Answers() || i+1 == len(r.Hops) && r.Stop == route.Reached {
			continue
		}
		hops[n], ases[n] = hop, b.origins.Of(hop)
		n++
	}
	// A link between two ASes is numbered from either side, so the leg begins in the AS of the hop before.
	near := max(at-1, 0)
	first, last := near, at
	for first > 0 && ases[first] == ases[near] {
		first--
	}
	for last < n-1 && ases[last] == ases[at] {
		last++
	}
	t[entry], t[before], t[after] = mixHops(0, hops[first]), mixHops(0, hops[near]), mixHops(0, hops[min(at+1, n-1)])
	t[exit], t[leg], t[nextAS] = mixHops(0, hops[last]), mixHops(0, hops[first:last+1]...), uint32(ases[last])
	for i, as := range ases[:n] {
		switch {
		case i > 0 && as == ases[i-1]:
		case i <= first:
			t[source] = mix(t[source], uint32(as))
		case i > at && uint32(as) != p.Class.Origin:
			t[onward] = mix(t[onward], uint32(as))
		}
	}
	return t
}

// Likeness is a set of traits, one bit for each. Paths that agree in all of them are peers.
type Likeness uint16

// here is the likeness of the paths at one link.
const here Likeness = 1 << link

// likenesses begins with the three by which a destination can be new, widest first.
var likenesses = [...]Likeness{
	1 << origin, 1 << class, 1 << dest, 1 << source, 1 << vantage, 1 << onward, 1<<source | 1<<onward, 1<<source | 1<<class, 1<<entry | 1<<exit,
	here, here | 1<<before, here | 1<<after, here | 1<<entry, here | 1<<exit, here | 1<<source, here | 1<<nextAS, here | 1<<onward, here | 1<<origin, here | 1<<class,
	here | 1<<before | 1<<exit, here | 1<<entry | 1<<after, 1 << leg, 1<<leg | 1<<onward, 1<<leg | 1<<class,
}

func (l Likeness) of(t *Traits) (h uint32) {
	for ; l != 0; l &= l - 1 {
		h = mix(h, t[bits.TrailingZeros16(uint16(l))])
	}
	return h
}
