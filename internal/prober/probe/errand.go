package probe

import (
	"fmt"

	"changewatch.dev/changewatch/internal/route"
)

// Errand is what a trace was asked for. It is the same under every leader, which an order's id is not,
// so a prober's audit log shows whether work was repeated.
type Errand struct {
	Asker Asker `cbor:"1,keyasint"`
	// ID is the event of an Undo, and a checksum of an Alert's name.
	ID    uint64 `cbor:"2,keyasint,omitempty"`
	Round uint32 `cbor:"3,keyasint,omitempty"`
	// After is set if any route that was measured after it will do.
	After route.Time `cbor:"4,keyasint,omitempty"`
}

// Asker is who wants a trace.
type Asker uint8

// The values are stored; add new ones at the end.
const (
	Operator Asker = iota
	Hint
	// Undo wants to know whether a round's paths are back.
	Undo
	// Alert stands for maintenance windows too.
	Alert
)

func (e Errand) String() string {
	switch e.Asker {
	case Hint:
		return "a hint"
	case Undo:
		return fmt.Sprintf("the undo of event %d, round %d, at %d", e.ID, e.Round, e.After)
	case Alert:
		return fmt.Sprintf("alert %x, as of %d", e.ID, e.After)
	}
	return "an operator"
}
