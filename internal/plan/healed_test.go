package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// fanIn is a fork in which each vantage point has a link of its own into the west, so that only later hops have all its paths.
func fanIn(p path) string {
	return strings.Replace(fork(p), "a1 w1", fmt.Sprintf("a-%s w-%[1]s", p.vp), 1)
}

func silentWayWest(p path) string { return strings.Replace(fork(p), "a1 w1", "a1 * w1", 1) }

func TestCutThatHealsOntoADetourIsNoLongerShown(t *testing.T) {
	for name, c := range map[string]struct {
		layout      func(path) string
		cut, detour string
		lasts       time.Duration
	}{
		"brief black hole":                  {fork, "drop", "d1 d2", 8 * second},
		"black hole, and a detour as long":  {fork, "drop", "d1", 60 * second},
		"black hole before the site":        {fanIn, "drop", "d1 d2", 20 * second},
		"the same, and a detour as long":    {fanIn, "drop", "d1", 20 * second},
		"brief refusal before the site":     {fanIn, "deny", "d1 d2", 8 * second},
		"lasting refusal before the site":   {fanIn, "deny", "d1 d2", 60 * second},
		"lasting loop":                      {fork, "loop", "d1 d2", 60 * second},
		"lasting loop through a silent hop": {silentWayWest, "loop", "d1", 60 * second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: c.layout, dests: 120, budget: 300, shards: 3, discovered: true, noOrigins: true}, func(w *world) {
				w.awaitTrueRoutes(60 * second)
				w.replaceWayWest(c.cut)
				w.run(c.lasts)
				w.replaceWayWest(c.detour)
				w.run(60 * second)
				w.wantDetourShown()
				w.restoreWays()
				w.await(60*second, "no event is open", func() bool {
					return !slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Status == event.Open })
				})
			})
		})
	}
}

func (w *world) restoreWays() {
	w.changes = nil
	clear(w.routes)
}

// replaceWayWest puts something else in place of the first western hop.
func (w *world) replaceWayWest(by string) {
	w.restoreWays()
	for _, hop := range []string{"w1", "w-ams", "w-bos", "w-cpt"} {
		w.reroute(everywhere, hop, by)
	}
}

// wantDetourShown fails unless some open event reports each western path, and none gives it a route that it no longer has.
func (w *world) wantDetourShown() {
	w.Helper()
	for p := range w.paths(west) {
		reported := false
		for _, e := range w.events() {
			if e.Status != event.Open || !w.state(e.ID, p).Reported() {
				continue
			}
			reported = true
			if got := w.served(e.ID, p).New.Route; got.Stop.Broken() || len(got.Hops) > 0 && len(route.Diff(got, w.truth(p))) > 0 {
				w.Fatalf("event %d gives %v the new route %s (%s)\n%s\n%s", e.ID, p, w.spell(got.Hops...), got.Stop, w.story(p), w)
			}
		}
		if !reported && !w.hidDetour(p) {
			w.Fatalf("no open event reports %v\n%s\n%s", p, w.story(p), w)
		}
	}
}

// hidDetour reports whether a path's last trace was under way as the cut ended. It has silence in place of the detour, and shows no change.
func (w *world) hidDetour(p path) bool {
	steps, usual := w.history(p), route.Route{Hops: append(w.hops(w.layout(p)), p.addr()), Stop: route.Reached}
	if len(steps) == 0 {
		return false
	}
	last := steps[len(steps)-1]
	return last.Fate == shard.Undo && len(route.Diff(last.Trace.Route, usual)) == 0
}
