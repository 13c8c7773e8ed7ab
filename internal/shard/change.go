package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// ChangeKey names a change.
type ChangeKey struct {
	VP   route.VP      `cbor:"1,keyasint"`
	Dest routeset.Dest `cbor:"2,keyasint"`
	At   route.Time    `cbor:"3,keyasint"`
}

// Change is a trace that found a path on another route. It is never modified.
type Change struct {
	Key   ChangeKey    `cbor:"1,keyasint"`
	Old   route.Route  `cbor:"2,keyasint"`
	New   route.Route  `cbor:"3,keyasint"`
	Zones []route.Zone `cbor:"4,keyasint"`
	// OldImported and OldOwnFlow are routeset.Set.Imported of the old route.
	OldImported bool `cbor:"5,keyasint,omitempty"`
	OldOwnFlow  bool `cbor:"6,keyasint,omitempty"`
}

// FateKind is what triage made of a change.
type FateKind uint8

// The values are stored; add new ones at the end.
const (
	// NoFate belongs to history that needed no triage: first routes, imports and late results.
	NoFate FateKind = iota
	// AwaitsFate marks a change that is still undecided.
	AwaitsFate
	// NotSpreading changes moved no other path that was sampled.
	NotSpreading
	// Correction changes replaced an import that was already out of date.
	Correction
	// Balancing changes come of a router that balances packet by packet.
	Balancing
	// InEvent changes are part of an event.
	InEvent
	// Undo changes took a path back from an event.
	Undo
	fateKinds
)

func (k FateKind) String() string {
	return [...]string{"none", "pending", "not_spreading", "correction", "balancing", "in_event", "undo"}[k]
}

// Fate decides a change, once.
type Fate struct {
	Change ChangeKey `cbor:"1,keyasint"`
	Kind   FateKind  `cbor:"2,keyasint"`
	Event  event.ID  `cbor:"3,keyasint,omitempty"`
}

// Undecided returns the changes that have no Fate yet, oldest first.
func (s *State) Undecided() []*Change {
	changes := make([]*Change, 0, len(s.undecided.byKey))
	for _, w := range s.undecided.live() {
		changes = append(changes, w.Change)
	}
	return changes
}

// UndecidedCount returns the length of Undecided.
func (s *State) UndecidedCount() int { return len(s.undecided.byKey) }

// undecided is a queue from which any item may be taken.
type undecided struct {
	queue []*waitingChange // may still hold items that were taken
	byKey map[ChangeKey]*waitingChange
}

// waitingChange keeps its row, to write it again with the fate.
type waitingChange struct {
	Change *Change   `cbor:"1,keyasint"`
	Row    storedRow `cbor:"2,keyasint"`
}

func (u *undecided) add(w *waitingChange) {
	if u.byKey == nil {
		u.byKey = map[ChangeKey]*waitingChange{}
	}
	u.queue, u.byKey[w.Change.Key] = append(u.queue, w), w
}

func (u *undecided) take(key ChangeKey) *waitingChange {
	w := u.byKey[key]
	if delete(u.byKey, key); len(u.queue) > 2*len(u.byKey) {
		u.queue = u.live()
	}
	return w
}

func (u *undecided) live() []*waitingChange {
	return slices.DeleteFunc(slices.Clone(u.queue), func(w *waitingChange) bool { return u.byKey[w.Change.Key] != w })
}

func (a *applier) change(vp *VantagePoint, d routeset.Dest, old *sample, trace route.Trace, zones []route.Zone) *Change {
	c := &Change{Key: ChangeKey{vp.Name, d, trace.At}, Old: old.Route, New: trace.Route, Zones: zones}
	c.OldImported, c.OldOwnFlow = vp.Routes.Imported(d)
	vp.unmark(vp.notes.detoured, d)
	a.undecided.add(&waitingChange{c, a.adopt(vp, d, row{sample: sample{Trace: trace, fate: AwaitsFate}, beside: old})})
	if _, checked := vp.Routes.Times(d); checked > trace.At {
		// A later probe was saved first. It was held against the old route, and may contradict this one.
		vp.mark(vp.notes.outdated, d)
	}
	return c
}

func (a *applier) settle(f Fate) {
	if f.Kind <= AwaitsFate || f.Kind >= fateKinds {
		return
	}
	w := a.undecided.take(f.Change)
	if w == nil {
		return
	}
	w.Row.write(a.write, f.Kind, f.Event)
	vp, d := a.VP(f.Change.VP), f.Change.Dest
	if current, ok := vp.Routes.Route(d, nil); f.Kind != InEvent || !ok || len(route.Diff(w.Change.New, current)) > 0 {
		return
	}
	if l := a.Event(f.Event); l == nil || !l.Closed {
		vp.mark(vp.notes.detoured, d)
	} else if l.ClosedAs == event.Undone && f.Change.At < l.ClosedAt {
		vp.mark(vp.notes.outdated, d)
	}
}
