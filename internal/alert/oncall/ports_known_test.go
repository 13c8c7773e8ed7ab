//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

// These are the routes and the cause of the incident peering-down-beside-work.
func TestAWindowOnAHealthyPortDoesNotCoverAGuess(t *testing.T) {
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"br:transit"}}); err != nil {
		t.Fatal(err)
	}
	s.blame("6", "10")
	s.event.Cause.Sure = false
	if s.run(20 * time.Second); s.state().Covering(s.event) != "" {
		t.Error("the peering is down, and a window on the transit port covers it")
	}
}
