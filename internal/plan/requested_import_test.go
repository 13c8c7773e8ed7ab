package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAnImportThatIsTracedAsItsLinkFailsIsNoCorrection(t *testing.T) {
	play(t, setup{otherFlow: true}, func(w *world) {
		w.run(second)
		w.failWest()
		asked := path{w.vps[0], 1000}
		w.request(asked)
		w.awaitEvent(20*second, 1)
		w.run(15 * second)
		if steps := w.history(asked); len(steps) != 1 || steps[0].Fate != shard.InEvent {
			w.Fatalf("the history is %+v, want one change of the event", steps)
		}
	})
}
