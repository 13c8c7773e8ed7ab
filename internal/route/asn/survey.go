package asn

import (
	"net/netip"
	"slices"
)

// Survey asks for the routes to some prefixes, and into them, that are not as usual.
type Survey struct {
	// Owners has each prefix with the origin that it should have. If it is nil, only the feeds are listed.
	Owners *Table `cbor:"1,keyasint,omitempty"`
	// Usual are the upstreams by which owners may be reached. A neighbour's own route needs none.
	Usual []Ends `cbor:"2,keyasint,omitempty"`
}

// Feed is what a router has from one peer. A Loc-RIB has no Peer.
type Feed struct {
	Router netip.Addr `cbor:"1,keyasint"`
	Peer   netip.Addr `cbor:"2,keyasint,omitzero"`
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
}

// JoinFindings puts those of several servers together. Any may be nil.
func JoinFindings(each []*Findings) *Findings {
	all := &Findings{}
	for _, f := range each {
		if f != nil {
			all = &Findings{slices.Concat(all.Routes, f.Routes), slices.Concat(all.Routers, f.Routers), slices.Concat(all.Whole, f.Whole), slices.Concat(all.Partial, f.Partial)}
		}
	}
	return all
}
