package digest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func second(n int) route.Time { return route.Time(1_000_000 + 1000*n) }

// story is a round that begins at second 0.
type story struct {
	Round
	paths []*api.Path
}

func wayOf(l lot) *api.Route {
	return map[lot]*api.Route{
		home: hops("1.1 2.1 9.1", api.Stop_STOP_REACHED), rerouted: hops("1.1 3.1 9.1", api.Stop_STOP_REACHED), dark: hops("1.1", api.Stop_STOP_DARK),
	}[l]
}

// add adds paths with a predicted new route, and traces at some seconds.
func (s *story) add(n int, predicted lot, traces ...turn) {
	for range n {
		p := &api.Path{Destination: fmt.Sprintf("240.1.%d.%d", len(s.paths)/200, len(s.paths)%200), OldRoute: wayOf(home), NewRoute: wayOf(predicted)}
		p.NewRoute.Predicted, s.paths = len(traces) == 0, append(s.paths, p)
		var trail route.Trail
		trail.Dest, _ = route.ParseAddr(p.Destination)
		for _, seen := range traces {
			t, _ := wire.ParseTrace(wayOf(seen.lot))
			trail.Stays = append(trail.Stays, route.Stay{Route: t.Route, Times: []route.Time{second(int(seen.at))}})
		}
		s.Trails = append(s.Trails, trail)
	}
}

func (s *story) hold(from, to int) {
	s.Holds = map[Name][]Hold{}
	for _, t := range s.Trails {
		s.Holds[Name{Dest: t.Dest}] = []Hold{{Stretch: Stretch{second(from), second(to)}}}
	}
}

