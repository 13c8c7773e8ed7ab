package clock

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A command that is run on the server's own machine shares its wrong clock.
func TestAServerThatOnlySeemsAloneDoesNotSetTheClock(t *testing.T) {
	now := new(time.Duration)
	m := start(now, 2*day)
	m.DoubtLone()
	m.Witness(route.TimeOf(dawn))
	*now += time.Minute
	m.Tend(true)
	m.HearCaller(m.Wall())
	m.Hear(1, 0, route.TimeOf(dawn.Add(*now)), ids[:3])
	m.Leads()
	if m.error().Abs() > time.Second {
		t.Errorf("the clock is off by %v", m.error())
	}
}

func TestALoneServerTakesAnEarlyCallersTimeOnceItLeads(t *testing.T) {
	now := new(time.Duration)
	m := start(now, 2*day)
	m.DoubtLone()
	m.Witness(route.TimeOf(dawn.Add(-day)))
	m.Tend(true)
	m.HearCaller(route.TimeOf(dawn))
	m.Leads()
	if m.error() != 0 {
		t.Errorf("the clock is off by %v", m.error())
	}
}
