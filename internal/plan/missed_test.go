package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAShardAccountsForEveryRoundThatItMissed(t *testing.T) {
	for name, elected := range map[string]bool{"under a new leader": true, "under the same": false} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 600, shards: 3}, func(w *world) {
				w.run(warmUp)
				all, lost := w.members, w.members[2]
				w.members, w.agents["cpt"].away = all[:2], true
				w.run(3 * second)
				for range 2 {
					undo := w.failWest()
					id := w.awaitEvent(10*second, 1)
					w.awaitStatus(10*second, id, event.Open)
					lost.leader.Brief(w.catalog) // its planner is stalled, and gets every version at once
					w.run(10 * second)
					undo()
					w.awaitStatus(20*second, id, event.Undone)
					lost.leader.Brief(w.catalog)
					w.run(20 * second)
				}
				w.failWest()
				id := w.awaitEvent(0, 1)
				w.awaitStatus(10*second, id, event.Open)
				if w.members, w.agents["cpt"].away = all, false; elected {
					w.elect()
				}
				w.awaitReach(30*second, id, west)
				for round := 1; round <= 2; round++ {
					l, err := lost.state.Ledger(id, round)
					if err != nil || l == nil || l.Counts[ledger.Undone] != w.cfg.dests/2 {
						w.Errorf("round %d has the ledger %+v (%v), want every path of the link as undone", round, l, err)
					}
				}
			})
		})
	}
}
