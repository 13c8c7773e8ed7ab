//go:build knownissues

package pool_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Once routes are withdrawn, every link on the way is emptied, and a round opens before its traces can tell which has failed.
func TestACutBeyondALinkThatHadFailedIsAnotherEvent(t *testing.T) {
	d := newDesk()
	d.fail(22, 20*time.Second)
	d.reroute(route.Route{Hops: via(11, 20, 21).Hops, Stop: route.Unreachable}, 20*time.Second, 22, 23, 24)
	if d.log[1].Round != 1 {
		t.Error("it is a round of the first")
	}
}
