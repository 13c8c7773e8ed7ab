package digest

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func parsed(text string, stop api.Stop) route.Route {
	t, _ := wire.ParseTrace(hops(text, stop))
	return t.Route
}

func whatOf(s Sample) string {
	e := &api.Event{Tally: &api.Tally{Reported: uint32(len(s))}}
	e.Effect = s.EffectOf(&api.GetEventResponse{Event: e})
	return show.What(e)
}

func TestARoundIsChargedOnlyWithTheOutagesThatItMade(t *testing.T) {
	const (
		reached, dark      = api.Stop_STOP_REACHED, api.Stop_STOP_DARK
		usual, detour      = "1.1 2.1 4.1 5.1 9.1", "1.1 3.1 4.1 5.1 9.1"
		hole, holeByDetour = "1.1 2.1 4.1", "1.1 3.1 4.1"
		spared             = "1 path rerouted (1 cut off before it, elsewhere)"
	)
	for name, c := range map[string]struct {
		old, next *api.Route
		// before is its last trace before the round, and during one in it.
		before, during route.Route
		want           string
	}{
		"its old route is the dark one":      {hops(hole, dark), hops(holeByDetour, dark), parsed(hole, dark), parsed(holeByDetour, dark), spared},
		"its old route is an earlier, whole": {hops(usual, reached), hops(holeByDetour, dark), parsed(hole, dark), parsed(holeByDetour, dark), spared},
		"its trace carried the moved hops":   {hops(usual, reached), hops(detour, reached), parsed(hole, dark), parsed(hole, dark), spared},
		"it was whole until the round":       {hops(usual, reached), hops(holeByDetour, dark), route.Route{}, parsed(holeByDetour, dark), "1 path unreachable"},
		"the round is the hole itself":       {hops(usual, reached), hops(hole, dark), parsed(hole, dark), parsed(hole, dark), "1 path unreachable"},
		"the round makes a nearer break":     {hops(hole, dark), hops("1.1", dark), parsed(hole, dark), parsed("1.1", dark), "1 path unreachable"},
		"the round makes a farther break":    {hops(hole, dark), hops(hole+" 5.1", dark), parsed(hole, dark), parsed(hole+" 5.1", dark), "1 path unreachable"},
	} {
		s, _ := Read([]*api.Path{{Destination: "240.0.9.1", OldRoute: c.old, NewRoute: c.next}})
		trail := route.Trail{Dest: s[0].dest, Usual: parsed(usual, reached), Last: c.before, Stays: []route.Stay{{Route: c.during, Times: []route.Time{second(5)}}}}
		s.Follow(Round{Began: second(0), Now: second(60), Trails: []route.Trail{trail}})
		if got := whatOf(s); got != c.want {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
		if byRoutes := route.ReachOf(s[0].old.Route, s[0].new.Route) == route.Short; !s.HasStages() && byRoutes != s.IsCutOff(0) {
			t.Errorf("%s: the list of unreachable paths would differ from the count", name)
		}
	}
}

func TestAPathThatWasCutOffAndHasNoNewRouteIsNoOutageOfAReroute(t *testing.T) {
	for others, want := range map[lot]string{rerouted: "10 paths rerouted (1 cut off before it, elsewhere)", dark: "10 paths unreachable"} {
		s := &story{Round: Round{Began: second(0), Now: second(60)}}
		s.add(1, dark, turn{5, dark})
		s.add(9, others, turn{5, others})
		s.paths[0].OldRoute, s.paths[0].NewRoute, s.Trails[0].Usual = wayOf(dark), nil, parsed("1.1 2.1 9.1", api.Stop_STOP_REACHED)
		sample, _ := Read(s.paths)
		if sample.Follow(s.Round); whatOf(sample) != want {
			t.Errorf("got %q, want %q", whatOf(sample), want)
		}
	}
}

func TestAnOutageStaysWithItsRoundWhileALaterOneOnlyReroutesThePath(t *testing.T) {
	for later, want := range map[string]float64{"1.1 3.1 4.1": 3, "1.1": 1} {
		s, _ := Read([]*api.Path{{Destination: "240.0.9.1", OldRoute: hops("1.1 2.1 4.1 5.1 9.1", api.Stop_STOP_REACHED), NewRoute: hops("1.1 2.1 4.1", api.Stop_STOP_DARK)}})
		hold := Hold{Stretch{From: second(60)}, parsed(later, api.Stop_STOP_DARK)}
		s.Follow(Round{Began: second(0), Now: second(180), Holds: map[Name][]Hold{{Dest: s[0].dest}: {hold}}})
		if got := (Span{second(0), second(180), time.Minute}).Toll("", []Spell{{Phases: s.Phases(1, nil)}}).GetDarkPathMinutes(); got != want {
			t.Errorf("with the later route %s it has %v dark minutes, want %v", later, got, want)
		}
	}
}

func TestSilenceBeforeDestinationsThatNeverAnsweredIsNotCalledAnOutage(t *testing.T) {
	path := func(was api.Stop, now api.Stop) *api.Path {
		return &api.Path{Destination: "240.0.9.1", OldRoute: hops("1.1 2.1 9.1", was), NewRoute: hops("1.1 2.1", now)}
	}
	unheard := path(api.Stop_STOP_GAP, api.Stop_STOP_DARK)
	for want, paths := range map[string][]*api.Path{
		"1 path with replies missing (no destination there ever answered, so traffic may still pass)": {unheard},
		"2 paths unreachable (1 never answered, and may still get traffic)":                           {unheard, path(api.Stop_STOP_REACHED, api.Stop_STOP_DARK)},
		"1 path unreachable": {path(api.Stop_STOP_GAP, api.Stop_STOP_UNREACHABLE)},
	} {
		if s, _ := Read(paths); whatOf(s) != want {
			t.Errorf("got %q, want %q", whatOf(s), want)
		}
	}
}
