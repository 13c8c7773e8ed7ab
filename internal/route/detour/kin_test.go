package detour_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// counter predicts that nothing has changed.
type counter struct{ calls int }

func (c *counter) Predict(p detour.Path) (detour.Prediction, bool) {
	c.calls++
	return detour.Prediction{Route: p.Old}, true
}

func TestOnlyUnprobedPathsWithOneStemShareAPrediction(t *testing.T) {
	kin, book, other := detour.Kin{Stem: func(route.Route) int { return 2 }}, &counter{}, &counter{}
	for _, c := range []struct {
		from      *counter
		vp        route.VP
		old, want string
		ttl       int
	}{
		{book, "a", "ABC", "ABC", 0},
		{book, "a", "ABD", "ABC", 0},
		{book, "a", "AXD", "AXD", 0},
		{book, "a", "ABE", "ABC", 0},
		{book, "a", "ABF", "ABF", 2},
		{book, "b", "ABG", "ABG", 0},
		{other, "a", "ABH", "ABH", 0},
	} {
		if got, _ := kin.Predict(c.from, detour.Path{VP: c.vp, Old: routetest.Route(c.old), TTL: c.ttl}); !got.Equal(routetest.Route(c.want)) {
			t.Errorf("%+v got %v", c, got.Route)
		}
	}
	if book.calls != 4 {
		t.Errorf("%d predictions were made, want 4", book.calls)
	}
}
