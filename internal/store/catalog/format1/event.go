// Package format1 replays the end of a catalog log in format 1, whose entries hold the shards' reports and not events.
// The shards' records name the events that this grouping made of them, so it is frozen: never change what it decides.
package format1

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// ID names an event for life. IDs count up from 1.
type ID uint64

// Status is where an event stands.
type Status uint8

// The values are stored; add new ones at the end.
const (
	// Forming events are being measured but not shown, since they may yet prove to be part of another.
	Forming Status = iota
	// Open events are shown, and their paths are still on other routes.
	Open
	// Undone events have seen their paths return. One that happens again is opened again.
	Undone
	// Settled events lasted for SettleAfter; their routes are the new normal.
	Settled
	// Merged events turned out to be part of Event.Into.
	Merged
)

func (s Status) String() string {
	return [...]string{"forming", "open", "undone", "settled", "merged"}[s]
}

// Live reports whether shards still work on the event.
func (s Status) Live() bool { return s == Forming || s == Open }

// SettleAfter is how long an event stays open if nothing undoes it.
const SettleAfter = 30 * time.Minute

// Lead is a hop whose paths every shard must account for.
type Lead struct {
	Hop route.Addr `cbor:"1,keyasint"`
	// Only is set for a local address, which means something at one vantage point alone.
	Only route.VP `cbor:"2,keyasint,omitempty"`
	// Among is the number of leads in the zone that brought it, so that crossing it is 1/Among of that zone.
	Among int `cbor:"3,keyasint,omitempty"`
	// Hole says that paths do not leave the hop, but break off after it.
	Hole bool `cbor:"4,keyasint,omitempty"`
}

// Event is a snapshot of one routing event. It is never modified once a Book has handed it out.
type Event struct {
	ID     ID     `cbor:"1,keyasint"`
	Status Status `cbor:"2,keyasint,omitempty"`
	Into   ID     `cbor:"3,keyasint,omitempty"`
	// Version is the Book's version at the event's latest change.
	Version uint64 `cbor:"4,keyasint"`
	// Round counts from 1, and goes up each time the event happens again. Each round has a fresh ledger.
	Round int `cbor:"5,keyasint"`
	// FirstSeen is the first sign of round 1, and Began that of this round.
	FirstSeen route.Time `cbor:"6,keyasint"`
	Began     route.Time `cbor:"7,keyasint"`
	// Opened is when this round was first shown, or zero if it never was. Closed is zero while it is live.
	Opened route.Time `cbor:"8,keyasint,omitempty"`
	Closed route.Time `cbor:"9,keyasint,omitempty"`
	// Leads only grows during a round.
	Leads []Lead `cbor:"10,keyasint,omitempty"`
	// Suspects are at most five addresses at or next to the cause, likeliest first.
	Suspects []route.Addr `cbor:"11,keyasint,omitempty"`
	// Example is the first change that was seen.
	Example Sighting `cbor:"12,keyasint"`
	// Causes are what its changes have in common. Most events have one; a link used both ways has two.
	Causes []Marks `cbor:"13,keyasint,omitempty"`
	// Notes are verdicts that shards pass to each other, oldest first. It only grows during a round.
	Notes []Note `cbor:"14,keyasint,omitempty"`
	// Stirred is when a shard last saw a path return to its old route, and Spread when one last saw a path move late.
	Stirred route.Time `cbor:"15,keyasint,omitempty"`
	Spread  route.Time `cbor:"16,keyasint,omitempty"`
	// Unsettled is the latest time at which a path was seen in place that then moved after all.
	Unsettled route.Time `cbor:"21,keyasint,omitempty"`
	// Origin is set if the event concerns only the destinations of one AS. That never changes.
	Origin route.ASN `cbor:"19,keyasint,omitempty"`
	// Sighted is the time of the change that started this round. Began may since have moved back.
	Sighted route.Time `cbor:"20,keyasint,omitempty"`
	// Loads holds, for each shard, the paths that it reports or expects to find.
	Loads []int `cbor:"22,keyasint,omitempty"`
	// Counts adds up those of the shards' tallies.
	Counts []Count `cbor:"23,keyasint,omitempty"`
	// Dark says that most of its changes are routes that broke off in silence.
	Dark bool `cbor:"18,keyasint,omitempty"`
	// Paths is roughly how many paths the shards report. Exact counts are in their ledgers.
	Paths int `cbor:"17,keyasint,omitempty"`
}

