package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
)

func describe(zones []route.Zone) string {
	var parts []string
	for _, z := range zones {
		parts = append(parts, fmt.Sprintf("%s[%s>%s]%s",
			routetest.Letters(z.Branch), routetest.Letters(z.Old...), routetest.Letters(z.New...), routetest.Letters(z.Join)))
	}
	return strings.Join(parts, " ")
}

func TestDiff(t *testing.T) {
	for _, c := range []struct{ name, prev, next, want string }{
		{"same", "abc.", "abc.", ""},
		{"swap", "abcd.", "axcd.", "a[b>x]c"},
		{"insertion", "abc.", "axbc.", "a[>x]b"},
		{"first hop", "abc.", "xbc.", "*[a>x]b"},
		{"two zones", "abcde.", "axcyze.", "a[b>x]c c[d>yz]e"},
		{"silence matches anything", "a*cd.", "ab*d.", ""},
		{"silence at the branch joins the zone", "a*cd.", "a*xd.", "a[*c>*x]d"},
		{"a silent hop more is a change of length", "a*c.", "a**c.", "a[*>**]c"},
		{"cut short", "abcd.", "ab", ""},
		{"seen further", "ab", "abcd.", ""},
		{"never rejoins", "abc", "axy", "a[bc>xy]*"},
		{"gone dark", "abcd.", "ab!", "b[cd>]*"},
		{"lit again", "ab!", "abcd.", "b[>cd]*"},
		{"refused", "abcd.", "abb#", "b[cd>b]*"},
		{"forwarded again", "ab#", "abcd.", "b[>cd]*"},
		{"forwarded again to a silent host", "ab#", "ab", "a[b>b]*"},
		{"refused by the destination", "abc.", "abc#", "b[c>c]*"},
		{"accepted again", "abc#", "abc.", "b[c>c]*"},
		{"a refusal that is rationed", "ab#", "ab!", ""},
		{"a repeat is no loop", "abbc.", "abbc.", ""},
		{"a tunnel that grows keeps the zone at the tunnel", "abcdef.", "abxcdef.", "b[>x]c"},
	} {
		if got := describe(route.Diff(routetest.Route(c.prev), routetest.Route(c.next))); got != c.want {
			t.Errorf("%s: %s to %s gave %q, want %q", c.name, c.prev, c.next, got, c.want)
		}
	}
}

func TestALoopAmongSilentHopsIsAChange(t *testing.T) {
	whole, loop, longer := routetest.Route("ab***cd."), routetest.Route("abxbx"), routetest.Route("abxbxb")
	loop.Stop, longer.Stop = route.Loop, route.Loop
	if got, want := describe(route.Diff(whole, loop)), "b[***cd>xbx]*"; got != want {
		t.Errorf("into the loop gave %q, want %q", got, want)
	}
	if got, want := describe(route.Diff(loop, whole)), "b[xbx>***cd]*"; got != want {
		t.Errorf("out of the loop gave %q, want %q", got, want)
	}
	if zones := route.Diff(loop, longer); len(zones) > 0 {
		t.Errorf("once more round the loop gave %q", describe(zones))
	}
}

func anyRoute(t *rapid.T, label string, silence bool) route.Route {
	letters := rapid.SliceOfNDistinct(rapid.ByteRange('a', 'l'), 0, 9, rapid.ID).Draw(t, label)
	for i := range letters {
		if silence && rapid.IntRange(0, 4).Draw(t, "silent") == 0 {
			letters[i] = '*'
		}
	}
	return routetest.Route(string(letters) + "z.")
}

func TestZonesTurnTheOldRouteIntoTheNew(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		prev, next := anyRoute(t, "prev", false), anyRoute(t, "next", false)
		hops := slices.Clone(prev.Hops)
		for _, z := range slices.Backward(route.Diff(prev, next)) {
			hops = slices.Replace(hops, z.OldAt, z.OldAt+len(z.Old), z.New...)
		}
		if !slices.Equal(hops, next.Hops) {
			t.Fatalf("got %v, want %v", hops, next.Hops)
		}
	})
}

func TestFillKeepsWhatWasMeasuredAndMarksTheRest(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		prev, next := anyRoute(t, "prev", true), anyRoute(t, "next", true)
		filled := route.Fill(prev, route.Trace{Route: next}, route.Diff(prev, next))
		for i, h := range filled.Route.Hops {
			measured := next.At(i + 1)
			if carried := filled.Details[i].Carried; carried == (h == measured) || carried && (measured.Answers() || !prev.Crosses(h)) {
				t.Fatalf("hop %d of %v, from %v and %v", i+1, filled.Route, prev, next)
			}
		}
	})
}

func TestSpellingsOfAnAddressAreOneHop(t *testing.T) {
	for _, pair := range [][2]string{{"::ffff:192.0.2.1", "192.0.2.1"}, {"2001:DB8:0:0::1", "2001:db8::1"}} {
		a, errA := route.ParseAddr(pair[0])
		b, errB := route.ParseAddr(pair[1])
		if errA != nil || errB != nil || a != b || a.String() != pair[1] {
			t.Errorf("%s and %s gave %v (%v) and %v (%v)", pair[0], pair[1], a, errA, b, errB)
		}
	}
}

func TestRoutesAreAlikeJustWhenTheyHaveNoZone(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func() (r route.Route) {
		for range rng.IntN(5) {
			r.Hops = append(r.Hops, route.Addr{15: byte(rng.IntN(3))})
		}
		r.Stop = route.Stop(rng.IntN(int(route.TooLong) + 1))
		return r
	}
	for range 100_000 {
		if a, b := draw(), draw(); route.Alike(a, b) != (len(route.Diff(a, b)) == 0) {
			t.Fatalf("%v and %v have the zones %v", a, b, route.Diff(a, b))
		}
	}
}
