// Package bestpath keeps the routes that routers have told a server of, and the changes to them, for the shards' planners to fetch.
//
// All of it is soft state. A router that connects sends its table again, and a first sight of a prefix is no change.
package bestpath

import (
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Label is that of a vantage point which has an address of its first router.
const Label = "router"

// Way is a router's route to a prefix.
type Way struct {
	// Next is BGP's next hop, and Path the ASes beyond the router's own, each once.
	Next route.Addr  `cbor:"1,keyasint"`
	Path []route.ASN `cbor:"2,keyasint,omitempty"`
	// Withdrawn says that there is none.
	Withdrawn bool `cbor:"3,keyasint,omitempty"`
}

// Equal reports whether two are the same.
func (w *Way) Equal(o *Way) bool {
	return w.Next == o.Next && w.Withdrawn == o.Withdrawn && slices.Equal(w.Path, o.Path)
}

// ID names the feed of a router, for as long as that stays connected to one server.
type ID uint64

// Router is the owner of a feed.
type Router struct {
	ID ID        `cbor:"1,keyasint"`
	AS route.ASN `cbor:"2,keyasint,omitempty"`
	// Addrs are those that it is known by.
	Addrs []route.Addr `cbor:"3,keyasint,omitempty"`
	// Chosen says that it sends the routes which it has chosen. Otherwise it sends each neighbour's, of which any may be the best.
	Chosen bool `cbor:"4,keyasint,omitempty"`
}

// Move is a change of some prefixes from one way to another. It is read-only.
type Move struct {
	From     Way            `cbor:"1,keyasint"`
	To       Way            `cbor:"2,keyasint"`
	Prefixes []netip.Prefix `cbor:"3,keyasint"`
	// Age is how long ago the server heard of it.
	Age time.Duration `cbor:"4,keyasint,omitempty"`
}

// Cursor is a place in one feed's run of moves.
type Cursor struct {
	_    struct{} `cbor:",toarray"`
	Feed ID
	Next uint64
}

// Question is what a planner asks of a server.
type Question struct {
	// Routers asks who is connected.
	Routers bool `cbor:"1,keyasint,omitempty"`
	// Since has the feeds of the routers that forward the shard's paths.
	Since []Cursor `cbor:"2,keyasint,omitempty"`
}

// Answer is the server's.
type Answer struct {
	// Listed says that Routers is all that are connected.
	Listed  bool     `cbor:"1,keyasint,omitempty"`
	Routers []Router `cbor:"2,keyasint,omitempty"`
	News    []News   `cbor:"3,keyasint,omitempty"`
}

// News is one feed's moves, and where to ask from next.
type News struct {
	Cursor Cursor `cbor:"1,keyasint"`
	Moves  []Move `cbor:"2,keyasint"`
}