// Note says that a path to a destination was seen to move or to stay.
type Note struct {
	Dest  route.Addr `cbor:"2,keyasint"`
	Moved bool       `cbor:"3,keyasint,omitempty"`
	// Age is the whole seconds from the event's beginning to the probe.
	Age uint16 `cbor:"4,keyasint,omitempty"`
}

// Count says on how many paths a lead was asked for and found absent, and how many shards have heard from it.
type Count struct {
	Hop     route.Addr `cbor:"1,keyasint"`
	Absent  int        `cbor:"2,keyasint,omitempty"`
	Present int        `cbor:"3,keyasint,omitempty"`
}

// Tally is one shard's progress on one round of an event.
type Tally struct {
	Event ID  `cbor:"1,keyasint"`
	Round int `cbor:"2,keyasint"`
	// Paths is how many it reports as changed.
	Paths int `cbor:"3,keyasint,omitempty"`
	// Missing is how many more it expects to find.
	Missing int `cbor:"13,keyasint,omitempty"`
	// Back and Away count the moved paths it has just probed again, by whether they have returned.
	Back      int        `cbor:"4,keyasint,omitempty"`
	Away      int        `cbor:"5,keyasint,omitempty"`
	Stirred   route.Time `cbor:"6,keyasint,omitempty"`
	Spread    route.Time `cbor:"7,keyasint,omitempty"`
	Notes     []Note     `cbor:"8,keyasint,omitempty"`
	Unsettled route.Time `cbor:"10,keyasint,omitempty"`
	// Within names a larger event that accounts for most of its paths there.
	Within ID `cbor:"11,keyasint,omitempty"`
	// Ends are addresses of the routers at both ends of the links that its cause points to.
	Ends []route.Addr `cbor:"12,keyasint,omitempty"`
	// Counts are those at its busiest leads.
	Counts []Count `cbor:"14,keyasint,omitempty"`
	// Dead lists hops that every probed path has left.
	Dead []route.Addr `cbor:"9,keyasint,omitempty"`
}

// Sighting is a measured change of one path.
type Sighting struct {
	VP   route.VP    `cbor:"1,keyasint"`
	Dest route.Addr  `cbor:"2,keyasint"`
	At   route.Time  `cbor:"3,keyasint"`
	Old  route.Route `cbor:"4,keyasint"`
	New  route.Route `cbor:"5,keyasint"`
	// Leads are the hops that the shard wants followed everywhere.
	Leads []route.Addr `cbor:"6,keyasint,omitempty"`
	// Hole is the last hop of a route that has gone dark, if that is to be followed too.
	Hole route.Addr `cbor:"13,keyasint"`
	// Near are other addresses of the routers at which the route changed.
	Near []route.Addr `cbor:"7,keyasint,omitempty"`
	// Novel are the new hops that no stored route crossed.
	Novel []route.Addr `cbor:"8,keyasint,omitempty"`
	// Wide says that paths to several origin ASes were seen to move alike.
	Wide bool `cbor:"10,keyasint,omitempty"`
	// Size estimates how many of the shard's paths have moved alike, if triage has sampled them.
	Size int `cbor:"11,keyasint,omitempty"`
	// Of is set when the shard knows the event.
	Of ID `cbor:"9,keyasint,omitempty"`
	// Typical says that it was not chosen for what it shows, so that it may stand for the event's other changes.
	Typical bool `cbor:"14,keyasint,omitempty"`
	// Upon names the event on whose detour the change happened.
	Upon ID `cbor:"15,keyasint,omitempty"`
	// Unlike names an undone event that the change resembles, but whose own paths have not moved again.
	Unlike ID `cbor:"12,keyasint,omitempty"`
}

// Report is what one shard tells the catalog. Applying it twice does no harm.
type Report struct {
	Shard     int        `cbor:"1,keyasint"`
	Sightings []Sighting `cbor:"2,keyasint,omitempty"`
	Tallies   []Tally    `cbor:"3,keyasint,omitempty"`
}

// Empty reports whether there is nothing to tell.
func (r Report) Empty() bool { return len(r.Sightings) == 0 && len(r.Tallies) == 0 }

// Hint is an operator's word that something may have changed. Exactly one of its subjects is set.
type Hint struct {
	// Hops holds one hop, or the two ends of a link.
	Hops []route.Addr `cbor:"1,keyasint,omitempty"`
	AS   route.ASN    `cbor:"2,keyasint,omitempty"`
	// Prefix is a range of destinations in CIDR form.
	Prefix string `cbor:"3,keyasint,omitempty"`
}
