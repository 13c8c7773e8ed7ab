package shard

import (
	"fmt"

	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/kv"
	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Entry is one entry of a shard's log. Its fields are applied in order.
type Entry struct {
	Now route.Time `cbor:"1,keyasint"`
	// Decisions were made before the entry's Saves were known.
	Decisions *Decisions    `cbor:"2,keyasint,omitempty"`
	Grants    []lease.Grant `cbor:"3,keyasint,omitempty"`
	Heard     []Heard       `cbor:"4,keyasint,omitempty"`
	Saves     []Save        `cbor:"5,keyasint,omitempty"`

	AddVPs    []route.VP `cbor:"6,keyasint,omitempty"`
	RemoveVPs []route.VP `cbor:"7,keyasint,omitempty"`
	Tracking  *Tracking  `cbor:"8,keyasint,omitempty"`
	// Records and Pack are imports. Pack is one pack of package routepack.
	Records []route.Record `cbor:"9,keyasint,omitempty"`
	Pack    []byte         `cbor:"10,keyasint,omitempty"`
	// RetainDays, if above zero, sets for how many days history is kept from now on.
	RetainDays int `cbor:"11,keyasint,omitempty"`
}

// Heard says that a vantage point's prober was alive at a time.
type Heard struct {
	VP route.VP   `cbor:"1,keyasint"`
	At route.Time `cbor:"2,keyasint"`
}

// Save is a batch of results to store, unless it has been stored before.
type Save struct {
	VP    route.VP    `cbor:"1,keyasint"`
	Batch probe.Batch `cbor:"2,keyasint"`
}

// Tracking adds and removes destinations. A removed path loses its current route; its history rows age out.
type Tracking struct {
	// VPs is empty for all that the shard has.
	VPs    []route.VP   `cbor:"1,keyasint,omitempty"`
	Add    []route.Addr `cbor:"2,keyasint,omitempty"`
	Remove []route.Addr `cbor:"3,keyasint,omitempty"`
}

// Outcome is what came of an entry.
type Outcome struct {
	// Findings has one item for each newly stored result, in order.
	Findings []Finding
	// Stored counts the imported routes that are now held, whether or not they were before.
	Stored int
	// Skipped counts the imported routes and the results that were not stored, by reason.
	Skipped map[Reason]int
	// Imported lists the vantage points whose paths or routes changed other than by a result.
	Imported []*VantagePoint
	// Refused says why a Pack was not stored at all.
	Refused error
}

// Reason says why a route or result was not stored.
type Reason string

// The reasons are shown to users.
const (
	FutureDated Reason = "future_dated"
	NoTime      Reason = "no_time"
	Malformed   Reason = "malformed"
	NoHops      Reason = "no_hop_answered"
	Untracked   Reason = "not_tracked"
)

func (o *Outcome) skip(why Reason) {
	if o.Skipped == nil {
		o.Skipped = map[Reason]int{}
	}
	o.Skipped[why]++
}

// Apply decodes an entry and does it. The outcome is an Outcome.
func (s *State) Apply(entry []byte, rows kv.Writer) (any, error) {
	var e Entry
	if err := codec.Unmarshal(entry, &e); err != nil {
		return nil, fmt.Errorf("decoding a shard's entry: %w", err)
	}
	return s.Do(&e, rows), nil
}

// applier is a State in the middle of an entry, with where its rows and its outcome go.
type applier struct {
	*State
	out   Outcome
	write kv.Writer
}

// Do applies an entry. It may keep the entry's routes, which must not be modified afterwards.
func (s *State) Do(e *Entry, rows kv.Writer) Outcome {
	s.version++
	s.now = max(s.now, e.Now)
	a := applier{State: s, write: rows}
	if e.Decisions != nil {
		a.decide(e.Decisions)
	}
	for _, g := range e.Grants {
		s.addVP(g.VP).Lease.Apply(g)
	}
	for _, h := range e.Heard {
		if vp := s.VP(h.VP); vp != nil {
			vp.Heard = max(vp.Heard, h.At)
		}
	}
	for _, save := range e.Saves {
		s.warmResults(save)
		a.save(save)
	}
	a.manage(e)
	a.importRecords(e.Records)
	if len(e.Pack) > 0 {
		a.out.Refused = a.importPack(e.Pack)
	}
	if e.RetainDays > 0 {
		s.retainDays = e.RetainDays
	}
	a.expire()
	return a.out
}
