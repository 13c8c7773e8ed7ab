package digest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// retraced returns paths that were traced on two routes, some time apart.
func retraced(paths int, apart time.Duration, old, next string) []*api.Path {
	const at route.Time = 1_800_000_000_000
	p := &api.Path{VantagePoint: "ams", Destination: "240.0.9.1", OldRoute: hops(old, api.Stop_STOP_REACHED), NewRoute: hops(next, api.Stop_STOP_REACHED)}
	if len(p.NewRoute.Hops) == 1 {
		p.NewRoute.Stop = api.Stop_STOP_DARK
	}
	p.OldRoute.MeasuredAt, p.NewRoute.MeasuredAt = wire.Stamp(at), wire.Stamp(at.Add(apart))
	return slices.Repeat([]*api.Path{p}, paths)
}

func TestRoundTripsAreComparedOnlyOnEvidence(t *testing.T) {
	const (
		usual, alike, slow = "1.1=1 2.1=3 9.1=7", "1.1=1 3.1=3 9.1=7", "1.1=1 3.1=37 9.1=41"
		far, farAlike      = "1.1=1 2.1=3 9.1=200", "1.1=1 3.1=3 9.1=200"
		hour               = time.Hour
	)
	for name, c := range map[string]struct {
		paths    []*api.Path
		reported uint32
		timed    uint32
		want     string
	}{
		"the detour is slow":          {retraced(30, hour, usual, slow), 600, 30, "600 paths rerouted and taking 41 ms (7 ms when last timed, 60 minutes earlier)"},
		"the old times are old":       {retraced(30, 24*hour, usual, slow), 600, 0, "600 paths rerouted"},
		"a few speak for many":        {retraced(15, hour, usual, slow), 2673, 0, "2,673 paths rerouted"},
		"a few speak for themselves":  {retraced(2, hour, usual, slow), 2, 2, "2 paths rerouted and taking 41 ms (7 ms when last timed, 60 minutes earlier)"},
		"a later link had slowed":     {retraced(30, time.Minute, usual, "1.1=1 3.1=3 9.1=87"), 30, 0, "30 paths rerouted"},
		"so, behind a silent hop":     {retraced(30, time.Minute, usual, "1.1=1 3.1=2 * 9.1=87"), 30, 0, "30 paths rerouted"},
		"an earlier link had slowed":  {retraced(30, time.Minute, usual, "1.1=81 3.1=83 9.1=87"), 30, 0, "30 paths rerouted"},
		"the detour's last link":      {retraced(30, 9*time.Second, usual, "1.1=1 3.1=3 9.1=87"), 30, 30, "30 paths rerouted and slower (87 ms, up from 7)"},
		"most changes lack a cause":   {slices.Concat(retraced(30, hour, usual, alike), retraced(70, hour, usual, "1.1=1 3.1=3 9.1=87")), 100, 0, "100 paths rerouted"},
		"a third are slower":          {slices.Concat(retraced(60, hour, far, farAlike), retraced(30, hour, usual, slow)), 900, 90, "900 paths rerouted and about 300 taking 41 ms (7 ms when last timed, 60 minutes earlier)"},
		"a few replies were late":     {slices.Concat(retraced(95, hour, usual, alike), retraced(5, hour, usual, slow)), 100, 100, "100 paths rerouted"},
		"one path crosses the middle": {slices.Concat(retraced(20, hour, usual, alike), retraced(1, hour, usual, slow), retraced(20, hour, far, farAlike)), 41, 41, "41 paths rerouted"},
		"a few are cut off": {
			slices.Concat(retraced(597, hour, usual, slow), retraced(3, hour, usual, "1.1=1")), 600, 597,
			"3 of 600 paths unreachable and 597 taking 41 ms (7 ms when last timed, 60 minutes earlier)",
		},
	} {
		d := describe(t, c.reported, c.paths...)
		got := show.What(&api.Event{Effect: Effect(0, d.GetAll(), d.GetSampled())})
		if got != c.want || d.GetAll().GetTimed() != c.timed || (c.timed == 0) != (d.GetAll().GetRttAfterMs() == 0) {
			t.Errorf("%s: %q from %v, want %q from %d paths", name, got, d.GetAll(), c.want, c.timed)
		}
	}
}

func TestASlowDetourIsToldThoughTheOldRouteIsInDoubt(t *testing.T) {
	paths := retraced(30, time.Hour, "1.1=1 2.1=3 9.1=7", "1.1=1 3.1=37 9.1=41")
	old := paths[0].GetOldRoute()
	old.Predicted, old.MeasuredAt, old.LastTracedAt = true, nil, old.GetMeasuredAt()
	if slower := describe(t, 600, paths...).GetAll().GetSlower().GetPaths(); slower != 600 {
		t.Errorf("%d paths are slower", slower)
	}
}

// Between the two traces, a queue before 2.1 took the round trip to 80 ms, so the move has halved it. No minute's figures show that.
func TestPathsThatLeaveACongestedLinkAreNotCalledSlower(t *testing.T) {
	for apart, want := range map[time.Duration]api.Harm{2 * time.Minute: api.Harm_HARM_REROUTED, 9 * time.Second: api.Harm_HARM_SLOWER} {
		d := describe(t, 600, retraced(30, apart, "1.1=1 2.1=6 9.1=7", "1.1=1 3.1=39 9.1=40")...)
		effect := Effect(0, d.GetAll(), d.GetSampled())
		text := show.What(&api.Event{Effect: effect}) + show.RoundTrip(effect)
		if sure := want == api.Harm_HARM_SLOWER; effect.GetHarm() != want || strings.Contains(text, "slower") != sure || strings.Contains(text, "last timed, 2 minutes") == sure {
			t.Errorf("with traces %v apart it is %v, and reads %q", apart, effect.GetHarm(), text)
		}
	}
}
