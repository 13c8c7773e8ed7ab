package pace_test

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Routers change places in the arrays as others are forgotten. Each must fare as if it were the only one.

func TestAPacerKeepsItsRoutersApart(t *testing.T) {
	ids := []routeset.HopID{1, 2, 3, 900, 70_000, 1<<31 | 5, 1<<32 - 1}
	var all pace.Pacer
	rng, each, now := rand.New(rand.NewPCG(1, 1)), make([]pace.Pacer, len(ids)), dawn
	for i, id := range ids { // so that all count from the same moment
		all.Book(now, id, 1, limit)
		each[i].Book(now, id, 1, limit)
	}
	for step := range 100_000 {
		i, x := rng.IntN(1+rng.IntN(len(ids))), rng.IntN(100)
		now = now.Add(time.Duration(rng.IntN(100)*rng.IntN(10)) * time.Millisecond)
		for _, p := range []*pace.Pacer{&all, &each[i]} {
			switch {
			case x < 40:
				p.Book(now, ids[i], 5, 4)
			case x < 85:
				p.Answered(now, ids[i])
			case x < 97:
				p.Silent(now, ids[i])
			}
		}
		if all.Warm(ids); x >= 97 {
			all.Forget(now)
			for k := range each {
				each[k].Forget(now)
			}
		}
		for k, id := range ids {
			if all.Free(now, id, pace.Idle) != each[k].Free(now, id, pace.Idle) || all.Rations(id) != each[k].Rations(id) {
				t.Fatalf("step %d: router %d fares otherwise among others", step, id)
			}
		}
	}
}

func TestACapKeepsItsRoutersApart(t *testing.T) {
	const routers = 40
	name := func(router, hop int) route.Addr { return route.Addr{0x20, byte(router), byte(hop)} }
	rng, all, each, now := rand.New(rand.NewPCG(1, 1)), pace.Cap{Limit: 40, Share: 0.5}, make([]pace.Cap, routers), dawn
	for i := range each {
		each[i] = all
	}
	for step := range 300 {
		for range rng.IntN(200) {
			i, hop, probes := rng.IntN(1+rng.IntN(routers)), rng.IntN(12), float64(rng.IntN(4)-1)
			all.Book(now, name(i, 0), name(i, hop), probes)
			each[i].Book(now, name(i, 0), name(i, hop), probes)
		}
		now = now.Add(300 * time.Millisecond)
		var want []pace.Load
		others := make([]float32, routers)
		for i := range each {
			own := each[i].Report(now)
			others[len(want)] = float32(rng.IntN(100))
			each[i].Divide(own, others[len(want):])
			want = append(want, own...)
		}
		got := all.Report(now)
		if all.Divide(got, others); !reflect.DeepEqual(got, want) {
			t.Fatalf("step %d: it reports %v, want %v", step, got, want)
		}
		for i := range each {
			if all.Free(now, name(i, 0), pace.Idle) != each[i].Free(now, name(i, 0), pace.Idle) {
				t.Fatalf("step %d: router %d fares otherwise among others", step, i)
			}
		}
	}
}

func TestASpacerBooksLikeAPacerThatHearsNothing(t *testing.T) {
	var s pace.Spacer
	var p pace.Pacer
	rng, now := rand.New(rand.NewPCG(1, 1)), dawn
	for step := range 50_000 {
		id := routeset.HopID(rng.IntN(1 + rng.IntN(20)))
		now = now.Add(time.Duration(rng.IntN(40)) * time.Millisecond)
		free := p.Free(now, id, pace.Urgent)
		if p.Forget(now); free {
			p.Book(now, id, 1, 3)
		}
		if s.Take(now, id, pace.Urgent, 3) != free {
			t.Fatalf("step %d: router %d has room with only one of them", step, id)
		}
	}
}
