package pace_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
)

func TestAnOldPacerFindsTheRationThatANewOneDoes(t *testing.T) {
	probes := func(age time.Duration) (n int) {
		var p pace.Pacer
		p.Book(dawn, router, 1, limit)
		left := 0
		for at := time.Duration(0); at < time.Minute; at += time.Millisecond {
			if at%time.Second == 0 {
				left = 100
			}
			if now := dawn.Add(age + at); p.Free(now, router, pace.Pressing) {
				p.Book(now, router, 1, limit)
				if n, left = n+1, left-1; left >= 0 {
					p.Answered(now, router)
				} else {
					p.Silent(now, router)
				}
			}
		}
		return n
	}
	if young, old := probes(time.Hour), probes(3*365*24*time.Hour); 100*old < 95*young || 100*old > 105*young {
		t.Errorf("a router that answers 100 a second got %d probes in a minute, and %d after three years", young, old)
	}
}
