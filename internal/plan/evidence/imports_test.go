package evidence

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAPollOfSiblingsCountsWhatTheirRoutesHave(t *testing.T) {
	rng, table := rand.New(rand.NewPCG(1, 1)), routeset.NewTable()
	set, hop := routeset.New(table), func() route.Addr { return routetest.Hop("ABCD*"[rng.IntN(5)]) }
	p := &Reader{Term: &term.Term{Table: table}}
	v := p.NewView(&spend.Prober{VantagePoint: &shard.VantagePoint{Routes: set}})
	for n := range byte(mostSiblings) {
		table.AddDest(routetest.Numbered(91 + n))
	}
	for step := range 5000 {
		d := routeset.Dest(rng.IntN(2))
		if step%10 == 0 {
			replaced, r := routeset.Dest(rng.IntN(mostSiblings-1)), route.Route{Stop: route.Reached}
			for range rng.IntN(6) {
				r.Hops = append(r.Hops, hop())
			}
			r.Hops = append(r.Hops, table.Addr(replaced))
			set.Put(replaced, r, route.Time(step+1), routeset.Probed)
			if set.Refreeze(); step%50 == 0 {
				p.Atlas = atlas.Draw(table, []*routeset.Set{set}, routetest.ASOf, func() {})
			}
		}
		old, next := routetest.Hop("AB"[rng.IntN(2)]), routetest.Hop("C*"[rng.IntN(2)])
		var want poll
		for o := range routeset.Dest(mostSiblings) {
			if r, routed := set.Route(o, nil); routed && o != d {
				want.routes++
				for _, h := range r.Hops {
					if h == old {
						want.old++
					} else if h == next && h.Answers() {
						want.next++
					}
				}
			}
		}
		if got := p.siblings(viewPath{v, d}, p.Atlas.ID(old), p.Atlas.ID(next)); got != want {
			t.Fatalf("step %d: the poll is %+v, want %+v", step, got, want)
		}
	}
}
