//go:build knownissues

package plan_test

import "testing"

// A path that is stored on the second detour takes the first again while the second event is still open.
func TestALinkThatFailsAgainAsItsDetoursEventEndsIsReportedWhole(t *testing.T) {
	for seed := range uint64(300) {
		s := setup{dests: 600, budget: 60, shards: 2}
		s.plan.Seed = seed
		newWorld(t, s).act("0 link 39 both 33 elect 25 none 4 link 31")
		newWorld(t, s).act("0 link 39 both 33 elect 25 none 13 link 31")
	}
}
