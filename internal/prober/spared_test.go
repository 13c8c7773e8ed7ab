package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// An outage takes nearly all the probes, so the few destinations that it spares are seldom asked.
func TestASiteIsNotCutOffAgainWhileADestinationThatWasSparedAnswers(t *testing.T) {
	whole, spared := path("A B C D E Z"), numbered(500)
	w := newWorld(t, func(p packet.Probe) packet.Reply {
		if p.Dest == spared {
			return packet.Reply{From: spared, Kind: packet.Arrived}
		}
		return along(stopped("A B", 0))(p)
	})
	for second := range 50 {
		if second%12 == 8 {
			w.order(probe.Order{Dest: spared, TTLs: [3]uint8{9}})
		}
		for i := range 5 {
			o := trace(whole)
			o.Dest = numbered(5*second + i)
			w.order(o)
		}
		if w.run(time.Second); second > 9 && w.lastRequest().CutOff {
			t.Fatalf("it is cut off after %d s", second)
		}
	}
}
