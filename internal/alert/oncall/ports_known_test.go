//go:build knownissues

package oncall

import (
	"testing"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/quality"
)

// A fix must hand on what the planner knows of routers, here too.
func TestALinkWithASilentFarEndAlertsOnceWithNoInventory(t *testing.T) {
	notes := newScene(t, alert.Rule{Name: "any", MinPaths: 1}).watcher.annotator()
	var ports []*quality.Degradation
	for _, hop := range []string{"192.0.2.6", "192.0.2.9"} {
		ports = append(ports, &quality.Degradation{Figures: quality.Figures{Link: quality.Link{Hop: hopAt(hop), Onward: true}, Near: hopAt(hop)}})
	}
	if len(notes.degradedTwins(ports[0], ports)) == 0 {
		t.Error("each port into the router has an alert of its own")
	}
}
