//go:build knownissues

package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

// The host drops pings, and its other addresses take all its replies. One trace cannot tell that from a black hole.
func TestTheFirstSilenceOfARationingHostIsNoBlackHole(t *testing.T) {
	if got := firstSilence(t, false); got.Stop == route.Dark {
		t.Errorf("it was found as %v", got)
	}
}
