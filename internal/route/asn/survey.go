package asn

import (
	"net/netip"
	"slices"
	"time"
)

// Survey asks for the routes to some prefixes, and into them, that are not as usual.
type Survey struct {
	// Owners has each prefix with the origin that it should have. If it is nil, only the feeds are listed.
	Owners *Table `cbor:"1,keyasint,omitempty"`
	// Usual are the upstreams by which owners may be reached. A neighbour's own route needs none.
	Usual []Ends `cbor:"2,keyasint,omitempty"`
	// Followed are the prefixes whose routes are wanted from each session that has them. Release 0.5.0 gives one.
	Followed []netip.Prefix `cbor:"3,keyasint,omitempty"`
}

// Feed is one table that a router has from one peer. A Loc-RIB has no Peer.
type Feed struct {
	Router netip.Addr `cbor:"1,keyasint"`
	Peer   netip.Addr `cbor:"2,keyasint,omitzero"`
	// AFI and Accepted tell the peer's tables apart, since each may come by a session of its own. Release 0.5.0 gives neither.
	AFI      uint16 `cbor:"3,keyasint,omitempty"`
	Accepted bool   `cbor:"4,keyasint,omitempty"`
	// Instance tells apart the routers behind one address, and the peers behind one link-local address.
	Instance uint32 `cbor:"5,keyasint,omitempty"`
}

// Shows reports whether a feed would have the routes that another had, if they stood. A table from before policy has all of one from after.
func (f Feed) Shows(other Feed) bool {
	return f.Router == other.Router && f.Peer == other.Peer &&
		(f.AFI == 0 || other.AFI == 0 || f.AFI == other.AFI && f.Instance == other.Instance && (other.Accepted || !f.Accepted))
}

// Session is one connection of a router.
type Session struct {
	Router netip.Addr    `cbor:"1,keyasint"`
	Age    time.Duration `cbor:"2,keyasint"`
	// AFIs are those of its tables.
	AFIs []uint16 `cbor:"3,keyasint,omitempty"`
	// Lossy says that its routes did not fit, and are not kept.
	Lossy bool `cbor:"4,keyasint,omitempty"`
}

// Route is a prefix and the ends of its path, with one of the feeds that have it.
type Route struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	Ends   Ends         `cbor:"2,keyasint"`
	From   Feed         `cbor:"3,keyasint"`
	// Accepted says that it has passed the router's policy.
	Accepted bool `cbor:"4,keyasint,omitempty"`
	// Early says that its feed may still be sending its first table.
	Early bool `cbor:"5,keyasint,omitempty"`
}

// Findings answer a Survey.
type Findings struct {
	Routes []Route `cbor:"1,keyasint,omitempty"`
	// Routers are those that are connected.
	Routers []netip.Addr `cbor:"2,keyasint,omitempty"`
	// Whole are the feeds of which no route is missing. Partial ones are still arriving or are damaged, or their routes were too many.
	Whole   []Feed `cbor:"3,keyasint,omitempty"`
	Partial []Feed `cbor:"4,keyasint,omitempty"`
	// Down are the feeds whose routers have said that their peers went down.
	Down     []Feed    `cbor:"5,keyasint,omitempty"`
	Sessions []Session `cbor:"6,keyasint,omitempty"`
}

// Standing is what the lack of a route in a feed proves.
type Standing uint8

// The route may be there Unseen, or has gone with its peer, or has been Withdrawn.
const (
	Unseen Standing = iota
	PeerDown
	Withdrawn
)

// Lacking judges a route that is not found, and that a feed had some time ago.
func (f *Findings) Lacking(feed Feed, ago time.Duration) Standing {
	shows := func(other Feed) bool { return other.Shows(feed) }
	sessions := slices.DeleteFunc(slices.Clone(f.Sessions), func(s Session) bool { return s.Router != feed.Router })
	// A router lists its peers as it connects. A session that was up beside the feed's never spoke for that.
	lists := func(s Session) bool {
		return s.Age < ago && !s.Lossy && (len(s.AFIs) == 0 || feed.AFI == 0 || slices.Contains(s.AFIs, feed.AFI))
	}
	switch {
	case slices.ContainsFunc(f.Whole, shows):
		return Withdrawn
	case slices.ContainsFunc(f.Partial, shows):
		return Unseen
	case slices.ContainsFunc(f.Down, shows), slices.ContainsFunc(sessions, lists), len(sessions) == 0 && slices.Contains(f.Routers, feed.Router):
		return PeerDown
	}
	return Unseen
}

// JoinFindings puts those of several servers together. Any may be nil.
func JoinFindings(each []*Findings) *Findings {
	all := &Findings{}
	for _, f := range each {
		if f != nil {
			all = &Findings{
				slices.Concat(all.Routes, f.Routes), slices.Concat(all.Routers, f.Routers), slices.Concat(all.Whole, f.Whole), slices.Concat(all.Partial, f.Partial),
				slices.Concat(all.Down, f.Down), slices.Concat(all.Sessions, f.Sessions),
			}
		}
	}
	return all
}
