//go:build knownissues

package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestARestoredClusterLeavesAPausedProberPaused(t *testing.T) {
	lost, p := newCluster(t), newCaller(1, "a")
	lost.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(true)}})
	p.orders(lost)
	restored := newCluster(t)
	restored.mono, restored.leader.cfg.Restore = lost.mono, 1
	for range 20 {
		if len(p.orders(restored)) > 0 && p.MaySend(restored.mono) {
			t.Fatal("it probes again, since the backup was from before the pause")
		}
	}
}
