package plan_test

import (
	"fmt"
	"testing"
	"time"
)

// The path keeps its length, so a remap measures one change and carries the old hop at the other.
func TestASecondChangeOfTheSameLengthIsFoundBeforeTheRouteIsCurrent(t *testing.T) {
	line := func(p path) string { return fmt.Sprintf("v-%s a2 a3 a4 a5 a6 a7 a8 a9 a10 a11 a12", p.vp) }
	play(t, setup{layout: line, vps: 1, dests: 200}, func(w *world) {
		w.run(warmUp)
		p := path{"ams", 7}
		old := w.stored(p)
		only := func(o path) bool { return o == p }
		w.reroute(only, "a4", "x4")
		w.reroute(only, "a10", "y10")
		w.await(5*time.Minute, "a change is stored", func() bool { return !w.stored(p).Equal(old) })
		w.await(10*second, "the route is current", func() bool { return w.current(p) })
		w.wantNoWrongCurrent()
	})
}
