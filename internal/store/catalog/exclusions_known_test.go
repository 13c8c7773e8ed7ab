//go:build knownissues

package catalog

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
)

// The network was excluded at 10 and lifted at 20, both after the backup. The second prober was away from before it was lifted.
func TestALateProberBringsBackNoExclusionThatWasLiftedBeforeARestore(t *testing.T) {
	var restored Rules
	restored.changeExclusions(&RuleChange{At: 30, Remembered: &probe.Remembered{At: 20}})
	restored.changeExclusions(&RuleChange{At: 40, Remembered: &probe.Remembered{At: 10, Excluded: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}})
	if len(restored.Excluded) > 0 {
		t.Errorf("%v is excluded again", restored.Excluded)
	}
}
