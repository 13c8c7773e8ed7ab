package format1_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/route/detour/format1"
	. "changewatch.dev/changewatch/internal/route/routetest"
)

func learn(t *testing.T, pairs ...string) *format1.Book {
	t.Helper()
	var b format1.Book
	for i := 0; i < len(pairs); i += 2 {
		d, ok := format1.Of(Route(pairs[i]), Route(pairs[i+1]))
		if !ok {
			t.Fatalf("no detour from %s to %s", pairs[i], pairs[i+1])
		}
		b.Add(d)
	}
	return &b
}

func TestPredict(t *testing.T) {
	for _, c := range []struct {
		name      string
		traced    []string
		old, want string
	}{
		{"a sibling", []string{"abcdZ.", "axydZ."}, "abcdeY.", "axydeY."},
		{"another vantage point", []string{"abcdZ.", "axdZ."}, "pqbcdY.", "pqxdY."},
		{"only part of the zone", []string{"abcdZ.", "axydZ."}, "abefY.", ""},
		{"the longer match", []string{"abcZ.", "axcZ.", "abcdeY.", "apqeY."}, "abcdeX.", "apqeX."},
		{"the commoner branch", []string{"abcZ.", "axcZ.", "abcY.", "aycY.", "abcX.", "axcX."}, "abcW.", "axcW."},
		{"an insertion", []string{"abcZ.", "abxcZ."}, "pbcY.", "pbxcY."},
		{"the last router", []string{"abcZ.", "axyZ."}, "abcY.", "axyY."},
		{"one dark trace among many", []string{"abcZ.", "axcZ.", "abcX.", "axcX.", "abdV.", "ax!"}, "abeY.", "axeY."},
		{"a black hole", []string{"abcdZ.", "ab!"}, "pbceY.", "pb!"},
	} {
		got, ok := learn(t, c.traced...).Predict(Route(c.old), 0, route.Silent, nil)
		if ok != (c.want != "") || ok && !got.Equal(Route(c.want)) {
			t.Errorf("%s: got %s (%v, %v), want %q", c.name, Letters(got.Hops...), got.Stop, ok, c.want)
		}
	}
}

func TestAProbeOfThePathOverrulesTheMajority(t *testing.T) {
	b := learn(t, "abcZ.", "axcZ.", "abcY.", "axcY.", "abcX.", "aycX.")
	if got, _ := b.Predict(Route("abcW."), 2, Hop('y'), nil); !got.Equal(Route("aycW.")) {
		t.Errorf("got %s", Letters(got.Hops...))
	}
	if got, ok := b.Predict(Route("abcW."), 2, Hop('q'), nil); ok {
		t.Errorf("predicted %s against the evidence", Letters(got.Hops...))
	}
}

func TestADetourThatIsTakenBackPredictsNothing(t *testing.T) {
	b := learn(t, "abcZ.", "axcZ.")
	d, _ := format1.Of(Route("abcZ."), Route("axcZ."))
	d.Seen = -1
	b.Add(d)
	if got, ok := b.Predict(Route("abcY."), 0, route.Silent, nil); ok {
		t.Errorf("predicted %s", Letters(got.Hops...))
	}
}

func TestALaterReleasesDetourPredictsToo(t *testing.T) {
	d, _ := detour.Traced("vp", Route("abcdZ."), Route("ab!"), nil)
	if got, _ := format1.BookOf([]detour.Detour{d}).Predict(Route("pbceY."), 0, route.Silent, nil); !got.Equal(Route("pb!")) {
		t.Errorf("got %s", got)
	}
}
