package alert

import (
	"os"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server/wire"
)

// Each release wrote its two files, from a notice that has every message in it.
func TestANoticeOfAnEarlierReleaseIsSentAgainAsItWas(t *testing.T) {
	for _, release := range []string{"format1", "format2", "format3", "format4"} {
		t.Run(release, func(t *testing.T) { sendAgain(t, "testdata/"+release) })
	}
}

func sendAgain(t *testing.T, files string) {
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(files + "-state.cbor")
	ok(err)
	want, err := os.ReadFile(files + "-notice.json")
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
	if !strings.Contains(bodies[1], `"measured":0`) {
		t.Errorf("a new notice lacks a new field: %s", bodies[1])
	}
}
