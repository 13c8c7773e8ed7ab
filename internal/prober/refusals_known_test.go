//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

func TestARememberedRefusalIsNotPutAHopEarly(t *testing.T) {
	truth, w := stopped("A B C * E", route.Unreachable), warmWorld(t)
	check := &flight{dest: target, slot: 5, sent: w.now}
	for range rationProof {
		w.core.refusals.heard(check, packet.Reply{From: addr("E"), Kind: packet.Unreachable})
		w.core.refusals.missed(check)
	}
	w.answer = rationedEnd(w, truth, 1000) // other probes take the refusals
	if got := w.measure(trace(path("A B C"))).Route; got.Stop == route.Unreachable && !got.Equal(truth) {
		t.Errorf("%v was found as %v", truth, got)
	}
}
