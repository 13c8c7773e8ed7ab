package oncall

import (
	"math"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
)

func TestEachDarkMinuteCountsOnceWhateverShareOfARerouteIsCutOff(t *testing.T) {
	const paths, lasts = 30, 5
	for filtered := 0; filtered < paths; filtered += 4 {
		for down := 0; filtered+down < paths; down += 3 {
			s := newScene(t)
			usual, barred, silent := s.way(2, 6, 66, 70, 99), s.way(2), s.way(2, 7, 66, 70)
			barred.IcmpCode, silent.Stop = 13, api.Stop_STOP_DARK
			s.move("ams", filtered, usual, barred)
			s.move("ams", down, usual, silent)
			s.move("ams", paths-filtered-down, usual, s.way(2, 7, 66, 70, 99))
			s.event.Cause = causeOf("LINK r2 p6")
			s.event.Rounds = []*api.Round{{Number: 1, BeganAt: s.event.GetBeganAt(), Cause: s.event.GetCause(), Paths: new(uint32(paths))}}
			last := s.now.Add(time.Minute)
			for i, p := range s.paths {
				dest, _ := route.ParseAddr(p.GetDestination())
				now := host.HopsOf(p.GetNewRoute())
				s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: []route.Stay{{Route: now, Times: []route.Time{s.now, last}}}})
				if i < filtered+down {
					spell := cutoff.Spell{From: s.now, Traced: last, Way: host.HopsOf(usual), Short: now, Event: 1}
					if i >= filtered && i%2 == 0 { // it last got through on the detour
						spell.Way = host.HopsOf(s.way(2, 7, 66, 70, 99))
					}
					s.spells = append(s.spells, cutoff.Path{VP: "ams", Dest: dest, Spell: spell, Paths: 1})
				}
			}
			s.skip(lasts * time.Minute)
			res, err := s.watcher.GetSummary(t.Context(), &api.GetSummaryRequest{Background: true})
			if got, want := res.GetAll().GetDarkPathMinutes(), float64(lasts*(filtered+down)); err != nil || math.Abs(got-want) > 0.5 {
				t.Errorf("%d filtered and %d down: %v dark path-minutes, want %v (%v)", filtered, down, got, want, err)
			}
		}
	}
}

// Two customers' paths are rerouted. A filter then stops the first's, of which only half are traced.
func TestALargeOutageInARerouteIsChargedToItsOwnPlaceAndPaths(t *testing.T) {
	s := newScene(t)
	inferred := func(hops ...int) *api.Route {
		r := s.way(hops...)
		r.Predicted, r.MeasuredAt = true, nil
		return r
	}
	s.move("ams", 20, s.way(2, 6, 66, 70, 99), s.way(2, 7, 66, 70, 99))
	s.move("ams", 20, s.way(2, 6, 66, 70, 99), inferred(2, 7, 66, 70, 99))
	s.move("ams", 5, s.way(2, 6, 67, 71, 99), inferred(2, 7, 67, 71, 99))
	s.event.Cause = causeOf("LINK r2 p6")
	s.event.Rounds = []*api.Round{{Number: 1, BeganAt: s.event.GetBeganAt(), Cause: s.event.GetCause(), Paths: new(uint32(45))}}
	barred, moved, cut := s.way(2, 7, 66), s.now, s.now.Add(time.Minute)
	barred.IcmpCode = 13
	for _, p := range s.paths[:20] {
		dest, _ := route.ParseAddr(p.GetDestination())
		stays := []route.Stay{{Route: host.HopsOf(p.GetNewRoute()), Times: []route.Time{moved}}, {Route: host.HopsOf(barred), Times: []route.Time{cut, cut.Add(time.Minute)}}}
		s.trails = append(s.trails, route.Trail{VP: "ams", Dest: dest, Stays: stays})
		spell := cutoff.Spell{From: cut, Traced: cut.Add(time.Minute), Way: stays[0].Route, Short: stays[1].Route, Event: 1}
		s.spells = append(s.spells, cutoff.Path{VP: "ams", Dest: dest, Spell: spell, Paths: 1})
	}
	s.skip(6 * time.Minute)
	for _, background := range []bool{false, true} {
		res, err := s.watcher.GetSummary(t.Context(), &api.GetSummaryRequest{Background: background})
		if rows := res.GetRows(); err != nil || len(rows) != 2 || !strings.Contains(rows[0].GetName(), "192.0.2.66") || math.Abs(rows[0].GetDarkPathMinutes()-40*5) > 1 || rows[1].GetDarkPathMinutes() != 0 {
			t.Errorf("the rows are %.300v (%v)", rows, err)
		}
	}
}
