package oncall

import (
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
)

func TestAReportThatWasMadeDuringAnUpgradeIsNotKeptAfterIt(t *testing.T) {
	s := newScene(t)
	s.move("ams", 10, s.way(homeWay...), s.way(detourWay...))
	s.then(brokenWay, 25*time.Second)
	s.end(api.EventStatus_EVENT_STATUS_UNDONE)
	s.skip(time.Hour)
	report := func() digest.Spell {
		rounds := []pastRound{{event: s.event, Round: &api.Round{Number: 1, Paths: new(uint32(10)), BeganAt: s.event.GetBeganAt(), ClosedAt: s.event.GetClosedAt()}}}
		if err := s.watcher.addHarms(t.Context(), rounds, &api.GetSummaryRequest{}, s.now, time.Time{}); err != nil {
			t.Fatal(err)
		}
		return rounds[0].all
	}
	for _, p := range s.paths {
		p.Route = p.GetNewRoute()
	}
	trails := s.trails
	s.upgrading, s.trails = true, nil // servers of the earlier release cannot be asked for them
	during := report()
	s.upgrading, s.trails = false, trails
	if after := report(); reflect.DeepEqual(after, during) {
		t.Errorf("it still lacks the outage: %+v", after)
	}
}
