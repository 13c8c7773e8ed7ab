package target

import (
	"math/big"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"changewatch.dev/changewatch/internal/route"
)

// Scope is a set of vantage points, by their numbers in a Book. The zero value is empty, and equal sets compare equal.
type Scope struct {
	// All says that it has those that are yet to come. Listed are then the ones that it lacks.
	All bool `cbor:"1,keyasint,omitempty"`
	// Listed has a bit for each.
	Listed cbor.ByteString `cbor:"2,keyasint,omitempty"`
}

var everywhere = Scope{All: true}

// number has a bit for each member. A negative one has endlessly many.
func (s Scope) number() *big.Int {
	n := new(big.Int).SetBytes([]byte(s.Listed))
	if s.All {
		n.Not(n)
	}
	return n
}

func scopeOf(n *big.Int) Scope {
	all := n.Sign() < 0
	if all {
		n.Not(n)
	}
	return Scope{all, cbor.ByteString(n.Bytes())}
}

func (s Scope) others() Scope { return Scope{!s.All, s.Listed} }

func (s Scope) with(t Scope) Scope {
	if s.Listed == "" && t.Listed == "" {
		return Scope{All: s.All || t.All}
	}
	return scopeOf(new(big.Int).Or(s.number(), t.number()))
}

func (s Scope) without(t Scope) Scope { return s.others().with(t).others() }

// scope returns that of some vantage points, which it numbers if they are new. None stand for all.
func (b *Book) scope(vps []route.VP) Scope {
	if len(vps) == 0 {
		return everywhere
	}
	n := new(big.Int)
	for _, vp := range vps {
		if !slices.Contains(b.vps, vp) {
			b.vps = append(b.vps, vp)
		}
		n.SetBit(n, slices.Index(b.vps, vp), 1)
	}
	return scopeOf(n)
}

// Listed names the vantage points that a scope has or, if it is of All, lacks.
func (b *Book) Listed(s Scope) (vps []route.VP) {
	n := Scope{Listed: s.Listed}.number()
	for i := range n.BitLen() {
		if n.Bit(i) == 1 {
			vps = append(vps, b.vps[i])
		}
	}
	return vps
}
