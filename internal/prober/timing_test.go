package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestTheWatchTellsALateReplyFromALostOne(t *testing.T) {
	const late = 400 * time.Millisecond
	for lost := range uint8(2) {
		w := warmWorld(t)
		w.answer = along(path("A B C D Z"))
		w.delays = func(p packet.Probe) []time.Duration {
			if p.TTL < 2+lost {
				return nil
			}
			return []time.Duration{late}
		}
		w.measure(probe.Order{Purpose: probe.Watch, TTLs: [3]uint8{2, 3, 5}})
		if r := w.results[len(w.results)-1]; r.Timing.First() != 2 || r.Timing.RTT() != late || r.Unanswered != lost {
			t.Errorf("with %d lost, got %+v after %v", lost, r, r.Timing.RTT())
		}
	}
}
