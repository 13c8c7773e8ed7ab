package digest

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestATollCountsSharedMinutesOnceAndNoneOutsideItsSpan(t *testing.T) {
	at := func(minute int) route.Time { return route.Time(minute * 60_000) }
	toll := Span{at(10), at(30), 10 * time.Minute}.Toll("", []Spell{
		{Event: 2, From: at(28), Harm: Harm{Paths: 5, Dark: 5}},
		{Event: 1, From: at(5), To: at(15), Harm: Harm{Paths: 10, Dark: 1, Unknown: 2}},
		{Event: 2, From: at(12), To: at(22), Harm: Harm{Paths: 100}},
	})
	got := fmt.Sprint(toll.Events, toll.Flaps, toll.ReroutedMinutes, toll.DarkMinutes, toll.ReroutedPathMinutes, toll.UnknownPathMinutes, toll.ReroutedSeries, toll.DarkSeries)
	if want := "2 1 12 7 1035 10 [835 200] [5 10]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
