package event_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestARoundKeepsItsCauseAndOneOfFormat2IsUnsure(t *testing.T) {
	first, second := []route.Addr{routetest.Numbered(1)}, []route.Addr{routetest.Numbered(2)}
	at := func(ends []route.Addr, sure bool) event.Cause {
		return event.Cause{Kind: event.RouterCause, Ends: ends, Sure: sure}
	}
	e := event.Event{Round: 3, Cause: at(second, true), Suspects: second, Rounds: []event.Round{{}, {Cause: at(first, true), Suspects: first}}}
	for number, want := range map[int]event.Cause{1: at(first, false), 2: at(first, true), 3: at(second, true)} {
		if r, _ := e.RoundOf(number); !r.Cause.Equal(want) {
			t.Errorf("round %d is at %+v, want %+v", number, r.Cause, want)
		}
	}
}
