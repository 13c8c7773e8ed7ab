package shard

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// UnheardAfter is how long a vantage point may be silent before its routes are no longer current.
// It leaves a second of the promised ten for the answer to travel.
const UnheardAfter = 9 * time.Second

// Staleness says why a route may not be the one that packets take.
type Staleness uint8

const (
	// Fresh routes are current.
	Fresh Staleness = iota
	// NoRoute paths have not been measured.
	NoRoute
	// Unheard routes belong to a vantage point that has been silent for UnheardAfter.
	Unheard
	// Doubted routes have a Doubt.
	Doubted
	// Suspected routes cross an event that moved them or may have, and have not been traced since.
	Suspected
)

func (s Staleness) String() string {
	return [...]string{"fresh", "no_route", "unheard", "doubted", "suspected"}[s]
}

// Staleness returns the first reason why a path's route is not current at now, or Fresh.
func (v *VantagePoint) Staleness(d routeset.Dest, now route.Time) Staleness {
	measured, _ := v.Routes.Times(d)
	_, doubted := v.Doubt(d)
	switch {
	case measured == 0:
		return NoRoute
	case v.Heard <= now.Add(-UnheardAfter):
		return Unheard
	case doubted:
		return Doubted
	case v.notes.outdated.Contains(uint32(d)) || v.suspected(d):
		return Suspected
	}
	return Fresh
}

func (v *VantagePoint) suspected(d routeset.Dest) bool {
	for l := range v.ledgersOf(d) {
		if state := l.Account(v).State(d); state == ledger.InferredChanged || slices.Contains(waiting, state) {
			return true
		}
	}
	return false
}

// Reporting returns the open events that report a path as changed, by ID.
func (v *VantagePoint) Reporting(d routeset.Dest) []event.ID {
	var ids []event.ID
	for _, l := range v.reporting(d) {
		ids = append(ids, l.ID)
	}
	return ids
}

func (v *VantagePoint) reporting(d routeset.Dest) (ledgers []*EventLedger) {
	for l := range v.ledgersOf(d) {
		if l.Account(v).State(d).Reported() {
			ledgers = append(ledgers, l)
		}
	}
	return ledgers
}
