package lead

import (
	"testing"
	"time"
)

func TestLargeRollsAreLoggedLessOften(t *testing.T) {
	for size, want := range map[int]time.Duration{0: 0, 100_000: 2 * time.Second, 1_000_000: 5 * time.Second, 4_000_000: 10 * time.Second} {
		var l Leader
		if l.tray.news.rollSetting = make([]byte, size); l.RollRest() != want {
			t.Errorf("a roll of %d bytes is followed by %v, want %v", size, l.RollRest(), want)
		}
	}
}
