//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

// Traces show the same as in TestAWindowOnAHealthyPortDoesNotCoverAGuess, so a fix needs other evidence, such as probes to the ports.
func TestWorkThatIsTakenForTheLinkBeforeItDoesNotPage(t *testing.T) {
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.14"}}); err != nil {
		t.Skip(err)
	}
	s.blame("10", "14")
	s.locate("LINK r6 p10", false, "10", "14")
	s.run(20 * time.Second)
	s.expect("")
}

// The link into 14 has failed. Traces show the same as for work on the window's own link, which must not page.
func TestAFaultThatIsTakenForTheWindowsLinkPages(t *testing.T) {
	s := newBorder(t)
	if err := s.plan(&api.Window{Hops: []string{"br:peer"}}); err != nil {
		t.Skip(err)
	}
	s.blame("10", "14")
	s.locate("LINK r6 p10", false, "10", "14")
	s.run(20 * time.Second)
	s.expect("opened")
}
