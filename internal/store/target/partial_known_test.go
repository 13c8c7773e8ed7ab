//go:build knownissues

package target

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAPrefixAtSomeVantagePointsKeepsATargetBesideAHostRoute(t *testing.T) {
	var table Table
	wide, host := Row{Prefix: netip.MustParsePrefix("198.18.0.0/24")}, Row{Prefix: netip.MustParsePrefix("198.18.0.1/32")}
	unused := func(route.Addr) bool { return false }
	table.Add([]Row{wide}, true, unused, &Warnings{})
	table.Add([]Row{host}, false, unused, &Warnings{})
	if _, own := table.Of(wide); !own {
		t.Errorf("%v is no longer listed", wide)
	}
}
