package wire

import (
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// ParseInterface checks a row of the inventory, for the server and for the reader of its file alike, and returns its address.
func ParseInterface(in *api.Interface) (route.Addr, error) {
	addr, err := ParseAddr(in.GetAddress())
	if err != nil {
		return addr, err
	}
	if err := CheckNames(in.GetRouter(), in.GetName(), in.GetSite()); err != nil {
		return addr, fmt.Errorf("%s: %w", addr, err)
	}
	if bits := in.GetPrefixLength(); int(bits) > addr.IP().BitLen() {
		return addr, fmt.Errorf("%s: %d is too long for a prefix", addr, bits)
	}
	return addr, nil
}
