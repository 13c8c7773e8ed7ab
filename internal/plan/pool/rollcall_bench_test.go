package pool

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// BenchmarkJudgingARollCall is what each call under way costs at each decision.
func BenchmarkJudgingARollCall(b *testing.B) {
	c := &rollCall{Call: &Call{}, answers: make([]Answer, MostAsked)}
	for hop := range byte(mostHops) {
		c.Cells = append(c.Cells, cause.Cell{Hop: route.Addr{1, hop}}, cause.Cell{Hop: route.Addr{1, hop}, Origin: 7})
	}
	c.shared = len(c.Cells)
	for i := range c.answers {
		for range c.Cells {
			c.answers[i].Rolls = append(c.answers[i].Rolls, Roll{Paths: 100, Count: belief.Count{Moved: 2}, Steady: 2})
		}
	}
	for b.Loop() {
		if _, ok := c.best(); !ok {
			b.Fatal("no cell has moved")
		}
	}
}
