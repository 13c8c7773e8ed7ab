package prober

import (
	"errors"
	"io"
	"iter"

	"github.com/fxamacker/cbor/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// AuditRecord is what a prober logs after each sync, failed ones too, so that others can check the cluster's promises.
// An audit log is a sequence of them in CBOR. Its times are nanoseconds since 1970 on the prober's wall clock.
type AuditRecord struct {
	VP route.VP `cbor:"1,keyasint"`
	// Asked and Answered are when the call began and ended.
	Asked    int64 `cbor:"2,keyasint"`
	Answered int64 `cbor:"3,keyasint"`
	Failed   bool  `cbor:"4,keyasint,omitempty"`
	// Acked holds the batches that the reply acknowledged.
	Acked []probe.Batch `cbor:"5,keyasint,omitempty"`
	// Started lists the orders begun since the record before.
	Started []StartedOrder `cbor:"6,keyasint,omitempty"`
	// Ordered counts the orders in the reply.
	Ordered int `cbor:"7,keyasint,omitempty"`
}

// StartedOrder is an order, without its Known route, and the time just before its first packet.
type StartedOrder struct {
	Order probe.Order `cbor:"1,keyasint"`
	At    int64       `cbor:"2,keyasint"`
}

// ReadAudit yields the records of an audit log. One that its writer's death cut short ends it without an error.
func ReadAudit(r io.Reader) iter.Seq2[*AuditRecord, error] {
	return func(yield func(*AuditRecord, error) bool) {
		for decoder := cbor.NewDecoder(r); ; {
			record := &AuditRecord{}
			err := decoder.Decode(record)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || !yield(record, err) || err != nil {
				return
			}
		}
	}
}
