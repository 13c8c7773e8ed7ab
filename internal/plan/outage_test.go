package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// small is a network whose every path is traced within seconds of a change.
var small = setup{dests: 100, budget: 300, shards: 2, discovered: true}

// warmedUp lets a small network be discovered.
func (w *world) warmedUp() {
	w.Helper()
	w.awaitTrueRoutes(time.Minute)
	w.run(30 * second)
}

// outage stops every server for a time.
func (w *world) outage(d time.Duration) {
	w.now += d
	w.electPool()
	w.elect()
}

func (w *world) setPaused(paused bool) {
	w.tell(catalog.Entry{Rules: &catalog.RuleChange{Paused: &paused}})
}

// stoppages are the ways in which nothing is measured for a time.
var stoppages = map[string]func(*world, time.Duration){
	"outage": (*world).outage,
	"pause": func(w *world, d time.Duration) {
		w.setPaused(true)
		w.run(d)
		w.setPaused(false)
	},
	"restart in a pause": func(w *world, d time.Duration) {
		w.setPaused(true)
		w.run(d - second)
		w.outage(second)
		w.setPaused(false)
	},
	"outage and election": func(w *world, d time.Duration) {
		w.outage(d)
		w.run(second)
		w.elect()
	},
}

func playStoppages(t *testing.T, lengths []time.Duration, story func(w *world, stop func())) {
	for name, stop := range stoppages {
		for _, d := range lengths {
			t.Run(fmt.Sprint(name, " of ", d), func(t *testing.T) {
				play(t, small, func(w *world) { story(w, func() { stop(w, d) }) })
			})
		}
	}
}

func TestAnEventThatIsFormingWhenProbingStopsIsShownAfterwards(t *testing.T) {
	playStoppages(t, []time.Duration{38 * second, event.SettleAfter + time.Minute}, func(w *world, stop func()) {
		w.warmedUp()
		w.reroute(everywhere, "w2", "drop")
		w.await(30*second, "an unshown event has paths", func() bool { return w.event(1) != nil && w.count(1, west)[ledger.Changed] >= 20 })
		w.wantEvents(0)
		stop()
		w.awaitReach(time.Minute, w.awaitEvent(30*second, 1), west)
		w.wantEvents(1)
	})
}
