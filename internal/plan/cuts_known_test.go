//go:build knownissues

package plan_test

import "testing"

func TestEveryCutBehindRationedRefusalsIsOneEventThatEnds(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it plays 120 stories")
	}
	for seed := range uint64(60) {
		s := provider
		s.plan.Seed = seed
		newWorld(t, s).discoverProvider().cutAndMend(customer, "a2", "deny1")
		newWorld(t, s).discoverProvider().cutAndMend(func(p path) bool { return p.dest < 32 }, "w1", "deny1")
	}
}
