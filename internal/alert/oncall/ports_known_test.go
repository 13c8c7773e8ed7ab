//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

// The peering and the link after it carry the same paths, so the work on the second may well be the cause.
func TestAWindowOnAHealthyPortDoesNotCoverAGuess(t *testing.T) {
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.14"}}); err != nil {
		t.Fatal(err)
	}
	s.blame("6", "10")
	s.event.Cause.Sure = false
	s.event.Suspects = append(s.event.Suspects, &api.Suspect{Address: "192.0.2.14"})
	if s.run(20 * time.Second); s.state().Covering(s.event) != "" {
		t.Error("the peering is down, and a window on the next link covers it")
	}
}
