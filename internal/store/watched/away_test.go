package watched

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

func TestAProberIsAwayOnlyWhileItDoesNotCall(t *testing.T) {
	at := func(seconds int) route.Time { return route.Time(1000 * seconds) }
	var s Stops
	s.Begin(at(100), at(100))
	s.Report(at(100), Paused)
	s.Report(at(105), Paused)
	s.Report(at(165), Watching)
	for since, want := range map[int]time.Duration{90: 70 * time.Second, 100: time.Minute, 155: 10 * time.Second, 165: 0} {
		if got := s.Away(at(since), at(166)); got != want {
			t.Errorf("since %d s it was away for %v, not %v", since, got, want)
		}
	}
}
