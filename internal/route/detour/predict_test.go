package detour_test

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
	. "changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
)

// origins puts the hops p, q, r and s in one AS, and all others in another.
func origins() *asn.Table {
	var t asn.Table
	t.Add(netip.MustParsePrefix("192.0.2.0/24"), 1)
	t.Add(netip.PrefixFrom(Hop('p').IP(), 30), 2)
	return &t
}

// vpOf names a route's vantage point after its first hop.
func vpOf(r route.Route) route.VP { return route.VP(Letters(r.At(1))) }

// learn reads traces such as "abcZ.>axcZ. abcY.>axcY.".
func learn(t *testing.T, traces string) *detour.Book {
	t.Helper()
	var b detour.Book
	for trace := range strings.FieldsSeq(traces) {
		old, next, _ := strings.Cut(trace, ">")
		d, ok := detour.Traced(vpOf(Route(old)), Route(old), Route(next), origins())
		if !ok {
			t.Fatalf("%s is no detour", trace)
		}
		b.Add(d)
	}
	return &b
}

func path(old string) detour.Path { return detour.Path{VP: vpOf(Route(old)), Old: Route(old)} }

// spell writes a prediction as Route reads it, with the choices at a TTL in brackets, likeliest first.
func spell(p detour.Prediction, ok bool) (s string) {
	for i, hop := range p.Hops {
		if at := slices.IndexFunc(p.Choices, func(c detour.Choice) bool { return c.TTL == i+1 }); at >= 0 {
			s += "[" + Letters(hop) + Letters(p.Choices[at].Others...) + "]"
		} else {
			s += Letters(hop)
		}
	}
	if !ok {
		return "nothing"
	}
	return s + map[route.Stop]string{route.Reached: ".", route.Dark: "!"}[p.Stop]
}

