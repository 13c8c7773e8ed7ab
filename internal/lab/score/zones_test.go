package score

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyALateRefusalIsExcusedFromHavingZones(t *testing.T) {
	to := func(stop route.Stop, hops ...byte) route.Route {
		r := route.Route{Stop: stop}
		for _, hop := range hops {
			r.Hops = append(r.Hops, route.AddrOf(netip.AddrFrom4([4]byte{245, 0, 0, hop})))
		}
		return r
	}
	dark := to(route.Dark, 1, 2)
	for _, c := range []struct {
		name    string
		change  Change
		audited bool
	}{
		{"a late refusal", Change{Old: dark, New: to(route.Unreachable, 1, 2, 3), Detail: true}, false},
		{"one that was served as a change", Change{Old: dark, New: to(route.Unreachable, 1, 2, 3)}, true},
		{"a refusal on another route", Change{Old: dark, New: to(route.Unreachable, 1, 4, 3), Detail: true}, true},
		{"a repair", Change{Old: dark, New: to(route.Reached, 1, 2, 3), Detail: true}, true},
	} {
		if left := c.change.left(); (len(left) > 0) != c.audited {
			t.Errorf("%s leaves %v, but audited should be %v", c.name, left, c.audited)
		}
	}
}
