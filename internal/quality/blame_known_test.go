//go:build knownissues

package quality_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/quality"
)

// The link to p is slow, and the one before it is not.
func TestFewProbesBlameNoHealthyLink(t *testing.T) {
	for checks := 10; checks <= 40; checks += 2 {
		w := newWorld(t)
		w.delay, w.checks = delays{'p': 40 * ms}, checks
		for minute := range 2 {
			w.failOver()
			if f := w.run(1).link('n'); f.Verdicts[quality.Delay] == quality.Here {
				t.Errorf("at %d checks a minute, the link before is blamed for %.0f ms in minute %d", checks, f.Added, minute)
			}
		}
	}
}

func TestALongLinkEndsByItsRepairThoughItsWaysAreNew(t *testing.T) {
	w := newWorld(t)
	w.delay, w.state = delays{'n': 30 * ms}, quality.State{}
	w.failOver()
	w.run(3).delay = delays{'n': 110 * ms}
	w.run(3)
	clear(w.state.Anchors[0])
	w.failOver()
	w.delay = delays{'n': 30 * ms}
	w.run(5).expect("")
}
