//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAStarvedNewLeaderRulesOnChangesInTime(t *testing.T) {
	if _, oldest := starveNewLeader(t); oldest > ledger.Deadline {
		t.Errorf("a change, and so every path across its zones, was pending for %v", oldest)
	}
}
