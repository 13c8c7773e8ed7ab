package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Save is a batch of results to store, unless it has been stored before.
type Save struct {
	VP    route.VP    `cbor:"1,keyasint"`
	Batch probe.Batch `cbor:"2,keyasint"`
}

// Saves are nearly all of a log, so they are packed into one CBOR byte string, in which a check takes a third of the room.
// Older logs have a CBOR array in its place.
type Saves []Save

// MarshalCBOR implements cbor.Marshaler.
func (saves Saves) MarshalCBOR() ([]byte, error) {
	w := make(blob.Writer, 0, 32*(len(saves)+saves.results()))
	w.Len(len(saves))
	for _, save := range saves {
		w.Bytes([]byte(save.VP))
		w.Uint(uint64(save.Batch.Epoch))
		w.Uint(save.Batch.Seq)
		w.Len(len(save.Batch.Results))
		last := &probe.Result{}
		for i := range save.Batch.Results {
			r := &save.Batch.Results[i]
			writeResult(&w, r, last)
			last = r
		}
	}
	return codec.Marshal([]byte(w))
}

// UnmarshalCBOR implements cbor.Unmarshaler. It reuses the room that saves has for results, but not for their traces.
func (saves *Saves) UnmarshalCBOR(data []byte) error {
	packed, ok := codec.ByteString(data)
	if !ok {
		*saves = nil
		return codec.Unmarshal(data, (*[]Save)(saves))
	}
	in := blob.NewReader(packed)
	*saves = resized(*saves, in.Len())
	for i := range *saves {
		save := &(*saves)[i]
		save.VP, save.Batch.Epoch, save.Batch.Seq = route.VP(in.Bytes()), probe.Epoch(in.Uint()), in.Uint()
		save.Batch.Results = resized(save.Batch.Results, in.Len())
		last := &probe.Result{}
		for j := range save.Batch.Results {
			r := &save.Batch.Results[j]
			readResult(&in, r, last)
			last = r
		}
	}
	return in.End()
}

func (saves Saves) results() (n int) {
	for _, save := range saves {
		n += len(save.Batch.Results)
	}
	return n
}

// resized returns n items, which hold whatever they held before.
func resized[T any](items []T, n int) []T { return slices.Grow(items[:0], n)[:n] }

// A result's second field says which of the rarer ones follow.
const (
	hasUnanswered = 1 << iota
	hasMissed
	hasTrace
	hasBegan
	isAdmitted
	hasManner
	isUnsent
	hasOnce
)

func bitIf(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func writeResult(w *blob.Writer, r, last *probe.Result) {
	w.Int(int64(r.Order - last.Order))
	w.Uint(bitIf(r.Unanswered != 0, hasUnanswered) | bitIf(r.Missed != 0, hasMissed) | bitIf(r.Trace != nil, hasTrace) |
		bitIf(r.Began != 0, hasBegan) | bitIf(r.Manner == probe.Admitted, isAdmitted) | bitIf(r.Manner > probe.Admitted, hasManner) |
		bitIf(r.Unsent, isUnsent) | bitIf(r.Once != 0, hasOnce))
	w.Addr(r.Dest)
	w.Int(int64(r.At - last.At))
	w.Uint(uint64(r.TTL))
	w.Addr(r.Hop)
	if r.Unanswered != 0 {
		w.Uint(uint64(r.Unanswered))
	}
	if r.Missed != 0 {
		w.Uint(uint64(r.Missed))
	}
	if r.Trace != nil {
		w.Trace(r.Trace, r.At) // malformed or not: what is stored of it is for the state to say
	}
	if r.Began != 0 {
		w.Int(int64(r.At - r.Began))
	}
	if r.Manner > probe.Admitted {
		w.Uint(uint64(r.Manner))
	}
	if r.Once != 0 {
		w.Uint(uint64(r.Once))
	}
}

func readResult(in *blob.Reader, r, last *probe.Result) {
	*r = probe.Result{Order: last.Order + probe.OrderID(in.Int())}
	flags := in.Below(2 * hasOnce)
	r.Dest, r.At, r.TTL, r.Hop = in.Addr(), last.At+route.Time(in.Int()), uint8(in.Uint()), in.Addr()
	if flags&hasUnanswered != 0 {
		r.Unanswered = uint8(in.Uint())
	}
	if flags&hasMissed != 0 {
		r.Missed = probe.TTLSet(in.Uint())
	}
	if flags&hasTrace != 0 {
		r.Trace = in.Trace(r.At)
	}
	if flags&hasBegan != 0 {
		r.Began = r.At - route.Time(in.Int())
	}
	if flags&hasManner != 0 {
		r.Manner = probe.Manner(in.Uint())
	} else if flags&isAdmitted != 0 {
		r.Manner = probe.Admitted
	}
	if flags&hasOnce != 0 {
		r.Once = probe.TTLSet(in.Uint())
	}
	r.Unsent = flags&isUnsent != 0
}
