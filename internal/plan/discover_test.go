package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestSilentPathsGetNoRouteCostLittleAndAreFoundOnceTheyAnswer(t *testing.T) {
	play(t, setup{discovered: true, vps: 1, dests: 400}, func(w *world) {
		undo := w.reroute(west, "v-ams", "drop")
		w.run(3 * time.Minute)
		since := w.now
		w.run(time.Minute)
		discoveries := 0
		for _, o := range w.started {
			if o.at >= since && o.Purpose == probe.Discover {
				discoveries++
			}
		}
		_, vp, _ := w.locate(path{vp: "ams"})
		if n := vp.Routes.Unrouted().GetCardinality(); n != 200 || discoveries == 0 || discoveries > 20 {
			w.Fatalf("%d paths have no route, and %d were traced again in a minute", n, discoveries)
		}
		undo()
		w.await(3*time.Minute, "all paths have routes", vp.Routes.Unrouted().IsEmpty)
		w.wantEvents(0)
	})
}
