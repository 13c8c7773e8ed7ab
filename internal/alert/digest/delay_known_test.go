//go:build knownissues

package digest

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

// Between the two traces, a queue before 2.1 took the round trip to 80 ms, so the move has halved it.
// Checks met that queue, but for too little of any minute to show it. A fix must hand their times to the digest, here too.
func TestPathsThatLeaveACongestedLinkAreNotCalledSlower(t *testing.T) {
	d := describe(t, 600, retraced(30, 2*time.Minute, "1.1=1 2.1=6 9.1=7", "1.1=1 3.1=39 9.1=40")...)
	if effect := Effect(0, d.GetAll(), d.GetSampled()); effect.GetHarm() == api.Harm_HARM_SLOWER {
		t.Errorf("a move from 80 ms to 40 reads %q", show.What(&api.Event{Effect: effect}))
	}
}
