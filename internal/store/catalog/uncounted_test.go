package catalog

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestMemoryForClosedEventsLevelsOffWhileAShardIsDown(t *testing.T) {
	r, now := newReplica(t), dawn
	afterAWeek := func() int {
		for range 7 * 24 {
			now = now.Add(time.Hour)
			r.log(Entry{Now: now, Wants: true, Events: []*event.Event{{ID: r.Events().LastID() + 1, Round: 1, Status: event.Undone, Opened: now, Closed: now}}})
		}
		return len(r.Events().All())
	}
	if first, second := afterAWeek(), afterAWeek(); second > first {
		t.Errorf("%d closed events are in memory after one week, and %d after two", first, second)
	}
}
