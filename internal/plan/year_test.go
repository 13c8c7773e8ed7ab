package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestALeaderOfAnyAgeFindsAnEventAndItsEnd(t *testing.T) {
	const day = 24 * time.Hour
	for _, age := range []time.Duration{1 << 31 * time.Millisecond, 1 << 32 * time.Millisecond, 365 * day, 3650 * day} {
		t.Run(fmt.Sprint(int(age/day), " days"), func(t *testing.T) {
			play(t, setup{dests: 200}, func(w *world) {
				w.run(warmUp)
				w.now = (age - 10*second).Truncate(second)
				w.run(20 * second)
				undo := w.failWest()
				id := w.awaitEvent(15*second, 1)
				w.awaitVerified(30*second, id, west)
				undo()
				w.awaitStatus(20*second, id, event.Undone)
				w.awaitTrueRoutes(time.Minute)
				w.wantEvents(1)
			})
		})
	}
}
