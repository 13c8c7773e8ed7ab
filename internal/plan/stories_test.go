package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// In these stories the west's link fails and is mended, and so does its detour. After each number of seconds comes
// what is down from then on, or an election.
var detourStories = map[string]string{
	"the link fails after its detour was mended":  "0 link 37 both 38 link 33 none 8 link 34 none 25",
	"the detour fails soon after a flap":          "0 link 37 none 7 link 26 both 31 none 25",
	"both fail again at short notice":             "0 link 45 both 40 none 10 link 44 both 49 none 25",
	"both fail a third time":                      "0 link 43 both 45 none 28 link 47 none 13 link 25 both 31 none 25",
	"the link is mended soon after the detour":    "0 link 22 both 22 none 17 link 42 both 39",
	"the link fails before the second is undone":  "0 link 39 both 48 none 31 link 32 both 41 none 6 link 41 both 25",
	"the detour flaps":                            "0 link 35 both 49 none 14 link 22 both 35 link 33 both 38 none 34 link 25",
	"the detour fails after an election":          "0 link 28 none 47 link 28 elect 25 both 1 elect 30",
	"an election comes with the repair":           "0 link 34 elect 15 none 18 link 49 both 26 none 1 elect 25 link 30",
	"an election comes with the link's relapse":   "0 link 56 both 38 none 32 link 2 elect 26 both 51 none 12 link 1 elect 40",
	"elections fall between the detour's relapse": "0 link 24 both 15 elect 25 link 19 elect 25 both 36 elect 25 none 30 link 30",
}

func TestALinkAndItsDetourKeepTheirEventsHoweverTheyFailAndAreMended(t *testing.T) {
	for size, s := range map[string]setup{"all traced": {dests: 200, shards: 2}, "few traced": {dests: 600, budget: 60, shards: 2}} {
		for name, story := range detourStories {
			t.Run(size+", "+name, func(t *testing.T) {
				play(t, s, func(w *world) { w.act(story) })
			})
		}
	}
}

// A path that is stored on the second detour takes the first again while the second event is still open.
func TestALinkThatFailsAgainAsItsDetoursEventEndsIsReportedWhole(t *testing.T) {
	t.Parallel()
	actOnSeeds(t, 8, "0 link 39 both 33 elect 25 none 4 link 31")
	actOnSeeds(t, *seeds, "0 link 39 both 33 elect 25 none 13 link 31")
}

func TestALinkThatFailsAgainJustBeforeAnElectionIsReportedWhole(t *testing.T) {
	t.Parallel()
	actOnSeeds(t, 40, "0 link 39 both 33 none 6 link 1 elect 31")
}

func actOnSeeds(t *testing.T, n uint64, story string) {
	for s := (setup{dests: 600, budget: 60, shards: 2}); s.plan.Seed < n; s.plan.Seed++ {
		newWorld(t, s).act(story)
	}
}

func (w *world) act(story string) {
	w.run(warmUp)
	down := "none"
	for word := range strings.FieldsSeq(story) {
		wait, err := time.ParseDuration(word + "s")
		switch {
		case err == nil:
			if w.run(wait); wait >= 22*second {
				w.wantDown(down)
			}
		case word == "elect":
			w.electPool()
			w.elect()
		default:
			w.restoreWays()
			if down = word; down != "none" {
				w.failWest()
			}
			if down == "both" {
				w.reroute(everywhere, "d2", "f1 f2")
			}
		}
	}
	w.wantEvents(2)
}

// wantDown checks that the link's event and the detour's are open and whole while those are down, and else undone.
func (w *world) wantDown(down string) {
	w.Helper()
	open := map[string]int{"link": 1, "both": 2}[down]
	w.awaitEvent(0, max(open, 1))
	for i, e := range w.events() {
		if i >= open {
			w.awaitStatus(0, e.ID, event.Undone)
		} else {
			w.awaitStatus(0, e.ID, event.Open)
			w.awaitReach(0, e.ID, west)
		}
		for p := range w.paths(west) {
			if got := w.served(e.ID, p).New; got.Evidence == shard.Measured && got.Route.Crosses(w.hop("w1")) {
				w.Fatalf("event %d has the return of %v as its new route\n%s\n%s", e.ID, p, w.story(p), w)
			}
		}
	}
}
