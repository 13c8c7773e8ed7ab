//go:build knownissues

package locate_test

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/plan/locate"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// These are the routes of the incident site-unrouted. The first router refuses them, but seldom says so.
// Three traces in ten end after hops that they only carry, since the customer's paths still cross those.
func TestABreakIsNotPlacedFurtherOnWhereOthersStillCross(t *testing.T) {
	lines := []string{"20 21 22 31 32 90 > 20 refused", "20 21 22 41", "29 28 22 31 32"}
	for i, now := range slices.Repeat([]string{"dark", "dark", "20 21 22 dark"}, 3) {
		lines = append(lines, fmt.Sprint("20 21 22 31 32 ", 91+i, " > ", now))
	}
	found, _ := locate.Locate(evidence(lines...), locate.Finding{})
	if !slices.Contains(found.Cause.Ends, routetest.Numbered(20)) {
		t.Errorf("the paths break at router 20, and the cause is %q", spell(found))
	}
}
