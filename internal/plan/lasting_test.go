package plan_test

import (
	"testing"
	"time"
)

// Every path is traced and ruled on meanwhile, and no leader lasts long enough to make up for that.
func TestABlackHoleThatOutlastsManyElectionsBecomesAnEvent(t *testing.T) {
	play(t, small, func(w *world) {
		w.warmedUp()
		w.cutOffPool(true)
		w.reroute(everywhere, "w2", "drop")
		w.run(2 * time.Minute)
		for range 10 {
			w.elect()
			w.run(8 * second)
		}
		w.elect()
		w.cutOffPool(false)
		w.awaitReach(3*time.Minute, w.awaitEvent(3*time.Minute, 1), west)
		w.wantEvents(1)
	})
}
