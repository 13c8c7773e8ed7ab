package search

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/term"
)

// The plain way is to rate every rank before each look.
func TestTheFirstRankIsAboutTheLikeliestThoughFewAreRated(t *testing.T) {
	const zones, looks = 100, 3000
	for seed := range uint64(5) {
		rng := rand.New(rand.NewPCG(seed, 0))
		e := &Search{p: &Searcher{Term: &term.Term{}}, zones: newZones()}
		for range 3 {
			e.canvasses = append(e.canvasses, &canvass{Account: &report.Account{}, e: e})
		}
		moved := map[*rank]float64{}
		for i := range zones {
			z, share := &zone{hops: hops("abc"), index: i, stray: i%2 == 0}, rng.Float64()*float64(rng.IntN(30)/29)
			e.begin(z)
			for _, a := range e.canvasses {
				r := a.rankFor(z.key(1+rng.IntN(3), false))
				r.more, moved[r] = true, 0.02+share*rng.Float64()
				a.raise(r)
			}
		}
		var hits []func(int)
		for range looks {
			a := e.canvasses[rng.IntN(len(e.canvasses))]
			a.heedUpturns()
			best, most := a.best(), 0.0
			for _, r := range a.ranks {
				most = max(most, r.rate())
			}
			first := a.order[0].rank
			if best != first.rate() || 2*best < most {
				t.Fatalf("seed %d: the first rank is worth %v and said to be worth %v, and another is worth %v", seed, first.rate(), best, most)
			}
			hit := a.countLook(first)
			if a.demote(first.rate()); rng.Float64() < moved[first] {
				hit(1)
				hits = append(hits, hit)
			}
			if len(hits) > 5 && rng.IntN(20) == 0 {
				term.Pop(&hits)(-1)
			}
		}
		if rated := e.p.Work(); rated > 10*looks {
			t.Errorf("seed %d: %d looks took %d ratings", seed, looks, rated)
		}
	}
}
