// Package scenario reads the YAML files that describe a simulated network, its routing events and the machine
// faults that hit the cluster meanwhile. scenarios/README.md lists every key.
package scenario

import (
	"math"
	"time"
)

// Never is the length of something that does not end. Adding a time of the run to it cannot overflow.
const Never time.Duration = math.MaxInt64 / 4

// Scenario is one file. Times count from the start of the clock, which follows the warm-up.
type Scenario struct {
	Name     string
	Seed     uint64
	Duration time.Duration
	// Budget is in probes a second, for each vantage point.
	Budget  int
	Network Network
	Start   Start
	Events  []Event
	Cluster Cluster
	Faults  []Fault
	Queries Queries

	Degradations []Degradation
}

// Placement says where the vantage points are.
type Placement string

// The placements.
const (
	Provider Placement = "provider"
	Internet Placement = "internet"
)

// Feeds says which routers send their best routes by BMP.
type Feeds string

// OwnFeeds come from each vantage point's first router, and HomeFeeds from the provider's routers alone.
const (
	NoFeeds   Feeds = "none"
	OwnFeeds  Feeds = "own"
	HomeFeeds Feeds = "home"
)

// Network describes the simulated Internet. File names are ready to open.
type Network struct {
	Routers       int
	VantagePoints int
	Destinations  int
	Placement     Placement
	ASGraph       string
	Recorded      []string
	// RecordedAt is zero if the newest traces are wanted.
	RecordedAt time.Time
	IPv6       float64
	// SplitOrigins is the chance that two prefixes of one origin take different AS paths from a vantage point.
	SplitOrigins float64
	Feeds        Feeds
	Noise        Noise
}

// Noise is what makes measuring hard. All but ICMPRate and Churn are shares.
type Noise struct {
	SilentRouters      float64
	SilentDestinations float64
	RateLimitedRouters float64
	ICMPRate           int
	Loss               float64
	PerFlowBalancers   float64
	PerPacketBalancers float64
	SourceRouted       float64
	HiddenTunnels      float64
	// Churn is in lasting changes for each path and day.
	Churn float64
}

// Routes says what the cluster knows at first.
type Routes string

// The choices.
const (
	RoutesKnown Routes = "known"
	RoutesNone  Routes = "none"
)

// Start is the state before the clock starts.
type Start struct {
	Routes Routes
	Stale  float64
	Warmup time.Duration
}

// EventKind is what a routing event does.
type EventKind string

// The kinds of event.
const (
	LinkDown    EventKind = "link_down"
	LinkUp      EventKind = "link_up"
	RouterDown  EventKind = "router_down"
	Depeer      EventKind = "depeer"
	NewPeering  EventKind = "new_peering"
	Reweight    EventKind = "reweight"
	PrefixShift EventKind = "prefix_shift"
	Blackhole   EventKind = "blackhole"
	Recorded    EventKind = "recorded"
)

// Spread is how an event's paths fall on the vantage points.
type Spread string

// The spreads.
const (
	AnySpread Spread = "any"
	Wide      Spread = "wide"
	Narrow    Spread = "narrow"
)

// By is the unit in which an event picks the destinations that it hits.
type By string

// The units.
const (
	ByOrigin By = "origin"
	ByPrefix By = "prefix"
)

// Event asks for a routing event.
type Event struct {
	ID       string
	At       time.Duration
	Kind     EventKind
	Size     int
	Spread   Spread
	Near     string
	Converge time.Duration
	// UndoAfter is Never for a lasting change.
	UndoAfter time.Duration
	Repeat    int
	Every     time.Duration
	Share     float64
	By        By
	To        time.Time
}

// Cluster is the size of the cluster under test.
type Cluster struct{ Servers int }

// Queries describes the readers that run throughout.
type Queries struct {
	Rate float64
	Skew float64
	Mix  Mix
}

// Mix weighs the kinds of query. The weights add up to 1.
type Mix struct{ Route, History, Event, EventPaths, ThroughHop float64 }

// Default returns a full-size scenario without events.
func Default() Scenario {
	return Scenario{
		Name: "core-link", Seed: 1, Duration: 300 * time.Second, Budget: 300,
		Network: Network{
			Routers: 200_000, VantagePoints: 400, Destinations: 250_000, Placement: Provider, SplitOrigins: 0.2, Feeds: NoFeeds,
			Noise: Noise{
				SilentRouters: 0.08, SilentDestinations: 0.3, RateLimitedRouters: 0.3, ICMPRate: 100, Loss: 0.01,
				PerFlowBalancers: 0.25, PerPacketBalancers: 0.01, SourceRouted: 0.02, HiddenTunnels: 0.1, Churn: 0.2,
			},
		},
		Start:   Start{Routes: RoutesKnown, Stale: 0.02},
		Cluster: Cluster{Servers: 3},
		Queries: Queries{Rate: 200, Skew: 1.1, Mix: Mix{0.8, 0.1, 0.05, 0.03, 0.02}},
	}
}

// DefaultEvent returns an event with no key given.
func DefaultEvent() Event {
	return Event{
		ID: "a", At: 20 * time.Second, Kind: LinkDown, Size: 3_000_000, Spread: AnySpread,
		UndoAfter: Never, Repeat: 1, Share: 0.5, By: ByOrigin,
	}
}
