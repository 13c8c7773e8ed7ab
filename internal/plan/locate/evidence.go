// Package locate says where a change of routes happened, and whether that is sure.
//
// It lists every happening that would explain the traced moves, gives each its odds by the signs for and against it,
// and names as much as nearly all of the odds agree on. It is a pure function of the Evidence.
package locate

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Evidence is what is known of one happening.
type Evidence struct {
	Moves []Move
	// Hops has the answers so far about the hops that Locate has asked for.
	Hops map[route.Addr]Hop
	// Emptied are hops that all their paths have left, the busiest first.
	Emptied []route.Addr
	// Began is its first sign.
	Began route.Time
	// Hashed says that paths which are alike in every way went different ways.
	Hashed bool
	ASOf   func(route.Addr) route.ASN
}

// Move is a traced change of one path, and the zone of it that is in question.
type Move struct {
	Dest     route.Addr
	At       route.Time
	Old, New route.Route
	Zone     route.Zone
	// Paths is about how many it stands for.
	Paths float64
}

// Hop is what stored routes and replies say of an address.
type Hop struct {
	// Paths is how many crossed it before the happening.
	Paths int `cbor:"1,keyasint,omitempty"`
	// Heard is when it last answered a probe, on any path.
	Heard route.Time `cbor:"2,keyasint,omitempty"`
	// Aliases are some other addresses of its router.
	Aliases []route.Addr `cbor:"3,keyasint,omitempty"`
}

// Plus adds what other vantage points know.
func (h Hop) Plus(o Hop) Hop {
	aliases := slices.Concat(h.Aliases, o.Aliases)
	slices.SortFunc(aliases, route.Addr.Compare)
	return Hop{h.Paths + o.Paths, max(h.Heard, o.Heard), slices.Compact(aliases)}
}

// converging is the longest that routers go on using a way that they are about to leave.
const converging = 35 * time.Second

// settled returns the time from which a reply shows that its hop is still in use: half way to the latest reply, at most.
func (e *Evidence) settled() route.Time {
	latest := e.Began
	for _, h := range e.Hops {
		latest = max(latest, h.Heard)
	}
	return e.Began.Add(min(latest.Sub(e.Began)/2, converging))
}

// InUse reports whether some path has gone on crossing the link into a hop.
func (e *Evidence) InUse(hop route.Addr) bool { return e.Hops[hop].Heard > e.settled() }

// oneFamily returns the moves of IPv4 or of IPv6, since nothing ties a router's addresses in one to those in the other.
// It keeps to the family of a hop that has been named, while that has a fair share.
func oneFamily(moves []Move, named route.Addr) []Move {
	v4, all := 0.0, 0.0
	for _, m := range moves {
		if all += m.Paths; m.Dest.IP().Is4() {
			v4 += m.Paths
		}
	}
	least := 0.35
	if named.Answers() {
		if least = 0.85; named.IP().Is4() {
			least = 0.15
		}
	}
	return slices.DeleteFunc(slices.Clone(moves), func(m Move) bool { return m.Dest.IP().Is4() != (v4 >= least*all) })
}

// cut reports whether the path no longer gets past its zone.
func (m *Move) cut() bool { return m.New.Stop.Broken() && !m.Zone.Join.Answers() }

// vanishes reports whether its packets are lost in silence, with no new hop.
func (m *Move) vanishes() bool {
	return m.cut() && m.New.Stop == route.Dark && !slices.ContainsFunc(m.Zone.New, route.Addr.Answers)
}

func sorted[V any](byAddr map[route.Addr]V) []route.Addr {
	return slices.SortedFunc(maps.Keys(byAddr), route.Addr.Compare)
}
