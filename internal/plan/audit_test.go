package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// aside has cpt reach the west by a way of its own, so that its paths are candidates of the west's events.
func aside(p path) string {
	if p.vp == "cpt" {
		return strings.Replace(fork(p), "w1 w2", "s1 s2", 1)
	}
	return fork(p)
}

// missingAtMost adds up the shards' audits. It returns -1 if they cannot tell.
func (w *world) missingAtMost(id event.ID) int {
	var sum ledger.Audit
	for _, m := range w.members {
		sum.Add(m.state.Event(id).Audit)
	}
	if most, ok := audit.Bound(sum); ok {
		return most
	}
	return -1
}

func (w *world) awaitVouched(limit time.Duration, id event.ID) {
	w.Helper()
	w.await(limit, "the audit passes", func() bool { n := w.missingAtMost(id); return 0 <= n && n <= 30 })
}

func TestTheAuditPassesOnlyOnceItHasLookedAndOutlastsAnElection(t *testing.T) {
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{layout: aside, shards: shards, budget: 300}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				id := w.awaitEvent(5*second, 1)
				w.run(2 * second)
				if n := w.missingAtMost(id); n != -1 {
					w.Fatalf("before any look, at most %d are missing", n)
				}
				w.agents["cpt"].away = true
				if w.run(20 * second); w.missingAtMost(id) < w.cfg.dests/2 {
					w.Fatalf("with a vantage point away, at most %d are missing", w.missingAtMost(id))
				}
				w.elect()
				if w.run(5 * second); w.missingAtMost(id) < w.cfg.dests/2 {
					w.Fatalf("the new leaders say that at most %d are missing", w.missingAtMost(id))
				}
				w.agents["cpt"].away = false
				w.awaitVouched(time.Minute, id)
				w.elect()
				for range 20 {
					w.run(second)
					w.awaitVouched(0, id)
				}
				undo()
				w.awaitStatus(20*second, id, event.Undone)
				w.run(second)
				w.awaitVouched(0, id)
			})
		})
	}
}

func TestPathsWithNoRouteAreUnknownToTheAudit(t *testing.T) {
	play(t, setup{discovered: true}, func(w *world) {
		w.run(30 * second)
		w.failWest()
		id := w.awaitEvent(20*second, 1)
		for range 2 {
			w.run(20 * second)
			if missed := 3*w.cfg.dests/2 - w.count(id, west).Reported(); missed < 1000 || w.missingAtMost(id) < missed {
				w.Fatalf("%d are missing, and the audit says at most %d", missed, w.missingAtMost(id))
			}
			w.elect()
		}
	})
}
