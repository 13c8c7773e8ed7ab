package catalog

import (
	"crypto/sha256"
	"errors"
)

// Guard is the condition that a setting still has some value.
type Guard struct {
	Key string            `cbor:"1,keyasint"`
	Sum [sha256.Size]byte `cbor:"2,keyasint"`
}

// ErrOvertaken says that an entry did nothing, because the setting that it counted on had changed.
var ErrOvertaken = errors.New("another server changed it meanwhile")

// GuardOf returns the Guard that holds while a setting has this value.
func GuardOf(key string, value []byte) *Guard { return &Guard{key, sha256.Sum256(value)} }

func (s *State) holds(g *Guard) bool { return g == nil || *g == *GuardOf(g.Key, s.settings[g.Key]) }
