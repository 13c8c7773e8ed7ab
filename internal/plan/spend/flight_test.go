package spend

import (
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestEachJobInFlightEndsOnceAndForItsOwnOrder(t *testing.T) {
	type order struct {
		id   probe.OrderID
		at   route.Time
		dest routeset.Dest
	}
	var f flight
	var plain []order
	rng, id, now := rand.New(rand.NewPCG(1, 1)), probe.Term(7).FirstOrder(), route.Time(1000)
	for step := range routeset.Dest(200_000) {
		switch now += route.Time(rng.IntN(3)); rng.IntN(8) {
		case 0, 1, 2:
			id += probe.OrderID(1 + rng.IntN(1+rng.IntN(40)))
			f.add(id, now, Job{Dest: step})
			plain = append(plain, order{id, now, step})
		case 3:
			for before := now - route.Time(rng.IntN(1+int(step%3000))); ; plain = plain[1:] {
				j, ok := f.takeLost(before)
				if want := len(plain) > 0 && plain[0].at < before; ok != want || ok && j.Dest != plain[0].dest {
					t.Fatalf("step %d: %v, %v is lost, of %v", step, j.Dest, ok, plain)
				} else if !ok {
					break
				}
			}
		default:
			ended := id + 2 - probe.OrderID(rng.IntN(1+rng.IntN(300)))
			i := slices.IndexFunc(plain, func(o order) bool { return o.id == ended })
			if j, ok := f.take(ended); ok != (i >= 0) || ok && j.Dest != plain[i].dest {
				t.Fatalf("step %d: order %d ends with %v, %v", step, ended, j.Dest, ok)
			} else if ok {
				plain = slices.Delete(plain, i, i+1)
			}
		}
	}
}
