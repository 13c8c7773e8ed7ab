package asn

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// OriginOf returns the last AS of a BGP AS_PATH whose numbers are so many bytes long, or zero if it has none.
// The set that ends an aggregate is passed over for the AS that made it, and so is the way through a confederation.
func OriginOf(path []byte, size int) (origin route.ASN) {
	const sequence = 2
	for len(path) >= 2 {
		end := 2 + int(path[1])*size
		if end > len(path) {
			return 0
		}
		if path[0] == sequence && path[1] > 0 {
			origin = 0
			for _, b := range path[end-size : end] {
				origin = origin<<8 | route.ASN(b)
			}
		}
		path = path[end:]
	}
	return origin
}

// Get returns the origin of that very prefix.
func (t *Table) Get(prefix netip.Prefix) (origin route.ASN, listed bool) {
	return t.origins.Get(prefix)
}
