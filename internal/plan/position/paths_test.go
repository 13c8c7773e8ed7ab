package position_test

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/position"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

type mover struct{}

func (mover) Over() bool { return false }

func TestAPathKeepsItsClaimsAndDetoursInAnyOrderOfChanges(t *testing.T) {
	const dests = 200
	rng, table := rand.New(rand.NewPCG(1, 2)), routeset.NewTable()
	v := position.New[mover](nil, table)
	var claims, detours [dests]int
	for step := range 20_000 {
		if step%50 == 0 && table.Dests() < dests {
			table.AddDest(route.Addr{0: 1, 15: byte(table.Dests())})
		}
		d := routeset.Dest(rng.IntN(table.Dests()))
		switch kind := rng.IntN(8); {
		case kind == 0:
			v.Claim(d, 1)
			claims[d]++
		case kind == 1:
			v.Moved(d, position.Former[mover]{})
			detours[d]++
		case kind < 5 && claims[d] > 0:
			v.Claim(d, -1)
			claims[d]--
		case kind < 7 && detours[d] > 0:
			v.Forget(d, 0)
			detours[d]--
		case kind == 7:
			v.ForgetDetours(func(o routeset.Dest, _ position.Former[mover]) bool { return o == d })
			detours[d] = 0
		}
		if v.Claimed(d) != claims[d] || len(v.Formers(d)) != detours[d] || v.Outdated(d) != (claims[d] > detours[d]) {
			t.Fatalf("at step %d path %d has %d claims and %d detours, want %d and %d", step, d, v.Claimed(d), len(v.Formers(d)), claims[d], detours[d])
		}
	}
}
