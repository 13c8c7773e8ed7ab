package plan

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestRoutersThatConvergeByStepsDoNotFlapLikeABalancer(t *testing.T) {
	for replies, want := range map[string]int{"aaaa": 0, "aabb": 1, "aabbbcccccdd": 1, "aabbaa": 2, "abab": 3, "abcabc": 4} {
		var tr trial
		for i, hop := range []byte(replies) {
			tr.repeats = append(tr.repeats, repeat{at: route.Time(i), hop: route.Addr{hop}})
		}
		if got := tr.flaps(); got != want {
			t.Errorf("%s has %d flaps, not %d", replies, got, want)
		}
	}
}
