package digest

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
)

func TestHarmIsTheWorstThatIsKnown(t *testing.T) {
	for all, want := range map[*api.Impact]api.Harm{
		{Paths: 500, Unreachable: 1, RttBeforeMs: 10, RttAfterMs: 90}: api.Harm_HARM_UNREACHABLE,
		{Paths: 500, RttBeforeMs: 10, RttAfterMs: 30}:                 api.Harm_HARM_SLOWER,
		{Paths: 500, RttBeforeMs: 1, RttAfterMs: 3}:                   api.Harm_HARM_REROUTED,
		{Paths: 500, RttBeforeMs: 100, RttAfterMs: 110}:               api.Harm_HARM_REROUTED,
		{Paths: 500, Unknown: 400}:                                    api.Harm_HARM_UNSPECIFIED,
	} {
		if got := Effect(1, all, 500).GetHarm(); got != want {
			t.Errorf("%v is %v, want %v", all, got, want)
		}
	}
}

func TestThoseWhoAreCutOffKeepTheirSpelling(t *testing.T) {
	s, _ := Read([]*api.Path{{Destination: "240.0.9.1", OldRoute: wayOf(home), NewRoute: wayOf(dark)}})
	dir := Directory{Labels: func(route.Addr) map[string]string { return map[string]string{"customer": "AcmeBank"} }, Weight: func(route.Addr) float64 { return 1 }}
	if hit := s.CutOff(1, dir); hit[0].GetName() != "customer=AcmeBank" {
		t.Errorf("got %v", hit)
	}
}

func TestAGuessThatManyPathsNeverCrossIsNoPlace(t *testing.T) {
	by := func(first string) *api.Path {
		return &api.Path{Destination: "240.0.9.1", OldRoute: hops(first+" 4.1 9.1", api.Stop_STOP_REACHED), NewRoute: hops(first, api.Stop_STOP_DARK)}
	}
	s, _ := Read([]*api.Path{by("1.1"), by("2.1"), by("3.1")})
	router := parsed("2.1 3.1", 0).Hops
	e := &api.Event{
		Cause:  &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{{Address: "240.0.3.1"}}},
		Effect: &api.Effect{Paths: 660, Sampled: 660, Unreachable: 660, OffCause: new(s.Avoiding(660, router))},
	}
	if got, want := show.Where(e), "at a place that traces do not show, as in a tunnel: 220 of them never cross the best guess, router 240.0.3.1"; got != want {
		t.Errorf("got %q", got)
	}
}
