package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
)

// Revision gives an event a change that was called NotSpreading because its deadline came while no sample could be taken.
// It has the change's row, which applying an entry may not read. It begins at cluster version 4.
type Revision struct {
	Fate Fate      `cbor:"1,keyasint"`
	Row  storedRow `cbor:"2,keyasint"`
}

// Revision returns false unless the history has the change as NotSpreading.
func (s *State) Revision(key ChangeKey, id event.ID) (Revision, bool) {
	vp := s.VP(key.VP)
	if vp == nil || !s.Follows(roster.FourthVersion) {
		return Revision{}, false
	}
	first, _ := slices.BinarySearch(s.days, dayOf(key.At))
	for _, on := range s.days[first:] {
		rowKey := append(pathKey(on, vp, key.Dest), timeKey(key.At)...)
		if value, err := s.rows.Get(rowKey); err == nil && value != nil {
			in := blob.NewReader(value)
			fate := FateKind(in.Uint() & 7)
			return Revision{Fate{key, InEvent, id}, storedRow{rowKey, slices.Clone(in.Rest())}}, fate == NotSpreading
		}
	}
	return Revision{}, false
}

// revise changes what the history says. The event's ledger has the path by other means.
func (a *applier) revise(r Revision) {
	if vp := a.VP(r.Fate.Change.VP); vp != nil && len(a.days) > 0 && dayOf(r.Fate.Change.At) >= a.days[0] {
		r.Row.write(a.write, r.Fate.Kind, r.Fate.Event)
		vp.noteCutsFate(r.Fate)
	}
}

// Awaits reports whether a change has yet to be given its fate.
func (s *State) Awaits(key ChangeKey) bool { return s.undecided.byKey[key] != nil }
