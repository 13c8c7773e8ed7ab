package plan_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestAHintIsCarriedOutOnceWheneverTheLeaderChanges(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond, 5 * second} {
		w := newWorld(t, setup{vps: 1, dests: 100})
		w.run(warmUp)
		w.hint(event.Hint{Prefix: netip.PrefixFrom(path{dest: 42}.addr().IP(), 8).Masked().String()})
		w.run(delay)
		w.elect()
		w.run(10 * second)
		traces := 0
		for _, o := range w.started {
			if o.Purpose == probe.Request {
				traces++
			}
		}
		if traces != 2 {
			t.Errorf("with an election after %v, the hint drew %d traces", delay, traces)
		}
	}
}
