package main

import (
	"testing"
	"time"
)

// A flag that was left in a unit's command is still there when the machine is wiped.
func TestLeaveToFoundAClusterEndsWithItsDay(t *testing.T) {
	for days, want := range map[int]bool{-2: false, 0: true, 2: false} {
		c := serverCmd{Found: dayFlag(time.Now().AddDate(0, 0, days).Format(time.DateOnly))}
		if got := c.serverConfig().Found; got != want {
			t.Errorf("with a date %d days off, Found is %v", days, got)
		}
	}
	if (&serverCmd{}).serverConfig().Found {
		t.Error("it is set with no date")
	}
}
