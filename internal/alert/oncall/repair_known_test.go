//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestALargeOutageThatIsWhollyMendedClosesSoonAfterItsHold(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 250)
	s.then(brokenWay, time.Minute)
	s.end(api.EventStatus_EVENT_STATUS_UNDONE)
	s.run(time.Second)
	s.trace(s.paths[:200], homeWay)
	for _, p := range s.paths[200:] {
		p.Current = new(false) // its check has yet to come
	}
	s.run(pastHold)
	s.expect("opened closed")
}
