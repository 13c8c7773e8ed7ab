//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestARouterIsNotGivenItsNeighboursSilentLink(t *testing.T) {
	x, _ := newBorder(t).watcher.annotator().excerptOf(&api.GetQualityRequest{Hop: "core"}, 10_000)
	if x.has(&quality.Figures{Link: quality.Link{Hop: hopAt("192.0.2.6"), Onward: true}}) {
		t.Error("a link that leads on from br is shown as one of core's")
	}
}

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
