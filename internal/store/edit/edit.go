// Package edit is an operator's change to which vantage points there are, and to what they track.
//
// The catalog numbers each, and every shard applies them in that order. So all shards agree however calls cross or fail.
package edit

import "changewatch.dev/changewatch/internal/route"

// Edit adds vantage points, removes some, or changes destinations.
type Edit struct {
	AddVPs    []route.VP `cbor:"1,keyasint,omitempty"`
	RemoveVPs []route.VP `cbor:"2,keyasint,omitempty"`
	// VPs are where Add and Remove apply. With none they apply everywhere, and to the common list. Remove wins over Add.
	VPs    []route.VP   `cbor:"3,keyasint,omitempty"`
	Add    []route.Addr `cbor:"4,keyasint,omitempty"`
	Remove []route.Addr `cbor:"5,keyasint,omitempty"`

	// The catalog fills in the rest. Numbers rise, with gaps.
	Number uint64 `cbor:"6,keyasint,omitempty"`
	// Removed are the vantage points that stood removed just before. A shard cannot tell, since a prober's call brings one back there.
	Removed []route.VP `cbor:"7,keyasint,omitempty"`
	// Except are left as they are by an edit for everywhere. It begins with the second cluster version.
	Except []route.VP `cbor:"20,keyasint,omitempty"`
	// Fresh counts those at the start of Add that the common list lacked. It begins with the second cluster version, as do the next two.
	Fresh int `cbor:"21,keyasint,omitempty"`
	// Wanted says that the catalog has recorded who wants Add, and where.
	Wanted bool `cbor:"23,keyasint,omitempty"`
	// Withdrawn says that Remove is no person's order, and so spares the paths of which the catalog has no record.
	Withdrawn bool `cbor:"22,keyasint,omitempty"`
}

// Size is roughly the room that it takes, in addresses.
func (e *Edit) Size() int {
	const overhead = 50
	return overhead + len(e.AddVPs) + len(e.RemoveVPs) + len(e.VPs) + len(e.Add) + len(e.Remove) + len(e.Removed) + len(e.Except)
}
