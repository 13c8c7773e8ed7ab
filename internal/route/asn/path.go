package asn

import (
	"cmp"
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// Unread is the origin of a route whose path does not show it. BGP's own stand-in, AS_TRANS, belongs to no network (RFC 6793).
const Unread route.ASN = 23456

// Ends are the last two ASes of a path, whatever their prepending. The Upstream is zero if the origin is the router's neighbour.
type Ends struct {
	Origin   route.ASN `cbor:"1,keyasint"`
	Upstream route.ASN `cbor:"2,keyasint,omitempty"`
}

// OriginOf returns the last AS of a BGP AS_PATH whose numbers are so many bytes long, zero if it has none, or Unread.
func OriginOf(path []byte, size int) route.ASN { return EndsOf(path, size).Origin }

// EndsOf is OriginOf with the AS before.
// The set that ends an aggregate is passed over for the AS that made it, and so is the way through a confederation.
func EndsOf(path []byte, size int) (ends Ends) {
	const set, sequence, confederationSet = 1, 2, 4
	for len(path) > 0 {
		if len(path) < 2 || path[0] < set || path[0] > confederationSet || 2+int(path[1])*size > len(path) {
			return Ends{Origin: Unread}
		}
		end := 2 + int(path[1])*size
		for i := 2; i < end && path[0] == sequence; i += size {
			var as route.ASN
			for _, b := range path[i : i+size] {
				as = as<<8 | route.ASN(b)
			}
			if as = cmp.Or(as, Unread); as != ends.Origin {
				ends = Ends{as, ends.Origin}
			}
		}
		path = path[end:]
	}
	return ends
}

// Get returns the origin of that very prefix.
func (t *Table) Get(prefix netip.Prefix) (origin route.ASN, listed bool) {
	return t.origins.Get(prefix)
}

// Holder returns the longest prefix that holds another, or is it.
func (t *Table) Holder(prefix netip.Prefix) (holder netip.Prefix, origin route.ASN, held bool) {
	if t == nil {
		return netip.Prefix{}, 0, false
	}
	return t.origins.LookupPrefixLPM(prefix)
}
