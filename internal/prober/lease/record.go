// Package lease lets one process at a time probe for a vantage point, and keeps the cluster's clock.
//
// A shard replicates a Record, its leader decides on grants with a Warden, and a prober obeys a Holder.
// All of them measure spans on their own monotonic clocks; no wall clock bears on who may send.
package lease

import (
	"maps"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// Duration is how long a prober may send after making a request that its leader then answered.
	// It outlasts an election, and the orders in hand.
	Duration = 8 * time.Second
	// Quiet is how long a new holder waits, so that no second holds both its packets and its predecessor's.
	Quiet = time.Second + slack
	// slack covers clocks that run at slightly different rates, and a packet on its way out.
	slack = 100 * time.Millisecond
)

// Mono is a reading of one process's monotonic clock: the time since any fixed moment.
type Mono = time.Duration

// Grant hands a vantage point's lease to a process. It is part of a shard's log.
type Grant struct {
	VP      route.VP      `cbor:"1,keyasint"`
	Epoch   probe.Epoch   `cbor:"2,keyasint"`
	Process probe.Process `cbor:"3,keyasint"`
	// Restore is the id of the restored cluster that made the grant, and zero in one that was never restored.
	Restore uint64 `cbor:"4,keyasint,omitempty"`
}

// Record is the replicated state of one vantage point's lease. The zero Record has never been granted.
type Record struct {
	Epoch  probe.Epoch   `cbor:"1,keyasint,omitempty"`
	Holder probe.Process `cbor:"2,keyasint"`
	// Stored is the highest batch stored from each epoch. A former holder may deliver its last ones much later.
	Stored map[probe.Epoch]uint64 `cbor:"3,keyasint,omitempty"`
	// Restore is the latest grant's.
	Restore uint64 `cbor:"4,keyasint,omitempty"`
}

// Apply applies a committed grant, unless a later one has been applied.
func (r *Record) Apply(g Grant) {
	if g.Epoch > r.Epoch {
		r.Epoch, r.Holder, r.Restore = g.Epoch, g.Process, g.Restore
	}
}

// HeldBy reports whether the latest grant went to p.
func (r *Record) HeldBy(p probe.Process) bool { return r.Epoch != 0 && r.Holder == p }

// Has reports whether a batch has been stored.
func (r *Record) Has(id probe.BatchID) bool { return id.Seq <= r.Stored[id.Epoch] }

// Admit notes a committed batch, and reports whether it is new and so must be stored.
func (r *Record) Admit(id probe.BatchID) bool {
	if r.Has(id) {
		return false
	}
	if r.Stored == nil {
		r.Stored = map[probe.Epoch]uint64{}
	}
	r.Stored[id.Epoch] = id.Seq
	return true
}

// Clone returns a copy that shares no memory with r.
func (r *Record) Clone() Record {
	return Record{Epoch: r.Epoch, Holder: r.Holder, Stored: maps.Clone(r.Stored), Restore: r.Restore}
}
