package main

import (
	"regexp"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestWatchPrintsAClosedEventAgainOnlyIfItsCountChanged(t *testing.T) {
	var out strings.Builder
	shown := map[uint64]string{}
	for _, paths := range []uint32{5, 5, 6, 6} {
		e := &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, Tally: &api.Tally{Reported: paths}}
		if err := new(watchCmd).print(&out, &api.WatchEventsResponse{Events: []*api.Event{e}}, shown); err != nil {
			t.Fatal(err)
		}
	}
	if text := out.String(); strings.Count(text, "undone: 5 paths") != 1 || strings.Count(text, "undone: 6 paths") != 1 {
		t.Errorf("it printed:\n%s", text)
	}
}

func TestWatchTellsOfVerificationOnlyAtHalfAndAll(t *testing.T) {
	var out strings.Builder
	shown := map[uint64]string{}
	for i := range uint32(102) {
		// It opens a moment before any path is counted.
		tally := &api.Tally{Reported: 100 * min(i, 1), States: map[string]uint32{"changed": max(i, 1) - 1}}
		e := &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, Tally: tally}
		if err := new(watchCmd).print(&out, &api.WatchEventsResponse{Events: []*api.Event{e}}, shown); err != nil {
			t.Fatal(err)
		}
	}
	if !regexp.MustCompile(`^.*100 paths.* 0% verified\n.* 50% verified\n.* 100% verified\n$`).MatchString(out.String()) {
		t.Errorf("it printed:\n%s", &out)
	}
}
