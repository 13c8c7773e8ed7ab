package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestATraceWithNoReplyVerifiesNothing(t *testing.T) {
	play(t, setup{vps: 1, dests: 600}, func(w *world) {
		w.run(warmUp)
		// Most paths are refused. To the rest it is as if the router had no reply left.
		mute := func(p path) bool { return west(p) && p.dest%5 == 0 }
		w.reroute(mute, "v-ams a1", "drop")
		w.reroute(west, "v-ams a1", "v-ams deny")
		id := w.awaitEvent(20*second, 1)
		w.run(180 * second)
		w.awaitReach(0, id, west)
		if _, traced := w.first(func(p path) bool { return len(w.stored(p).Hops) == 0 }); !traced {
			w.Fatal("no trace went without a reply")
		}
		for _, e := range w.events() {
			if n := w.count(e.ID, mute)[ledger.Changed]; n > 0 {
				w.Errorf("%d paths that never answered are shown as verified\n%s", n, w)
			}
		}
	})
}
