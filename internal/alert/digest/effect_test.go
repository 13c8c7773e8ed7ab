package digest

import (
	"testing"

	"changewatch.dev/changewatch/api"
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
