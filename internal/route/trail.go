package route

// Trail is where a path's traces found it during some time.
type Trail struct {
	VP   VP   `cbor:"1,keyasint"`
	Dest Addr `cbor:"2,keyasint"`
	// Usual is its last route before that time that was whole, or had lasted.
	Usual Route  `cbor:"3,keyasint"`
	Stays []Stay `cbor:"4,keyasint,omitempty"`
	// Settled is the route that it had before any that had not lasted by then.
	Settled Route `cbor:"6,keyasint"`
	// Last is its last route before that time, if that was refused, looped or went dark.
	Last Route `cbor:"8,keyasint,omitzero"`
	// Removals are the times at which it ceased to be tracked.
	Removals []Time `cbor:"5,keyasint,omitempty"`
	// Unprobed are the times in which it could not be probed, while others of its vantage point could.
	Unprobed []Span `cbor:"7,keyasint,omitempty"`
}

// Span is some time. To is zero while it goes on.
type Span struct{ From, To Time }

// Stay is a route with the times of some traces in a row that found it, of which the first and last are never left out.
type Stay struct {
	Route Route  `cbor:"1,keyasint"`
	Times []Time `cbor:"2,keyasint"`
}
