package routeset

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
)

func TestASilenceIsUnknownWhereOtherRoutesHaveAReply(t *testing.T) {
	for _, c := range []struct{ route, others, want string }{
		{"a*cd", "abcd", "2:b"},
		{"a*cd", "abcd axce", "2:bx"},
		{"a**d", "abcd", "2:b 3:c"},
		{"*bc", "abc", "1:a"},
		{"a*cd", "a*ce", ""},
		{"a*cd", "abxd", ""},
		{"a*cd", "xbcd", ""},
		{"a*cd", "abxcd", ""},
		{"ab*Z.", "abcY.", "3:c"},
		{"ab*Z.", "abcY. abdX.", ""},
	} {
		table := NewTable()
		s := New(table)
		for i, letters := range strings.Fields(c.route + " " + c.others) {
			r, dest := routetest.Route(letters), route.Addr{1, byte(i)}
			if r.Stop == route.Reached {
				dest = r.At(len(r.Hops))
			}
			s.Put(table.AddDest(dest), r, 1, Probed)
		}
		s.Refreeze()
		var got []string
		for _, u := range s.Tree().Unheard(routetest.Route(c.route)) {
			slices.SortFunc(u.Hops, route.Addr.Compare)
			got = append(got, fmt.Sprint(u.TTL, ":", routetest.Letters(u.Hops...)))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s beside %s has the unknown hops %q, not %q", c.route, c.others, got, c.want)
		}
	}
}
