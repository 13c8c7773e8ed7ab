package shard

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAnIncidentThatSettlesEarlyDoubtsItsDetours(t *testing.T) {
	for _, c := range []struct {
		at         int
		background bool
		want       string
	}{{60, false, "suspected"}, {60, true, "fresh"}, {1810, false, "fresh"}} {
		for _, savedLate := range []bool{false, true} {
			f, _ := failB(t)
			f.label(ledger.None, "w")
			f.trace("A E C x", 12)
			if !savedLate {
				f.twice("A E C w", 20)
			}
			settle := EventUpdate{ID: 1, Round: 1, Close: event.Settled, Background: c.background}
			if f.apply(Entry{Now: second(c.at), Decisions: &Decisions{Events: []EventUpdate{settle}}}); savedLate {
				f.twice("A E C w", 20)
			}
			f.restart()
			f.want(f.stalenesses("x w v"), fmt.Sprintf("[%s %[1]s fresh]", c.want))
			f.trace("A E C x", c.at+10)
			f.trace("A E C w", c.at+10)
			f.want(f.stalenesses("x w"), "[fresh fresh]")
		}
	}
}
