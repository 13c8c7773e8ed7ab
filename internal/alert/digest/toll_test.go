package digest

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestATollCountsSharedMinutesOnceAndNoneOutsideItsSpan(t *testing.T) {
	at := func(minute int) route.Time { return route.Time(minute * 60_000) }
	toll := Span{at(10), at(30), 10 * time.Minute, nil}.Toll("", []Spell{
		{Event: 2, From: at(28), Phases: []Phase{{Dark: 5}}},
		{Event: 1, From: at(5), To: at(15), Phases: []Phase{{Rerouted: 7, Dark: 1, Unknown: 2}}},
		{Event: 2, From: at(12), To: at(22), Phases: []Phase{{Rerouted: 100}}},
	})
	got := fmt.Sprint(toll.Events, toll.Flaps, toll.ReroutedMinutes, toll.DarkMinutes, toll.ReroutedPathMinutes, toll.UnknownPathMinutes, toll.ReroutedSeries, toll.DarkSeries)
	if want := "2 1 12 7 1035 10 [835 200] [5 10]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTimeThatNobodyWatchedIsNotCountedAsDark(t *testing.T) {
	const minute = 60_000
	span := Span{0, 400 * minute, time.Hour, []Stretch{{2 * minute, 362 * minute}}}
	toll := span.Toll("", []Spell{{From: minute, To: 363 * minute, Phases: []Phase{{Dark: 1}}}})
	if toll.DarkMinutes != 2 || toll.UnknownPathMinutes != 360 {
		t.Errorf("got %v", toll)
	}
}
