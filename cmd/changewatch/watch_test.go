package main

import (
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
