//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Only ams sees the failure, which is mended while its prober is away for two days and the others probe on.
func TestAFailureThatWasMendedWhileItsOnlyProberWasAwayForDaysIsUndone(t *testing.T) {
	onSeeds(t, 1)
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(fromAms, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(20*second, 1)
		w.awaitTrueRoutes(2 * time.Minute)
		w.agents["ams"].away = true
		undo()
		w.now += event.HomeKeptFor
		for end := w.now + event.HomeKeptFor + time.Hour; w.now < end && w.event(id).Status == event.Open; w.now += second - tick {
			w.step()
		}
		w.agents["ams"].away = false
		w.run(time.Minute)
		w.wantEvents(1)
		w.awaitStatus(0, id, event.Undone)
	})
}
