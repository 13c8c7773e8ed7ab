package report

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestWithoutScriptsAPostMortemGivesItsFigures(t *testing.T) {
	e := &api.Event{Id: 1, Tally: &api.Tally{Reported: 865}, Effect: &api.Effect{
		Harm: api.Harm_HARM_UNREACHABLE, Paths: 865, Sampled: 865, Unreachable: 860, RttBeforeMs: 20, RttAfterMs: 55.5,
	}}
	html, err := Page(&api.GetEventResponse{Event: e}, &api.Description{Event: e})
	_, text, _ := strings.Cut(html, "<pre>")
	text, _, _ = strings.Cut(text, "</pre>")
	for _, want := range []string{"860", "unreachable", "20.0 ms before, 55.5 ms after"} {
		if !strings.Contains(text, want) || err != nil {
			t.Errorf("%q is not in %q; error %v", want, text, err)
		}
	}
}
