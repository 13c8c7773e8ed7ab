package feed

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
)

type speakers struct {
	cluster
	of map[string]uint32
}

func (c *speakers) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	for _, h := range e.Hints {
		c.of[h.Prefix] = h.Speaker
	}
	return &catalog.Outcome{}, nil
}

func TestAHintAndItsRepeatNameTheirSpeaker(t *testing.T) {
	f, c := unplugged(), &speakers{of: map[string]uint32{}}
	f.cluster = c
	now := time.Now().Add(time.Hour) // so that nothing is stale, however slow the machine
	for i := range 2 {
		f.queue.add(now, speakerOf(i), []subject{numbered(i)})
	}
	f.send(t.Context())
	if a, b := c.of[numbered(0).prefix.String()], c.of[numbered(1).prefix.String()]; a == b || a == 0 || b == 0 {
		t.Errorf("the speakers are %d and %d", a, b)
	}
	f.queue.add(now, speakerOf(2), []subject{numbered(2)})
	f.queue.take(now, batchSize)
	repeats := f.queue.take(now.Add(repeatAfter), batchSize)
	if len(repeats) == 0 || repeats[len(repeats)-1] != (mention{numbered(2), speakerOf(2)}) {
		t.Errorf("the repeats are %v", repeats)
	}
}
