package detour_test

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/blob"
)

func TestABookGivesBackWhatItWasGiven(t *testing.T) {
	hop := rapid.OneOf(rapid.Just(route.Silent), rapid.Make[route.Addr](), rapid.Map(rapid.Make[[4]byte](), func(b [4]byte) route.Addr {
		return route.AddrOf(netip.AddrFrom4(b))
	}))
	seeded.Check(t, func(t *rapid.T) {
		hops := func() []route.Addr { return append([]route.Addr(nil), rapid.SliceOf(hop).Draw(t, "hops")...) }
		var b detour.Book
		var want []detour.Detour
		for range rapid.IntRange(1, 5).Draw(t, "detours") {
			d := rapid.Make[detour.Detour]().Draw(t, "detour")
			d.Before, d.Old, d.New, d.After, d.Networks = hops(), hops(), hops(), hops(), append([]route.ASN(nil), d.Networks...)
			b.Add(d)
			want = append(want, d)
		}
		clone := b.Clone()
		b.Add(want[0])
		clone.Add(detour.Detour{})
		if got := b.All(); !reflect.DeepEqual(got, append(want, want[0])) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if got := clone.All(); !reflect.DeepEqual(got, append(want, detour.Detour{})) {
			t.Fatalf("a clone has %v, want %v", got, want)
		}
	})
}

// fanOut returns the routes of a path that crosses a failed link, from one of 25 sources to one of 20,000 origins.
func fanOut(rng *rand.Rand) (old, next route.Route) {
	source, origin := rng.IntN(25), rng.IntN(20_000)
	for ttl, n := range [...]int{source, source, source, source / 5, source / 5, 0, 0, 0, origin % 8, origin % 80, origin % 800, origin % 4000, origin, origin} {
		old.Hops = append(old.Hops, route.AddrOf(netip.AddrFrom4([4]byte{240, byte(ttl), byte(n >> 8), byte(n)})))
	}
	old.Stop = route.Reached
	next = old.Clone()
	next.Hops[6][15], next.Hops[7][15] = byte(1+origin/8%2), byte(1+origin/8%2)
	return old, next
}

func TestABookIsTheSameOnceItHasShedAndBeenStored(t *testing.T) {
	var book detour.Book
	rng := rand.New(rand.NewPCG(1, 1))
	var added []detour.Detour
	for i := range 1500 {
		old, next := fanOut(rng)
		d, _ := detour.Traced("vp", old, next, nil)
		if book.Add(d); i == 1200 {
			book.Shed()
		}
		added = append(added, d)
	}
	old, _ := fanOut(rng)
	path := detour.Path{VP: "vp", Old: old}
	want, ok := book.Predict(path)
	var w blob.Writer
	book.Write(&w)
	book.Shed()
	book.Shed()
	for _, b := range []*detour.Book{&book, detour.Read(new(blob.NewReader(w)))} {
		if got, _ := b.Predict(path); !ok || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(b.All(), added) {
			t.Fatalf("got %v from %d detours, want %v", got, b.Len(), want)
		}
	}
}

// BenchmarkLearning fills a book, and predicts after each second's traces.
func BenchmarkLearning(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	var detours []detour.Detour
	for range 8000 {
		old, next := fanOut(rng)
		d, _ := detour.Traced("vp", old, next, nil)
		detours = append(detours, d)
	}
	old, _ := fanOut(rng)
	b.ReportAllocs()
	for b.Loop() {
		var book detour.Book
		for i, d := range detours {
			if book.Add(d); i%50 == 0 {
				book.Predict(detour.Path{VP: "vp", Old: old})
			}
		}
	}
}

func TestASketchIsOneOfThePredictedWays(t *testing.T) {
	var book detour.Book
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		old, next := fanOut(rng)
		d, _ := detour.Traced("vp", old, next, nil)
		book.Add(d)
	}
	for range 100 {
		old, _ := fanOut(rng)
		want, _ := book.Predict(detour.Path{VP: "vp", Old: old})
		if got, ok := book.Sketch(nil, "vp", old); !ok || got.Equal(old) || !want.Admits(got) {
			t.Fatalf("got %v, where the prediction is %v", got, want)
		}
	}
}
