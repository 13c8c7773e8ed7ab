package prober

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestProbersThatShareABudgetKeepToItTogetherAsOneComesAndGoes(t *testing.T) {
	first, second := newWorld(t, along(path("A B Z"))), newWorld(t, along(path("A B Z")))
	play := func(d time.Duration, running ...*world) {
		for end := first.now + d; first.now < end; second.now = first.now {
			for _, w := range running {
				if first.now%(darkSpan/3) == 0 || w.core.sharers.count == 0 {
					w.core.SetSharers(w.now, len(running))
				}
				w.checks(10, probe.Reach, 1)
				w.step()
			}
		}
	}
	expect := func(w *world, limit int) {
		t.Helper()
		lately := slices.DeleteFunc(slices.Clone(w.sent), func(p sentProbe) bool { return p.at <= w.now-time.Second })
		if got := cmp.Or(w.lastRequest().Limit, probe.DefaultBudget); got != limit || len(lately) < limit*9/10 {
			t.Errorf("it sends %d a second and reports a limit of %d, want %d", len(lately), got, limit)
		}
	}
	play(3100*time.Millisecond, first)
	expect(first, 300)
	play(4*time.Second, first, second)
	expect(first, 150)
	expect(second, 150)
	play(4*time.Second, first)
	expect(first, 300)
	all := slices.SortedFunc(slices.Values(slices.Concat(first.sent, second.sent)), func(a, b sentProbe) int { return cmp.Compare(a.at, b.at) })
	if most := busiestSecond(all); most > probe.DefaultBudget {
		t.Errorf("together they sent %d in a second", most)
	}
}
