//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestTheFirstSilenceOfARationingHostIsNoBlackHole(t *testing.T) {
	truth, w := path("A B C Z"), warmWorld(t)
	w.answer, w.busy = rationedEnd(w, truth, 0), true
	found := w.measure(probe.Order{Kind: probe.Trace, Purpose: probe.Discover}).Route
	w.answer = rationedEnd(w, truth, 20) // its other addresses take the replies
	if got := w.measure(trace(found)).Route; got.Stop == route.Dark {
		t.Errorf("%v was found as %v", truth, got)
	}
}
