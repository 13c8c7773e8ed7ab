package query

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestShardsThatBeginMomentsApartLeaveNoGap(t *testing.T) {
	begins := func(at route.Time) watchedVP {
		return watchedVP{Paths: 1, Losses: []watched.Loss{{To: at, Reason: watched.BeforeHistory, Paths: 1}}}
	}
	for second, gaps := range map[route.Time]int{1100: 0, 60_000: 1} {
		if w := watchedMessage(0, 100_000, []watchedVP{begins(1000), begins(second)}); len(w.GetGaps()) != gaps {
			t.Errorf("with the second beginning at %d ms: %v", second, w)
		}
	}
}
