package cause_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
)

func TestACutIsOneCauseWhetherOrNotItsRouterIsHeard(t *testing.T) {
	old := via(11, 21, 52, 91)
	heard, unheard := hole(0, old), emptied(21, 14*time.Second, old, dark(11))
	heard[0].Cell.Origin, unheard[0].Cell.Origin = 1, 1
	unheard[0].Dark = true
	heard[0].Add(change(old, dark(11)), asOf)
	if !cause.Pace(time.Minute).Together(heard, unheard) {
		t.Error("they are two causes")
	}
}
