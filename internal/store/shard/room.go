package shard

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// room holds what applying needs only for a moment, and for one path at a time. Readers run side by side, so they must not use it.
type room struct {
	record, page blob.Writer
	// legs and hops are for a course of the usual length.
	legs [4]leg
	hops [4][route.MaxHops + 1]route.Addr
}

// draft returns an empty record, which is good until the next.
func (v *VantagePoint) draft() *blob.Writer {
	v.room.record = v.room.record[:0]
	return &v.room.record
}
