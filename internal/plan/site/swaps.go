package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// While a hop is in use, another's reply in its place may come of a per-packet balancer that is not known yet.
// So such replies prove nothing until one burst of checks has found that swap steady. Their paths are reported meanwhile.

// swap is one hop's answering in another's place.
type swap struct{ from, to route.Addr }

// swapTest has the members whose proofs wait for it, until it has passed.
type swapTest struct {
	passed  bool
	waiting []*question
}

// holdProof has a check that showed a move wait for the test of its swap, if it needs one.
func (x *question) holdProof(now route.Time, f *shard.Finding) {
	q, p, ttl := x.q, x.e.p, int(f.Result.TTL)
	s := swap{x.was.At(ttl), f.Result.Hop}
	// Elsewhere than at the site a path is asked where its detour is known to differ, and its samples speak for it as well.
	expected := ttl != x.own && x.chance(x.member) >= reportAt
	if expected || q.failed() || f.Result.Manner == probe.Refused || !s.from.Answers() || x.IsShown(f.Dest) {
		return
	}
	if q.swaps[s] == nil {
		q.swaps[s] = &swapTest{}
		p.spend.Pacer.Book(now, p.Router(s.to), evidence.Burst, p.spend.EvenRate())
		x.v.SendBurst(f.Dest, ttl, func(now route.Time, replies []route.Addr) { q.judgeSwap(now, x.v, s, replies) })
	}
	if test := q.swaps[s]; !test.passed {
		test.waiting = append(test.waiting, x)
		x.untested.Add(uint32(f.Dest))
	}
}

// judgeSwap lets a swap's proofs through, unless the old hop has answered again.
func (q *Inquiry) judgeSwap(now route.Time, v *scene.Vantage, s swap, replies []route.Addr) {
	test := q.swaps[s]
	if q.e.Over() {
		return
	}
	if test.passed = !slices.Contains(replies, s.from); !test.passed {
		delete(q.swaps, s)
	}
	if runs := slices.Compact(replies); !test.passed && len(runs) > 2 {
		slices.SortFunc(runs, route.Addr.Compare)
		v.LearnFork(now, atlas.Fork{First: slices.Compact(runs)})
	}
	for _, x := range test.waiting {
		d := x.Dests[x.member]
		if x.untested.Remove(uint32(d)); test.passed {
			x.Prove(d)
			continue
		}
		for _, t := range x.parts {
			if i, ok := t.find(d); ok && t.marks[i] == checked && !t.IsShown(d) {
				t.set(i, silent)
			}
		}
	}
	test.waiting = nil
}
