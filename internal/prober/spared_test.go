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

func TestASiteIsNeverCutOffWhileItsNearestDestinationAnswers(t *testing.T) {
	whole, near, dark := path("A B C D E Z"), numbered(500), false
	w := newWorld(t, func(p packet.Probe) packet.Reply {
		if p.TTL > 2 && (p.Dest == near || !dark && p.TTL > 5) {
			return packet.Reply{From: p.Dest, Kind: packet.Arrived}
		}
		return along(stopped("A B", 0))(p)
	})
	w.order(probe.Order{Dest: near, TTLs: [3]uint8{3}})
	w.checks(20, probe.Watch, 6)
	w.run(5 * time.Second)
	dark = true
	for second := range 20 {
		for i := range 5 {
			o := trace(whole)
			o.Dest = numbered(5*second + i)
			w.order(o)
		}
		if w.run(time.Second); w.lastRequest().CutOff {
			t.Fatalf("it is cut off after %d s", second)
		}
	}
}
