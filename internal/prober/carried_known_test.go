//go:build knownissues

package prober

import "testing"

func TestEveryDiscoveredRouteIsRight(t *testing.T) {
	if _, right := discoverAll(t, simulated(t, 4000, 20_000), 0, true); right != 1 {
		t.Errorf("%.2f%% of routes are right", 100*right)
	}
}
