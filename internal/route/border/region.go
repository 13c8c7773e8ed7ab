package border

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// Region is a prefix or an AS, which has too many addresses to list.
type Region struct {
	Prefix netip.Prefix
	AS     route.ASN
	Owners Owners
	// Private says that such addresses count too.
	Private bool
}

// Has reports whether a hop is in it.
func (r *Region) Has(hop route.Addr) bool {
	return hop.Answers() && (r.Private || !hop.Local()) && r.Prefix.Contains(hop.IP()) || r.AS != 0 && hop.Answers() && r.Owners.Of(hop) == r.AS
}
