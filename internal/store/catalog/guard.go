package catalog

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// Guard is the condition that a setting still has some value.
type Guard struct {
	Key string            `cbor:"1,keyasint"`
	Sum [sha256.Size]byte `cbor:"2,keyasint"`
	// Step must succeed too, and is done along with the entry, unless that has a Swap which fails. So a copy of the entry does nothing.
	Step *Swap `cbor:"3,keyasint,omitempty"`
}

// ErrOvertaken says that an entry did nothing, because the setting that it counted on had changed.
var ErrOvertaken = errors.New("another server changed it meanwhile")

// GuardOf returns the Guard that holds while a setting has this value.
func GuardOf(key string, value []byte) *Guard { return &Guard{Key: key, Sum: sha256.Sum256(value)} }

func (s *State) holds(g *Guard) bool {
	return g == nil || g.Sum == sha256.Sum256(s.settings[g.Key]) && (g.Step == nil || slices.Equal(s.settings[g.Step.Key], g.Step.Old))
}

// TurnKey names the setting of a writer that works out destinations and origins from those it has read. It sets a value of its own
// before it reads, and guards its writes by that. Anyone else's change of the origins clears the setting, and so is not written over.
// So did one of the destinations, before each source had wants of its own.
const TurnKey = "turn/destinations"

func (s *State) endTurn(e *Entry) {
	if (e.Listing != nil && s.wanted == nil || e.Origins != nil) && (e.Guard == nil || e.Guard.Key != TurnKey) {
		delete(s.settings, TurnKey)
	}
}
