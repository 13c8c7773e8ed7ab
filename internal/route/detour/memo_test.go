package detour_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/blob"
)

// said is all that a book says of one path.
func said(b *detour.Book, p detour.Path, traced route.Route) (all [4]detour.Prediction, ok [4]bool) {
	all[0], ok[0] = b.Predict(p)
	all[1], ok[1] = b.CompleteOld(p)
	all[2], ok[2] = b.Complete(p, traced)
	all[3], ok[3] = b.Without(traced.Hops[6+p.TTL%3:][:1+p.TTL%2], p.Hop).Predict(p)
	return all, ok
}

func TestABookThatHasBeenAskedBeforeSaysWhatANewOneDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	holed := func() (old, next route.Route) {
		old, next = fanOut(rng)
		old.Hops[2+rng.IntN(10)], next.Hops[2+rng.IntN(10)] = route.Silent, route.Silent
		return old, next
	}
	// Each question has others that differ from it in one thing.
	var paths []detour.Path
	var traces []route.Route
	for range 6 {
		old, next := holed()
		dark, other := route.Route{Hops: old.Hops, Stop: route.Dark}, next.Clone()
		other.Hops[7] = route.Silent
		for _, p := range []detour.Path{
			{VP: "vp", Old: old}, {VP: "other", Old: old}, {VP: "vp", Old: dark},
			{VP: "vp", Old: old, TTL: 7, Hop: next.Hops[6]}, {VP: "vp", Old: old, TTL: 8, Hop: next.Hops[6]}, {VP: "vp", Old: old, TTL: 7, Hop: old.Hops[6]},
		} {
			paths, traces = append(paths, p, p), append(traces, next, other)
		}
	}
	var book detour.Book
	for step := range 12 {
		for range 1 + rng.IntN(30) {
			old, next := holed()
			d, _ := detour.Traced("vp", old, next, nil)
			book.Add(d)
		}
		var stored blob.Writer
		if book.Write(&stored); step%5 == 0 {
			book.Shed()
		}
		var readers sync.WaitGroup
		for range 3 {
			order := rng.Perm(len(paths))
			readers.Go(func() {
				for _, i := range order {
					got, ok := said(&book, paths[i], traces[i])
					want, wantOK := said(detour.Read(new(blob.NewReader(stored))), paths[i], traces[i])
					if ok != wantOK || !reflect.DeepEqual(got, want) {
						t.Errorf("step %d, path %d: got %v, want %v", step, i, got, want)
					}
					for _, p := range got { // which the caller owns
						slices.Reverse(p.Hops)
						for _, c := range p.Choices {
							clear(c.Others)
						}
					}
				}
			})
		}
		readers.Wait()
	}
}

func BenchmarkPredict(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	var book detour.Book
	paths := make([]detour.Path, 50_000)
	for i := range paths {
		old, next := fanOut(rng)
		d, _ := detour.Traced("vp", old, next, nil)
		book.Add(d)
		paths[i] = detour.Path{VP: "vp", Old: old}
	}
	for name, asked := range map[string]int{"once": len(paths), "again": 200} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				book.Predict(paths[i%asked])
			}
		})
	}
}

func TestAModelMayBeBuiltWhileItsBookGrows(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	var book, plain detour.Book
	var building sync.WaitGroup
	defer building.Wait()
	for step := range 40 {
		if build := book.Unbuilt(); build != nil {
			building.Go(build)
		} else if step == 10 {
			t.Error("a book that has grown by a tenth has its model")
		}
		for range 100 {
			old, next := fanOut(rng)
			d, _ := detour.Traced("vp", old, next, nil)
			book.Add(d)
			plain.Add(d)
		}
		if old, _ := fanOut(rng); step%4 == 3 {
			got, _ := book.Predict(detour.Path{VP: "vp", Old: old})
			want, _ := plain.Predict(detour.Path{VP: "vp", Old: old})
			if building.Wait(); !reflect.DeepEqual(got, want) || book.Unbuilt() != nil {
				t.Fatalf("step %d: got %v, want %v", step, got, want)
			}
		}
	}
}

func TestAModelThatGoesOnFromTheLastIsLikeOneMadeAfresh(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	holed := func() (old, next route.Route) {
		old, next = fanOut(rng)
		if next.Hops[2+rng.IntN(10)] = route.Silent; rng.IntN(9) == 0 {
			next = route.Route{Hops: next.Hops[:7], Stop: route.Dark}
		}
		return old, next
	}
	var book detour.Book
	for book.Len() < 3000 {
		for range 1 + rng.IntN(300) {
			old, next := holed()
			d, _ := detour.Traced(route.VP("ab"[rng.IntN(2):]), old, next, origins())
			if book.Add(d); rng.IntN(400) == 0 {
				book.Shed()
			}
		}
		var stored blob.Writer
		book.Write(&stored)
		afresh := detour.Read(new(blob.NewReader(stored)))
		for range 100 {
			old, next := fanOut(rng)
			next.Hops[8] = route.Silent
			got, ok := said(&book, detour.Path{VP: "b", Old: old}, next)
			want, wantOK := said(afresh, detour.Path{VP: "b", Old: old}, next)
			if ok != wantOK || !reflect.DeepEqual(got, want) || book.Weigh("b", old) != afresh.Weigh("b", old) {
				t.Fatalf("with %d detours: got %v, want %v", book.Len(), got, want)
			}
		}
	}
}
