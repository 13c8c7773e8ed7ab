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
	const minute = 60
	s := story{Round: Round{Began: second(minute), Now: second(363 * minute)}}
	s.add(1, dark, turn{minute, dark})
	sample, err := Read(s.paths)
	if err != nil {
		t.Fatal(err)
	}
	sample.Follow(s.Round)
	unwatched := map[route.VP][]Stretch{sample[0].vp: {{second(2 * minute), second(362 * minute)}}, "another": {{From: second(0)}}}
	spell := Spell{From: s.Began, To: s.Now, Phases: sample.Phases(1, unwatched)}
	spell.NormalFrom(second(31 * minute))
	if toll := (Span{second(0), second(400 * minute), time.Hour}).Toll("", []Spell{spell}); toll.DarkMinutes != 2 || toll.UnknownPathMinutes != 360 {
		t.Errorf("got %v", toll)
	}
}
