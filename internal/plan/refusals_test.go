package plan_test

import (
	"strings"
	"testing"
)

func TestAPathBehindRationedRefusalsHasOneChange(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny1")
		w.run(70 * second)
		if p, ok := w.first(func(p path) bool { return strings.Count(w.story(p), "in_event") > 1 }); ok {
			w.Errorf("%v has changed more than once\n%s", p, w.story(p))
		}
	})
}
