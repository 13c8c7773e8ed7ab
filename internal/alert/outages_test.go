package alert

import (
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestAnEventWhoseOutagePagedUnderAnEarlierOneSpeaksForItsPathsToALater(t *testing.T) {
	second := &api.Event{Id: 2, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN}
	sight := &Sight{
		Event: second, Description: &api.Description{Event: second}, Rules: []string{"rerouted"},
		PagedElsewhere: []string{"unreachable"}, Breaks: Breaks{{After: "192.0.2.1", Lost: "192.0.2.2"}: 200},
	}
	s := &State{}
	s.Advance(Config{}, &Look{At: 1000, Events: []*Sight{sight}})
	if pages, hops := s.PagesBeside(&api.Event{Id: 3}, "unreachable"), s.BreaksBeside(3); len(pages) != 1 || len(hops) != 1 {
		t.Errorf("a third event is compared with the pages %v, and the breaks %v", pages, hops)
	}
}
