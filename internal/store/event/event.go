// Package event describes routing events, and keeps the book of them. It decides nothing: package pool does.
package event

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// ID names an event for life. IDs count up from 1, and leap ahead at a restore. A shard has 40 bits for one.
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
	// Settled events lasted for SettleAfter or HomeKeptFor; their routes are the new normal.
	Settled
	// Merged events turned out to be part of Event.Into.
	Merged
)

func (s Status) String() string {
	return [...]string{"forming", "open", "undone", "settled", "merged"}[s]
}

// Live reports whether shards still work on the event.
func (s Status) Live() bool { return s == Forming || s == Open }

// SettleAfter is how long a change is news. One that is no failure then settles.
const SettleAfter = 30 * time.Minute

// HomeKeptFor is how long a failure stays open if nothing undoes it. Only an open event knows which routes are home.
const HomeKeptFor = 24 * time.Hour

// Lead is a hop whose paths every shard must account for.
type Lead struct {
	Hop route.Addr `cbor:"1,keyasint"`
	// Only is set for a local address, which means something at one vantage point alone.
	Only route.VP `cbor:"2,keyasint,omitempty"`
	// Among is the number of leads in the zone that brought it. Only format 1 set it.
	Among int `cbor:"3,keyasint,omitempty"`
	// Hole says that paths do not leave the hop, but break off after it.
	Hole bool `cbor:"4,keyasint,omitempty"`
	// Parted says that a split has given its paths to another event. It keeps its place, since shards count the leads that they have followed.
	Parted bool `cbor:"5,keyasint,omitempty"`
}

// Kept returns those of some leads that no split has taken.
func Kept(leads []Lead) []Lead {
	return slices.DeleteFunc(slices.Clone(leads), func(l Lead) bool { return l.Parted })
}

// Mark is a hop that paths stopped or started crossing.
type Mark struct {
	Joined bool       `cbor:"1,keyasint,omitempty"`
	Hop    route.Addr `cbor:"2,keyasint"`
}

// MostSuspects bounds the hops that an event names. A list of this length may lack some.
const MostSuspects = 5

// Event is a snapshot of one routing event. It is never modified once a Book has handed it out.
// Format 1 used the numbers that are missing below 24, and 6 to 15 in a Sighting, so they must not be used again.
type Event struct {
	ID     ID     `cbor:"1,keyasint"`
	Status Status `cbor:"2,keyasint,omitempty"`
	Into   ID     `cbor:"3,keyasint,omitempty"`
	// Version is the Book's version at the event's latest change.
	Version uint64 `cbor:"4,keyasint"`
	// Revised is that at the latest change that shards must act on: of its round, its end, its leads, or another's joining it.
	Revised uint64 `cbor:"28,keyasint,omitempty"`
	// Shown is that at which this round was first shown. It may be zero if an earlier release did that. The Book sets all three.
	Shown uint64 `cbor:"30,keyasint,omitempty"`
	// Total is the latest that the catalog's leader logged, if any. The Book sets it too, and a new one is no new Version.
	Total *Total `cbor:"29,keyasint,omitempty"`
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
	// Causes are what its changes have in common. Only an event from format 1 has them.
	Causes [][]Mark `cbor:"13,keyasint,omitempty"`
	// Origin is set if the event concerns only the destinations of one AS. That never changes.
	Origin route.ASN `cbor:"19,keyasint,omitempty"`
	// Dark says that most of its changes are routes that broke off in silence.
	Dark bool `cbor:"18,keyasint,omitempty"`
	// Paths is roughly how many paths the shards report. Exact counts are in their ledgers.
	Paths int `cbor:"17,keyasint,omitempty"`
	// Rounds are the earlier rounds, oldest first.
	Rounds []Round `cbor:"24,keyasint,omitempty"`
	Cause  Cause   `cbor:"25,keyasint,omitempty"`
	// Background marks a small change near the edge.
	Background bool `cbor:"26,keyasint,omitempty"`
	// RepairUnseen says that it ended with no reply from the hops that its paths had lost, so that its own fault may last.
	RepairUnseen bool `cbor:"31,keyasint,omitempty"`
	// Outcome is set as a shown incident settles by age, or as the way back from one that had.
	Outcome Outcome `cbor:"40,keyasint,omitempty"`
	// Loss is set on an event of the IGP's topology, which needs the third cluster version. It has no leads and no example.
	Loss *Loss `cbor:"61,keyasint,omitempty"`
	// Placings are kept by the Book, and read through RoundOf.
	Placings []Placing `cbor:"60,keyasint,omitempty"`
	// Evidence is the pool's note to its successor. Nobody else reads it.
	Evidence []byte `cbor:"27,keyasint,omitempty"`
}

// Loss is some links that have left the topology, with the steps that crossed them unseen.
type Loss struct {
	Links     []string        `cbor:"1,keyasint"`
	Crossings route.Crossings `cbor:"2,keyasint,omitempty"`
	// Revisions, oldest first, let a shard that has missed a round list its paths. They begin with the fourth cluster version.
	Revisions []Revision `cbor:"3,keyasint,omitempty"`
}