func TestPredict(t *testing.T) {
	for _, c := range []struct{ name, traced, old, want string }{
		{"a sibling", "abcdZ.>axydZ.", "abcdeY.", "axydeY."},
		{"another vantage point", "abcdZ.>axydZ.", "mnbcdY.", "mnxydY."},
		{"another way into the router", "abcdZ.>axydZ.", "abceY.", "axyeY."},
		{"a path that shares nothing", "abcdZ.>axydZ.", "mnoY.", "nothing"},
		{"the traces that share most", "abcZ.>axcZ. abcY.>axcY. abcdeX.>ajkleX.", "abcdeW.", "ajkleW."},
		{"an insertion", "abcZ.>abxycZ.", "mbcY.", "mbxycY."},
		{"a destination that does not answer", "abc>axy", "abc", "axy"},
		{"a balancer on new ground", "abcZ.>axcZ. abcY.>aycY. abcX.>axcX.", "abcW.", "a[xy]cW."},
		{"a balancer seen on the way elsewhere", "abcZ.>axcZ. abcY.>aycY. abcX.>axcX. abdV.>axdV.", "abdW.", "a[xy]dW."},
		{"a balancer that it met before", "abcdgZ.>axcdgZ. abcdgY.>axcdgY. abcegX.>axcegX.", "abcegW.", "axcegW."},
		{"no choice through another AS", "abcdZ.>axydZ. abcdY.>axydY. abceX.>apqeX. abcdU.>axydU.", "abcdW.", "axydW."},
		{"a silent router among the choices", "abcdZ.>axydZ. abcdY.>a*wdY. abcdX.>axydX.", "abcdW.", "a[x*][yw]dW."},
		{"a hop that most traces missed", "abcZ.>ax*ycZ. abcY.>ax*ycY. abcX.>axwycX.", "abcW.", "axwycW."},
		{"an old hop that a trace carried over", "abcZ.>axcZ. abcY.>axcY. abcdX.>abceX.", "abcW.", "axcW."},
		{"one dark trace among many", "abcZ.>axcZ. abcX.>axcX. abdV.>ax!", "abdY.", "axdY."},
		{"one dark trace from elsewhere", "abcZ.>axcZ. abcX.>axcX. mnbcV.>m!", "mnbcY.", "mnxcY."},
		{"a black hole", "abcdZ.>ab!", "mbceY.", "mb!"},
		{"a black hole whose router is short of replies", "abcdZ.>abc! abcdY.>ab! abcdX.>ab!", "abcdW.", "abc!"},
		{"a hole where the path's own hop was", "abcZ.>a*xZ. abcY.>a*xY. abcX.>abxX. abcV.>a*xV.", "abcW.", "abxW."},
		{"a black hole heard by another link only", "abcdZ.>abc! mnedY.>mn! mnedX.>mn!", "mnedW.", "mne!"},
		{"a way that was taken only while routers converged", "abcZ.>aycZ. " + strings.Repeat("abcY.>axcY. ", 12), "abcW.", "axcW."},
		{"a way as long that leads to other exits", strings.Repeat("abcZ.>axycZ. andY.>ajkdY. ", 4) + "mocX.>mvwcX. mhiU.>mvkiU.", "abcW.", "axycW."},
		{"a black hole that no like path was traced into", "abcZ.>ab!", "ab*eY.", "ab!"},
		{"no trace shows the way on", "abcZ.>axyjZ. abdY.>axykY.", "abeW.", "axy"},
	} {
		if got := spell(learn(t, c.traced).Predict(path(c.old))); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestATunnelDoesNotMixItsEntrances(t *testing.T) {
	// The hops after b, c, x and y are hidden, and e and f are two links into one router. Only y leads to f.
	b := learn(t, "abegZ.>axegZ. mcegZ.>myfgZ. mcegY.>myfgY. mchX.>myhX.")
	for old, want := range map[string]string{"abegW.": "axegW.", "mcegW.": "myfgW."} {
		if got := spell(b.Predict(path(old))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestATunnelWithParallelExitsOffersOnlyTheEntrancesOwn(t *testing.T) {
	// The hops after x and y are hidden. One flow went from y to e, which would otherwise make them one router.
	b := learn(t, strings.Repeat("abgZ.>axegZ. mcgZ.>myfgZ. ", 10)+strings.Repeat("mcgY.>myegY. ", 4))
	for old, want := range map[string]string{"abgW.": "axegW.", "mcgW.": "my[fe]gW."} {
		if got := spell(b.Predict(path(old))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestATraceDuringWhichTheRouteChangedFillsNoHole(t *testing.T) {
	b := learn(t, strings.Repeat("abcdZ.>ax*dZ. mnocY.>mjkcY. ", 20)+"abcdX.>axkdX.")
	if got := spell(b.Complete(path("abcdW."), Route("ax*dW."))); got != "nothing" {
		t.Errorf("got %s", got)
	}
}

func TestOtherOldRoutesCompleteAnOldRoute(t *testing.T) {
	b := learn(t, "abcdZ.>axydZ. a*cdY.>axydY.")
	for old, want := range map[string]string{"a*cdW.": "abcdW.", "m*cdW.": "nothing", "abcdW.": "nothing"} {
		if got := spell(b.CompleteOld(path(old))); got != want {
			t.Errorf("%s became %s, want %s", old, got, want)
		}
	}
}

func TestAnExcerptLeavesOutWhatALaterEventDid(t *testing.T) {
	// The first event moved paths onto x, and a second moved them on to j.
	b := learn(t, "abcZ.>axycZ. abcY.>axycY. "+strings.Repeat("abcX.>ajkcX. ", 20))
	if got := spell(b.Without(Route("jk").Hops, Hop('x')).Predict(path("abcW."))); got != "axycW." {
		t.Errorf("the excerpt predicts %s", got)
	}
	if got := spell(b.Predict(path("abcW."))); got != "ajkcW." {
		t.Errorf("afterwards the book predicts %s", got)
	}
}

func TestAPrivateAddressIsAnotherRouterAtEachVantagePoint(t *testing.T) {
	var b detour.Book
	d, _ := detour.Traced("here", Ending("10.0.0.1 10.0.0.2 C Z", route.Reached), Ending("10.0.0.1 X C Z", route.Reached), nil)
	b.Add(d)
	old := Ending("10.0.0.1 10.0.0.2 D Y", route.Reached)
	if got, _ := b.Predict(detour.Path{VP: "here", Old: old}); got.At(2) != Hop('X') {
		t.Errorf("got %v", got)
	}
	if got, ok := b.Predict(detour.Path{VP: "there", Old: old}); ok {
		t.Errorf("got %v for another vantage point", got)
	}
}

func TestAProbeOfThePathOverrulesTheMajority(t *testing.T) {
	b := learn(t, "abcZ.>axcZ. abcY.>axcY. abcX.>aycX. abcV.>ajkcV.")
	for hop, want := range map[byte]string{'y': "aycW.", 'j': "ajkcW.", 'n': "nothing"} {
		p := path("abcW.")
		p.TTL, p.Hop = 2, Hop(hop)
		if got := spell(b.Predict(p)); got != want {
			t.Errorf("after a reply from %c: got %s, want %s", hop, got, want)
		}
	}
}

func TestAProbeThatWentRoundALoopIsSetAside(t *testing.T) {
	b := learn(t, "abcZ.>axycZ.")
	for ttl, hop := range map[int]byte{4: 'x', 9: 'n'} {
		p := path("abcW.")
		p.TTL, p.Hop = ttl, Hop(hop)
		if got, ok := b.Predict(p); spell(got, ok) != "axycW." || got.CheckedTTL != 0 {
			t.Errorf("after %c at TTL %d: got %s, checked at %d", hop, ttl, spell(got, ok), got.CheckedTTL)
		}
	}
}

func TestCompleteFillsOnlyWhatOtherTracesHeard(t *testing.T) {
	b := learn(t, "abcdZ.>axydZ. abcdY.>axydY. abcdX.>awydX.")
	for traced, want := range map[string]string{
		"ax*dW.": "axydW.", "a**dW.": "a[xw]ydW.", "am*nW.": "nothing", "axydW.": "nothing",
	} {
		if got := spell(b.Complete(path("abcdW."), Route(traced))); got != want {
			t.Errorf("%s became %s, want %s", traced, got, want)
		}
	}
}

func TestDetoursOfFormat1(t *testing.T) {
	var b detour.Book
	d := detour.Detour{Before: Route("a").Hops, Old: Route("b").Hops, New: Route("x").Hops, After: Route("cZ").Hops, Join: Hop('c'), Seen: 1}
	if b.Add(d); spell(b.Predict(path("abcY."))) != "axcY." {
		t.Errorf("got %s", spell(b.Predict(path("abcY."))))
	}
	d.Seen = -1
	if b.Add(d); spell(b.Predict(path("abcY."))) != "nothing" {
		t.Error("a detour that was taken back still predicts")
	}
}

// A replica that loads a checkpoint must serve what the others do.
func TestACopyPredictsTheSameAndHeedsTheProbe(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		var b, copied detour.Book
		// Each route is the trunk with a piece of it replaced, so that they overlap, and may be as long as any can be.
		trunk := rapid.SliceOfN(rapid.Map(rapid.ByteRange('*', 'z'), Hop), 0, route.MaxHops).Draw(t, "trunk")
		draw := func() route.Route {
			r, from := Draw(t, Dests[0]), rapid.IntRange(0, len(trunk)).Draw(t, "from")
			hops := slices.Concat(trunk[:from], r.Hops, trunk[rapid.IntRange(from, len(trunk)).Draw(t, "to"):])
			r.Hops = route.Trim(hops[:min(len(hops), route.MaxHops)])
			return r
		}
		p := detour.Path{VP: "a", Old: draw(), TTL: rapid.IntRange(0, 3).Draw(t, "ttl"), Hop: Hop('A')}
		for range rapid.IntRange(1, 100).Draw(t, "traces") {
			if d, ok := detour.Traced("a", draw(), draw(), nil); ok {
				b.Add(d)
				b.Predict(p)
			}
		}
		for _, d := range b.All() {
			copied.Add(d)
		}
		got, ok := b.Predict(p)
		if again := spell(copied.Predict(p)); again != spell(got, ok) {
			t.Fatalf("predicted %s, but a copy %s", spell(got, ok), again)
		}
		if got.CheckedTTL > 0 && got.Expect(p.TTL) != p.Hop {
			t.Fatalf("predicted %s, which lacks %s at TTL %d", got, p.Hop, p.TTL)
		}
		whole, _ := b.Complete(p, draw())
		old, _ := b.CompleteOld(p)
		earlier, _ := b.Without(draw().Hops, p.Hop).Predict(p)
		for _, r := range []detour.Prediction{got, whole, old, earlier} {
			if len(route.Trim(r.Hops)) != len(r.Hops) || len(r.Hops) > route.MaxHops || slices.ContainsFunc(r.Choices, func(c detour.Choice) bool { return c.TTL > len(r.Hops) }) {
				t.Fatalf("%v ends in silence, is too long, or has a choice beyond its end", r)
			}
		}
	})
}

func TestABookStopsGrowing(t *testing.T) {
	b := learn(t, strings.Repeat("abcZ.>axcZ. ", 10_000))
	if got := spell(b.Predict(path("abcY."))); b.Room() > 0 || len(b.All()) >= 10_000 || got != "axcY." {
		t.Errorf("%d detours predict %s", len(b.All()), got)
	}
}

func TestReadersShareABook(t *testing.T) {
	b := learn(t, strings.Repeat("abcZ.>axcZ. abcY.>aycY. abcX.>axcX. ", 100))
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			if got := spell(b.Predict(path("abcW."))); got != "a[xy]cW." {
				t.Errorf("got %s", got)
			}
		})
	}
	readers.Wait()
}
