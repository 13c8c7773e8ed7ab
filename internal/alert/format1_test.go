package alert

import (
	"os"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server/wire"
)

// Release 0.1.0 wrote both files, from a notice that has every message in it.
func TestANoticeOfTheFirstReleaseIsSentAgainAsItWas(t *testing.T) {
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile("testdata/format1-state.cbor")
	ok(err)
	want, err := os.ReadFile("testdata/format1-notice.json")
	ok(err)
	s, err := Decode(stored)
	ok(err)
	again, err := Decode(stored)
	ok(err)
	s.post(again.Waiting("pager")[0], "event-2", []string{"pager"})
	stored, err = s.Encode()
	ok(err)
	s, err = Decode(stored)
	ok(err)

	var bodies []string
	for _, n := range s.Waiting("pager") {
		message, err := s.AsPosted(n)
		ok(err)
		body, err := wire.CompactJSON(wire.JSON, message)
		ok(err)
		bodies = append(bodies, string(body))
	}
	if bodies[0] != string(want) {
		t.Errorf("\nsent %s\nwas  %s", bodies[0], want)
	}
	if !strings.Contains(bodies[1], `"rounds":[]`) {
		t.Errorf("a new notice lacks a new field: %s", bodies[1])
	}
}
