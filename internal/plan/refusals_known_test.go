//go:build knownissues

package plan_test

import (
	"testing"
)

func TestEveryPathBehindRationedRefusalsEndsAtTheirRouter(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny1")
		w.run(70 * second)
		if p, ok := w.first(func(p path) bool { return w.stored(p).Stop.Broken() && w.stored(p).Last() != w.hop("w2") }); ok {
			w.Errorf("%v ends early\n%s", p, w.story(p))
		}
	})
}
