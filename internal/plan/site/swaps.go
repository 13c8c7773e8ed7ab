package site

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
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
	swap
	// ttl is where the latest of them showed it.
	ttl          int
	sent, passed bool
	waiting      []*question
}

// holdProof has a check that showed a move wait for the test of its swap, if it needs one.
func (x *question) holdProof(now route.Time, f *shard.Finding) {
	q, ttl := x.q, int(f.Result.TTL)
	s := swap{x.was.At(ttl), f.Result.Hop}
	// A path that an earlier event's repair has just taken home would answer so too, so only a trace can prove its move.
	if !x.IsShown(f.Dest) && slices.ContainsFunc(x.v.Formers(f.Dest), func(was scene.Former) bool { return was.By != q.Footprint() && was.From.At(ttl) == s.to }) {
		x.untested.Add(uint32(f.Dest))
		return
	}
	// Elsewhere than at the site a path is asked where its detour is known to differ, and its samples speak for it as well.
	expected := ttl != x.own && x.chance(x.member) >= reportAt
	if expected || q.failed() || f.Result.Manner == probe.Refused || !s.from.Answers() || x.IsShown(f.Dest) {
		return
	}
	test := q.swaps[s]
	if test == nil {
		test = &swapTest{swap: s}
		q.swaps[s] = test
	}
	if test.passed {
		return
	}
	test.waiting, test.ttl = append(test.waiting, x), ttl
	x.untested.Add(uint32(f.Dest))
	// Beyond the branch nearly every sample shows a swap of its own, and a burst for each would leave few probes for samples.
	// A balancer shows only a few swaps, and each of them often.
	const few, often = 16, 32
	if (!x.v.HasBacklog(now) || len(q.swaps) <= few || len(test.waiting) >= often) && test.fits(now) {
		test.send(now)
	} else if len(test.waiting) == 1 {
		x.swapsDue = append(x.swapsDue, test)
	}
}

// fits reports whether the router that will get the burst has room for it.
func (t *swapTest) fits(now route.Time) bool {
	p := t.waiting[0].e.p
	return p.spend.Pacer.Free(now, p.Router(t.to), pace.Urgent) && p.spend.Fits(now, pace.Idle, spend.Booking{Hits: p.spend.Hits(evidence.Burst, t.to)})
}

// send has the latest path that showed the swap put to the test, once.
func (t *swapTest) send(now route.Time) {
	if t.sent {
		return
	}
	x := t.waiting[len(t.waiting)-1]
	p := x.e.p
	t.sent = true
	p.spend.Pacer.Book(now, p.Router(t.to), evidence.Burst, p.spend.EvenRate())
	x.v.SendBurst(x.Dests[x.member], t.ttl, func(now route.Time, replies []route.Addr) { x.q.judgeSwap(now, x.v, t.swap, replies) })
}

// testSwaps catches up with the tests that were put off. While paths return, the old hop's reply would be taken for a balancer's.
func (a *Holding) testSwaps(now route.Time) {
	for len(a.swapsDue) > 0 && !a.v.HasBacklog(now) && !a.e.Stirring(now) && (a.swapsDue[0].sent || a.swapsDue[0].fits(now) && a.v.AffordsBurst(now, evidence.Burst)) {
		term.Pop(&a.swapsDue).send(now)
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
		if x.untested.Remove(uint32(d)); x.lapsed() {
			continue
		} else if test.passed {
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
