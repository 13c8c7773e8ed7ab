package plan

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestProbitFindsTheTraitThatMatters(t *testing.T) {
	const cause, kinds = 3, 20
	rng := rand.New(rand.NewPCG(1, 2))
	var ws weights
	base, hops := traits{}, traits{}
	sum := func(crossed ...uint64) (gauss, []int32) {
		x, used := routeNoise, []int32{ws.of(base, 0, basePrior)}
		for _, hop := range crossed {
			used = append(used, ws.of(hops, hop, leadPrior))
		}
		for _, i := range used {
			x.add(ws[i].gauss)
		}
		return x, used
	}
	for range 400 {
		a := rng.Uint64N(kinds)
		b, v := (a+1+rng.Uint64N(kinds-1))%kinds, stayed
		if a == cause || b == cause {
			v = moved
		}
		x, used := sum(a, b)
		ws.learn(used, x, v)
	}
	for other := range uint64(kinds) {
		with, _ := sum(cause, other)
		without, _ := sum(other, other+1)
		if other != cause && with.chance() < 0.8 || other != cause && other+1 != cause && other+1 < kinds && without.chance() > 0.05 {
			t.Errorf("hop %d: chance %.3f with the cause and %.3f without", other, with.chance(), without.chance())
		}
	}
}

func TestShardsTogetherKeepToTheHopCap(t *testing.T) {
	for _, loads := range [][]int{nil, {5, 5, 5, 5}, {1_000_000}, {0, 40_000, 0, 900}} {
		total := 0.0
		for shard := range 4 {
			p := Planner{cfg: Config{Shard: shard, Shards: 4}}
			total += 1 / float64(p.fare(loads))
		}
		if math.Abs(total-4) > 1e-3 {
			t.Errorf("with loads %v, four shards spend %.3f shares", loads, total)
		}
	}
}
