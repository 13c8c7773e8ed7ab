package route_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A maintenance window in the far future once seemed to have ended long ago, and was pruned.
func TestADifferenceOfCenturiesKeepsItsSign(t *testing.T) {
	now := route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for year := 2100; year < 10_000; year += 100 {
		then := route.TimeOf(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
		if then.Sub(now) <= 0 || now.Sub(then) >= 0 {
			t.Errorf("the year %d is %v ahead, and %v behind", year, then.Sub(now), now.Sub(then))
		}
	}
}
