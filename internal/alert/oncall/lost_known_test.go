//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
)

func TestLostPathsThatStayDarkHoldTheirAlertThoughTheExampleIsBack(t *testing.T) {
	s := newScene(t, cut)
	s.refuse("ams", 10)
	s.run(alert.DefaultWait)
	tracked := s.paths
	s.paths, s.watcher.host = nil, emptied{s, tracked}
	s.run(time.Minute)
	s.end(api.EventStatus_EVENT_STATUS_SETTLED)
	s.mend(tracked[:1])
	s.run(time.Minute)
	s.expect("opened")
}
