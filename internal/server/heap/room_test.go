package heap

import (
	"math"
	"testing"
)

func TestTheRoomSettlesWhereTheCollectorTakesItsShare(t *testing.T) {
	const mib, live, cores = 1 << 20, 5000 << 20, 2.5
	var h history
	var sum totals
	// Each case begins where the one before left off.
	for _, c := range []struct{ mibPerSecond, secondsToMark, wantMiB float64 }{{200, 0.4, 800}, {600, 0.7, 1200}, {50, 0.2, 500}, {250, 0.4, 1000}} {
		for range 12 {
			room := float64(h.room(live))
			sum = totals{sum.cycles + 1, sum.bytes + room, sum.collecting + c.secondsToMark, sum.working + cores*room/mib/c.mibPerSecond}
			h.note(sum)
			h.note(totals{sum.cycles, sum.bytes + room/2, sum.collecting, sum.working})
		}
		if got := float64(h.room(live)) / mib; math.Abs(got/c.wantMiB-1) > 0.02 {
			t.Errorf("%+v: the room is %.0f MiB", c, got)
		}
	}
	if got := h.room(10 * mib); got != leastRoom {
		t.Errorf("a small heap has room for %d bytes", got)
	}
}
