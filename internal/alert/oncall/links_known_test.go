//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestAnAlertAboutPathsNotBackIsListedOnceItHasEnded(t *testing.T) {
	s := newScene(t)
	if err := s.plan(&api.Window{Hops: []string{"192.0.2.3"}}); err != nil {
		t.Skip(err)
	}
	s.skip(time.Hour)
	s.run(time.Minute)
	state := s.state()
	state.Conclude(alert.Config{}, "work", &api.Aftermath{At: wire.Stamp(s.now), Paths: 9})
	if list := state.List(s.now.Add(16 * time.Minute)); len(list.GetNotBack())+len(list.GetAlerts()) == 0 {
		t.Error("it has vanished from the alerts of the last hour")
	}
}
