// Package alike finds the destinations of each origin that are routed alike from everywhere, and the ASes above them.
//
// Two announcements of one origin often take the same ASes from dozens of vantage points, and hardly ever from all.
// So each vantage point's routes give a Sorting, a shard merges those of its vantage points, and the pool those of the shards.
package alike

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Sorting divides each origin's destinations into parts. It never changes once it is made.
type Sorting struct {
	// Digest is a hash of the rest, and never zero.
	Digest uint64 `cbor:"1,keyasint"`
	// Dests counts the destinations that could be set apart: all but one of each origin.
	Dests int `cbor:"2,keyasint"`
	// Splits are in the order of their origins.
	Splits []Split `cbor:"3,keyasint,omitempty"`
}

// Split is the parts of one origin.
type Split struct {
	_      struct{} `cbor:",toarray"`
	Origin uint64
	// Apart lists the destinations that are not in its main part.
	Apart []Entry
	// Above is in order, so each part's lie together.
	Above []Upstream
}

// MostParts of one origin are told apart. It bounds the work on an origin whose routes are all noise.
const MostParts = 64

// Upstream is an AS from which some route descends to a part, and how many ASes long the shortest such descent is.
// From the top, it has six bits of part, 23 of AS and three of length. ASes that share those are taken for one.
type Upstream uint32

// UpstreamOf returns one. The origin's own providers have a length of 1.
func UpstreamOf(part uint8, as route.ASN, length int) Upstream {
	return Upstream(part)<<26 | Upstream(as)&(1<<23-1)<<3 | Upstream(min(length, 7))
}

// Anyone leaves out the part, so that the upstreams of any two parts can be compared.
func (u Upstream) Anyone() Upstream { return u & (1<<26 - 1) }

// AnyLength leaves out the length.
func (u Upstream) AnyLength() Upstream { return u &^ 7 }

func (u Upstream) of(part uint8) Upstream { return Upstream(part)<<26 | u.Anyone() }

// Tidy puts some upstreams in order, and keeps only the shortest descent from each AS.
func Tidy(above []Upstream) []Upstream {
	slices.Sort(above)
	return slices.CompactFunc(above, func(a, b Upstream) bool { return a.AnyLength() == b.AnyLength() })
}

// Over returns a part's upstreams. The result is read-only.
func (s *Split) Over(part uint8) []Upstream {
	from, _ := slices.BinarySearch(s.Above, Upstream(part)<<26)
	to := from
	for to < len(s.Above) && uint8(s.Above[to]>>26) == part {
		to++
	}
	return s.Above[from:to]
}

// Of returns an origin's split, or an empty one. The sorting may be nil.
func (s *Sorting) Of(origin uint64) *Split {
	if s != nil {
		if i, ok := slices.BinarySearchFunc(s.Splits, origin, func(s Split, origin uint64) int { return cmp.Compare(s.Origin, origin) }); ok {
			return &s.Splits[i]
		}
	}
	return &Split{}
}

// Name tells a destination from the others of its origin, in any shard. Two that share one merely share a part.
type Name uint32

// NameOf returns a destination's.
func NameOf(dest route.Addr) Name {
	const odd = 0x9e3779b97f4a7c15
	return Name((binary.BigEndian.Uint64(dest[:])*odd ^ binary.BigEndian.Uint64(dest[8:])) * odd >> 40)
}

// Entry is a Name above the byte that numbers its part. The main part is zero.
type Entry uint32

// In returns the entry that puts the destination in a part.
func (n Name) In(part uint8) Entry { return Entry(n)<<8 | Entry(part) }

// Name returns the destination's.
func (e Entry) Name() Name { return Name(e >> 8) }

// Part returns the number of the destination's part.
func (e Entry) Part() uint8 { return uint8(e) }

// ID returns the digest, or zero if there is no sorting.
func (s *Sorting) ID() uint64 {
	if s == nil {
		return 0
	}
	return s.Digest
}

func (s *Sorting) seal() {
	h, buf := fnv.New64a(), binary.BigEndian.AppendUint64(nil, uint64(s.Dests))
	h.Write(buf)
	for _, split := range s.Splits {
		buf = binary.BigEndian.AppendUint64(buf[:0], split.Origin)
		for _, e := range split.Apart {
			buf = binary.BigEndian.AppendUint32(buf, uint32(e))
		}
		for _, u := range split.Above {
			buf = binary.BigEndian.AppendUint32(buf, uint32(u))
		}
		h.Write(buf)
	}
	s.Digest = h.Sum64() | 1
}
