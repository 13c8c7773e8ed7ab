// Package border knows whose router a hop is, and so where a route passes between the operator's network and another.
package border

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Owners tells whose router an address is on.
type Owners struct {
	// Own are the operator's ASes.
	Own []route.ASN
	// Told has the addresses of which the operator has said whose they are. Any other is taken to be its origin's,
	// though one end of a link between two networks has an address of the other's.
	Told    map[route.Addr]route.ASN
	Origins *asn.Table `cbor:"-"`
}

// Of returns a hop's AS, or zero.
func (o Owners) Of(hop route.Addr) route.ASN {
	if as, told := o.Told[hop]; told {
		return as
	}
	return o.Origins.Of(hop)
}

// Ours reports whether an AS is the operator's.
func (o Owners) Ours(as route.ASN) bool { return slices.Contains(o.Own, as) }
