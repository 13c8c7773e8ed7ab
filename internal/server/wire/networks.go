package wire

import (
	"cmp"
	"errors"
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// These keep the list within one answer.
	mostNetworks, mostNetworkAddresses = 15_000, 45_000
	longestNetworkName                 = 128
)

// CheckNetworks refuses a table of own and neighbouring ASes that contradicts itself, or is too long.
func CheckNetworks(list []*api.Network) error {
	listed, told, addresses, own := map[uint32]bool{}, map[route.Addr]uint32{}, 0, false
	for i, n := range list {
		as := n.GetAsn()
		switch addresses += len(n.GetAddresses()); {
		case i == mostNetworks || addresses > mostNetworkAddresses:
			return fmt.Errorf("there may be %d networks at most, with %d addresses in all", mostNetworks, mostNetworkAddresses)
		case as == 0:
			return fmt.Errorf("network %d has no AS number", i+1)
		case listed[as]:
			return fmt.Errorf("AS%d is listed twice", as)
		case api.Name(n.GetRelation()) == "":
			return fmt.Errorf("AS%d: its relation must be own, customer, peer or transit", as)
		case len(n.GetName()) > longestNetworkName:
			return fmt.Errorf("AS%d: a name may be %d bytes long at most", as, longestNetworkName)
		}
		listed[as], own = true, own || n.GetRelation() == api.Relation_RELATION_OWN
		for _, text := range n.GetAddresses() {
			addr, err := ParseAddr(text)
			if err != nil {
				return fmt.Errorf("AS%d: %w", as, err)
			} else if other := cmp.Or(told[addr], as); other != as {
				return fmt.Errorf("%s is given to both AS%d and AS%d", addr, other, as)
			}
			told[addr] = as
		}
	}
	if len(list) > 0 && !own {
		return errors.New(`none of the networks is yours: give at least one the relation "own"`)
	}
	return nil
}
