// Package kv is the seam between a replicated state machine and whatever stores it.
package kv

// Reader reads one group's rows.
type Reader interface {
	// Get returns a copy of a row's value, or nil if there is no such row.
	Get(key []byte) ([]byte, error)
	// Scan visits the rows with lo <= key < hi in order until visit returns false.
	// The slices are valid only during the call.
	Scan(lo, hi []byte, visit func(key, value []byte) bool) error
}

// Writer collects changes to one group's rows, and copies its arguments.
// The changes take effect together. A failure to store them stops the server, so there is no error to return.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the rows with lo <= key < hi.
	DeleteRange(lo, hi []byte)
}

// Machine is a deterministic state machine. It lives in memory, and everything it needs in order
// to come back is in its rows: what Apply wrote, and the latest checkpoint.
//
// After a restart, the entries since that checkpoint are applied again over rows that may already show
// their effects. So Apply never reads rows, and writing the same rows twice does no harm.
type Machine interface {
	// Load replaces the state with the latest checkpoint in rows, or with the empty state if there is none.
	// The machine keeps rows to answer queries.
	Load(rows Reader) error
	// Apply applies one committed entry. The outcome goes to whoever proposed it, and may be a refusal.
	// An error means that the entry cannot be understood, and stops the server.
	Apply(entry []byte, rows Writer) (outcome any, err error)
	// Checkpoint quickly captures the state. The function it returns writes it out, while Apply goes on.
	Checkpoint() func(rows Writer) error
}
