package server

import (
	"net/netip"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// The network was excluded at 10 and lifted at 20, both after the backup. The second prober was away from before it was lifted.
func TestStatusNamesAnExclusionThatALateProberBringsBack(t *testing.T) {
	restored, lifted := catalog.New(), netip.MustParsePrefix("192.0.2.0/24")
	for _, change := range []*catalog.RuleChange{
		{At: 1, Exclude: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}},
		{At: 30, Remembered: &probe.Remembered{At: 20}},
		{At: 40, Remembered: &probe.Remembered{At: 10, Excluded: []netip.Prefix{lifted}}},
	} {
		restored.Do(&catalog.Entry{Now: change.At, Wants: true, Rules: change})
	}
	if said := strings.Join(recoveredRules(restored.Rules(), 50), " "); !strings.Contains(said, "alone: 192.0.2.0/24. A prober that was away") {
		t.Errorf("it says %q", said)
	}
}
