package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// calls runs for a while, and returns the number of roll calls.
func (w *world) calls(d time.Duration) int {
	calls := map[uint64]bool{}
	for end := w.now + d; w.now < end; w.step() {
		if news := w.members[0].news; news != nil {
			for _, c := range news.Own.Calls {
				calls[c.ID] = true
			}
		}
	}
	return len(calls)
}

// Some of bos's imports to moved origins are stale, and their true routes cross the detour.
func TestStaleImportsNearAnEventAreNoPartOfItAndGetNoRollCalls(t *testing.T) {
	layout := func(p path) string {
		if p.vp == "bos" {
			return strings.Replace(fork(p), "a1 w1 w2", "s1 s2 d3", 1)
		}
		return fork(p)
	}
	imported := func(p path) string {
		if p.vp == "bos" && p.dest%10 == 3 {
			return strings.Replace(layout(p), "s2 d3", fmt.Sprintf("s2 t%d", p.dest), 1)
		}
		return layout(p)
	}
	play(t, setup{layout: layout, imported: imported, vps: 12, dests: 1000}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		if n := w.calls(40 * second); n > 3 {
			w.Errorf("there were %d roll calls", n)
		}
		w.awaitReach(0, w.awaitEvent(0, 1), func(p path) bool { return west(p) && p.vp != "bos" })
	})
}
