//go:build knownissues

package eval

import (
	"os"
	"testing"
)

// The scenario's first event lowers a weight. Its traces are those of a failure of the link that this empties.
func TestALinkThatBecomesCheaperIsNotTakenForAnothersFailure(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/maintenance-night.yaml")
	if err != nil {
		t.Skip(err)
	}
	if scores(t, parse(t, string(text)), "changewatch").Events[0].Misplaced {
		t.Error("it is misplaced")
	}
}
