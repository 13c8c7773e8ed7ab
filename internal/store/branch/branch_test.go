package branch

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// routeOf reads hops such as "a * c".
func routeOf(text string) (r route.Route) {
	for name := range strings.FieldsSeq(text) {
		hop := route.AddrOf(netip.AddrFrom4([4]byte{198, 18, 0, name[0]}))
		if name == "*" {
			hop = route.Silent
		}
		r.Hops = append(r.Hops, hop)
	}
	return r
}

func TestABranchPartsFromARouteAndMeetsItAfterAsManyHops(t *testing.T) {
	for _, c := range []struct{ own, other, want string }{
		{"a b c d e", "a x y d f", "1-4 "},
		{"b c", "x c", "0-2 "},
		{"a b * d", "a x * d", "1-4 "},
		{"a b c d e", "a x c y e", "1-3 3-5 "},
		{"a b c", "a x y", ""},
		{"a b c", "a x y c", ""},
		{"a b c", "a * c", ""},
		{"a b c", "a b c", ""},
	} {
		for _, frozen := range []bool{false, true} {
			table := routeset.NewTable()
			routes := routeset.New(table)
			for i, text := range []string{c.own, c.other} {
				d := table.AddDest(route.AddrOf(netip.AddrFrom4([4]byte{198, 19, 0, byte(i)})))
				routes.Track(d)
				routes.Put(d, routeOf(text), 1, routeset.Probed)
			}
			if frozen {
				routes.Refreeze()
			}
			got := ""
			for fork := range New(routes, nil).Forks(routeOf(c.own)) {
				got += fmt.Sprintf("%d-%d ", fork.From, fork.To)
			}
			if got != c.want {
				t.Errorf("%q beside %q, frozen %t: got forks %q, want %q", c.own, c.other, frozen, got, c.want)
			}
		}
	}
}