// Revision has the steps whose shares in a round were not those of the next. A step that it lacked has none.
type Revision struct {
	Round int             `cbor:"1,keyasint"`
	Was   route.Crossings `cbor:"2,keyasint"`
}

// Outcome says what a settled event has left as the new normal. The zero value says nothing.
type Outcome uint8

// The values are stored; add new ones at the end.
const (
	// MayBeFault events emptied links or cut paths off.
	MayBeFault Outcome = iota + 1
	// NoFault events did neither, like most repairs and new links.
	NoFault
)

// Round is one time that an event happened and was undone.
type Round struct {
	Began  route.Time `cbor:"1,keyasint"`
	Opened route.Time `cbor:"2,keyasint,omitempty"`
	Closed route.Time `cbor:"3,keyasint,omitempty"`
	// Leads are kept for the latest few rounds.
	Leads []Lead `cbor:"4,keyasint,omitempty"`
	// Cause and Suspects are as they stood at its end. Format 2 kept those of the latest round alone.
	Cause    Cause        `cbor:"5,keyasint,omitempty"`
	Suspects []route.Addr `cbor:"6,keyasint,omitempty"`

	RepairUnseen bool `cbor:"7,keyasint,omitempty"`
}

// RoundOf returns a round, the latest included. Format 1 kept none but the latest.
func (e *Event) RoundOf(number int) (r Round, known bool) {
	switch i := len(e.Rounds) - (e.Round - number); {
	case number == e.Round:
		return e.placed(Round{e.Began, e.Opened, e.Closed, e.Leads, e.Cause, e.Suspects, e.RepairUnseen}, number), true
	case number < e.Round && i >= 0:
		if r = e.Rounds[i]; len(r.Suspects) == 0 {
			r.Cause, r.Suspects = e.placeAfter(i)
			r.Cause.Sure = false
		}
		return e.placed(r, number), true
	}
	return r, false
}

// placeAfter returns the first place that was kept after an earlier round. It is the best guess for one that has none.
func (e *Event) placeAfter(i int) (Cause, []route.Addr) {
	for _, r := range e.Rounds[i:] {
		if len(r.Suspects) > 0 {
			return r.Cause, r.Suspects
		}
	}
	return e.Cause, e.Suspects
}

// CauseKind is the sort of thing that changed.
type CauseKind uint8

// The values are stored, and are those of the API; add new ones at the end.
const (
	UnknownCause CauseKind = iota
	LinkCause
	RouterCause
	BorderCause
	OriginCause
	BalancerCause
)

func (k CauseKind) String() string {
	return [...]string{"unknown", "link", "router", "border", "origin", "balancer"}[k]
}

// Cause is what best explains an event.
type Cause struct {
	Kind CauseKind `cbor:"1,keyasint,omitempty"`
	// Ends are an address of the router, or the hops on either side of the link. Only the last of those is on the link itself:
	// a router answers from the port by which a probe came in. An end that is not known is Silent.
	Ends []route.Addr `cbor:"2,keyasint,omitempty"`
	// ASes are the origin, or the two sides of the border.
	ASes []route.ASN `cbor:"3,keyasint,omitempty"`
	// Sure says that the evidence leaves no other place likely.
	Sure bool `cbor:"4,keyasint,omitempty"`
	// Hidden says that traces do not show the place.
	Hidden bool `cbor:"60,keyasint,omitempty"`
}

// Equal reports whether two causes say the same.
func (c Cause) Equal(o Cause) bool {
	return c.Kind == o.Kind && c.Sure == o.Sure && c.Hidden == o.Hidden && slices.Equal(c.Ends, o.Ends) && slices.Equal(c.ASes, o.ASes)
}

// Port returns the end that is on the link itself, or route.Silent if the cause is no link.
func (c Cause) Port() route.Addr {
	if len(c.Ends) == 0 || c.Kind == RouterCause {
		return route.Silent
	}
	return c.Ends[len(c.Ends)-1]
}

// Sighting is a measured change of one path.
type Sighting struct {
	VP   route.VP    `cbor:"1,keyasint"`
	Dest route.Addr  `cbor:"2,keyasint"`
	At   route.Time  `cbor:"3,keyasint"`
	Old  route.Route `cbor:"4,keyasint"`
	New  route.Route `cbor:"5,keyasint"`
}

// Hint is an operator's word that something may have changed. Exactly one of its subjects is set.
type Hint struct {
	// Hops holds one hop, or the two ends of a link.
	Hops []route.Addr `cbor:"1,keyasint,omitempty"`
	AS   route.ASN    `cbor:"2,keyasint,omitempty"`
	// Prefix is a range of destinations in CIDR form.
	Prefix string `cbor:"3,keyasint,omitempty"`
	// Speaker tells the routers of a feed apart, so that they can take turns. Zero is an operator.
	Speaker uint32 `cbor:"4,keyasint,omitempty"`
}
