package main

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

// A flag that was left in a unit's command is still there when the machine is wiped.
func TestLeaveToFoundAClusterEndsWithItsDay(t *testing.T) {
	founds := func(args ...string) (bool, error) {
		c := &serverCmd{}
		_, err := kong.Must(c).Parse(append([]string{"--data", t.TempDir()}, args...))
		return err == nil && c.serverConfig().Found, err
	}
	for days, want := range map[int]bool{-2: false, 0: true, 2: false} {
		if got, err := founds("--found", time.Now().AddDate(0, 0, days).Format(time.DateOnly)); got != want || err != nil {
			t.Errorf("with a date %d days off, it may found one: %v (%v)", days, got, err)
		}
	}
	if got, err := founds(); got || err != nil {
		t.Errorf("without the flag, it may found one: %v (%v)", got, err)
	}
	if _, err := founds("--found"); err == nil {
		t.Error("the flag was taken without a date")
	}
}
