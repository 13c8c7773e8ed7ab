package asn

import (
	"cmp"
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// Unread is the origin of a route whose path does not show it. BGP's own stand-in, AS_TRANS, belongs to no network (RFC 6793).
const Unread route.ASN = 23456

// OriginOf returns the last AS of a BGP AS_PATH whose numbers are so many bytes long, zero if it has none, or Unread.
// The set that ends an aggregate is passed over for the AS that made it, and so is the way through a confederation.
func OriginOf(path []byte, size int) (origin route.ASN) {
	const set, sequence, confederationSet = 1, 2, 4
	for len(path) > 0 {
		if len(path) < 2 || path[0] < set || path[0] > confederationSet || 2+int(path[1])*size > len(path) {
			return Unread
		}
		end := 2 + int(path[1])*size
		if path[0] == sequence && path[1] > 0 {
			origin = 0
			for _, b := range path[end-size : end] {
				origin = origin<<8 | route.ASN(b)
			}
			origin = cmp.Or(origin, Unread)
		}
		path = path[end:]
	}
	return origin
}

// Get returns the origin of that very prefix.
func (t *Table) Get(prefix netip.Prefix) (origin route.ASN, listed bool) {
	return t.origins.Get(prefix)
}
