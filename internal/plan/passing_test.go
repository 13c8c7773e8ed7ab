package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Which of the two hops that the paths left becomes the site is a matter of chance.
func TestALinkIsNotMendedByALaterDetourThroughItsSite(t *testing.T) {
	for _, later := range [][2]string{{"d2 d3", "w2"}, {"d1", "w1"}, {"d3", "w2"}} {
		for _, dests := range []int{200, 3000} {
			t.Run(fmt.Sprint(later, dests), func(t *testing.T) {
				play(t, setup{dests: dests, shards: 2}, func(w *world) {
					first, _ := w.westEvent()
					w.run(30 * second)
					w.reroute(everywhere, later[0], later[1])
					for range 45 {
						w.run(second)
						w.awaitStatus(0, first, event.Open)
					}
					w.restoreWays()
					w.awaitStatus(30*second, first, event.Undone)
				})
			})
		}
	}
}

// The site is one of the two hops that the paths left, and it is the other that has failed.
func TestAThirdWayThroughASiteIsNoRepair(t *testing.T) { takeThirdWay(t, func(*world) {}) }

func TestAThirdWayThroughASiteIsNoRepairAfterAnElection(t *testing.T) {
	takeThirdWay(t, (*world).elect)
}

func takeThirdWay(t *testing.T, meanwhile func(*world)) {
	t.Parallel()
	for s := (setup{dests: 400}); s.plan.Seed < 30; s.plan.Seed++ {
		w := newWorld(t, s)
		id, _ := w.westEvent()
		meanwhile(w)
		w.run(time.Minute)
		w.reroute(everywhere, "d1 d2 d3", "f1 "+w.spell(w.event(id).Leads[0].Hop)+" f2")
		w.run(time.Minute)
		w.awaitStatus(0, id, event.Open)
		w.restoreWays()
		w.awaitStatus(30*second, id, event.Undone)
	}
}