func TestHarmHasACourseInTime(t *testing.T) {
	for name, c := range map[string]struct {
		play              func(*story)
		darkMinutes       float64
		whileOpen, closed uint32
	}{
		"a black hole ends in a detour": {func(s *story) {
			s.add(10, rerouted, turn{5, dark}, turn{60, rerouted})
			s.add(10, rerouted, turn{5, dark}, turn{100, rerouted})
			s.add(10, dark, turn{5, dark})
			s.add(10, rerouted, turn{90, rerouted})
			s.add(30, rerouted)
			s.add(30, dark)
		}, 100, 0, 100},
		"no path is traced twice": {func(s *story) {
			s.add(4, dark, turn{5, dark})
			s.add(4, rerouted, turn{60, rerouted})
			s.add(92, rerouted)
		}, 108, 4, 100},
		"routers converge in seconds": {func(s *story) {
			s.add(10, rerouted, turn{2, dark}, turn{6, rerouted})
			s.add(90, rerouted)
		}, 10, 0, 0},
		"some have no detour": {func(s *story) {
			s.add(10, dark, turn{2, dark}, turn{90, dark})
			s.add(10, rerouted, turn{30, rerouted})
			s.add(80, rerouted)
		}, 30, 10, 10},
		"a few are restored first": {func(s *story) {
			s.add(10, dark, turn{5, dark}, turn{60, home})
			s.add(40, dark, turn{5, dark})
			s.add(50, dark)
		}, 280, 90, 100},
		"the detour fails, as another event": {func(s *story) {
			s.add(100, dark, turn{5, rerouted}, turn{62, dark}, turn{125, rerouted})
			s.hold(60, 120)
		}, 0, 0, 0},
		"the detour fails for most paths, as another event that lacks the rest": {func(s *story) {
			s.add(90, rerouted, turn{5, rerouted}, turn{62, dark}, turn{125, rerouted})
			s.hold(60, 120)
			s.add(5, rerouted, turn{5, rerouted})
			s.add(5, rerouted)
		}, 0, 0, 0},
		"the detour fails before some paths were traced on it": {func(s *story) {
			s.add(30, rerouted, turn{5, rerouted}, turn{90, rerouted})
			s.add(10, dark, turn{5, rerouted}, turn{62, dark}, turn{125, rerouted})
			s.add(40, dark, turn{62, dark}, turn{125, rerouted})
			s.add(20, dark)
			s.hold(60, 120)
		}, 0, 0, 0},
		"a later event takes paths that were dark before they were traced": {func(s *story) {
			s.add(10, dark, turn{5, dark})
			s.add(50, rerouted, turn{5, rerouted})
			s.add(40, dark, turn{62, dark})
			s.hold(58, 118)
		}, 100, 50, 50},
		"the detour fails, in the same round": {func(s *story) {
			s.add(10, rerouted, turn{5, rerouted}, turn{60, dark}, turn{120, rerouted})
			s.add(90, rerouted)
		}, 100, 0, 100},
		"the fault spreads": {func(s *story) {
			s.add(20, dark, turn{5, dark})
			s.add(40, dark, turn{120, dark})
			s.add(40, dark)
			s.Stages = []Stage{{second(124), 0.8}}
		}, 140, 100, 100},
		"another event's undo leads back into the hole": {func(s *story) {
			s.add(100, dark, turn{5, dark}, turn{58, rerouted}, turn{112, dark}, turn{130, dark})
			s.hold(60, 120)
		}, 196.67, 100, 100},
		"routers converge on the way back": {func(s *story) {
			s.add(100, dark, turn{5, rerouted}, turn{160, dark}, turn{163, home})
		}, 5, 0, 0},
		"the traced paths have found a detour": {func(s *story) {
			s.add(2, rerouted, turn{5, dark}, turn{60, rerouted})
			s.add(98, dark)
		}, 296, 98, 100},
		"most have no predicted route": {func(s *story) {
			s.add(80, dark)
			for _, p := range s.paths {
				p.NewRoute = nil
			}
			s.add(20, dark, turn{5, dark})
		}, 300, 100, 100},
		"others had a detour all along": {func(s *story) {
			s.add(10, rerouted, turn{5, dark}, turn{30, dark}, turn{60, rerouted})
			s.add(22, rerouted, turn{90, rerouted})
			s.add(10, rerouted, turn{2, rerouted})
			s.add(22, rerouted, turn{90, rerouted})
			s.add(6, rerouted, turn{2, rerouted})
			s.add(30, rerouted)
		}, 32, 0, 32},
		"the break moves": {func(s *story) {
			s.add(100, dark, turn{5, dark}, turn{65, dark})
			s.hold(60, 180)
		}, 100, 100, 100},
	} {
		for closed, want := range map[route.Time]uint32{0: c.whileOpen, second(180): c.closed} {
			s := &story{Round: Round{Began: second(0), Closed: closed}}
			if c.play(s); closed == 0 {
				s.Now = second(180)
			}
			sample, _ := Read(s.paths)
			sample.Follow(s.Round)
			toll := Span{second(0), second(180), time.Minute}.Toll("", []Spell{{Phases: sample.Phases(100, nil)}})
			if got := sample.Impact(100).GetUnreachable(); got != want || math.Abs(toll.DarkPathMinutes-c.darkMinutes) > 0.01 {
				t.Errorf("%s, closed %v: %d unreachable and %.1f dark path-minutes, want %d and %.0f", name, closed != 0, got, toll.DarkPathMinutes, want, c.darkMinutes)
			}
		}
	}
}

func TestAnOutageOnTheDetourWaitsForItsOwnEvent(t *testing.T) {
	for now, want := range map[int]uint32{63: 0, 75: 10} {
		s := &story{Round: Round{Began: second(0), Now: second(now)}}
		s.add(10, dark, turn{5, rerouted}, turn{60, dark})
		sample, _ := Read(s.paths)
		if sample.Follow(s.Round); sample.Impact(10).GetUnreachable() != want {
			t.Errorf("at %d s: got %v, want %d unreachable", now, sample.Impact(10), want)
		}
	}
}

func BenchmarkFollow(b *testing.B) {
	s := &story{Round: Round{Began: second(0), Closed: second(180)}}
	s.add(2000, rerouted, turn{5, dark}, turn{60, rerouted}, turn{170, home})
	read, _ := Read(s.paths)
	for b.Loop() {
		sample := append(Sample{}, read...)
		sample.Follow(s.Round)
		sample.Phases(3_000_000, nil)
	}
}
