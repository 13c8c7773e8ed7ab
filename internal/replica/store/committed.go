package store

import (
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/kv"
)

// ReadCommitted returns an entry that the group was heard to have committed, or zero. The log here need not have it.
func ReadCommitted(r kv.Reader, g roster.Group) (Position, error) {
	p, err := read[Position](r, groupKey('c', g))
	if p == nil {
		return Position{}, err
	}
	return *p, nil
}

// WriteCommitted stores what ReadCommitted returns.
func WriteCommitted(w kv.Writer, g roster.Group, p Position) { w.Set(groupKey('c', g), Encode(p)) }
