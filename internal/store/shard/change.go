package shard

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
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
	// OldImported and OldOwnFlow are routeset.Set.Imported of the old route, unless our own probes had borne out what it has lost.
	OldImported bool `cbor:"5,keyasint,omitempty"`
	OldOwnFlow  bool `cbor:"6,keyasint,omitempty"`
	// Settled is the event, if any, that reported this move and settled before it was traced.
	Settled event.ID `cbor:"7,keyasint,omitempty"`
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

// LateMove decides a change, in place of a Fate: it is a move of an undone round, and was traced too late for that.
type LateMove struct {
	Change ChangeKey  `cbor:"1,keyasint"`
	Event  event.ID   `cbor:"2,keyasint"`
	Closed route.Time `cbor:"3,keyasint"`
}

// Undecided returns the changes that have no Fate yet, oldest first.
func (s *State) Undecided() []*Change {
	changes := make([]*Change, 0, len(s.undecided.byKey))
	for _, w := range s.undecided.live() {
		changes = append(changes, w.Change)
	}
	return changes
}

// UndecidedBefore returns those of them that were traced before a time.
func (s *State) UndecidedBefore(t route.Time) (changes []*Change) {
	for _, w := range s.undecided.queue {
		if w.Change.Key.At < t && s.undecided.byKey[w.Change.Key] == w {
			changes = append(changes, w.Change)
		}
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
	c := &Change{Key: ChangeKey{vp.Name, d, trace.At}, Old: old.Route, New: trace.Route, Zones: zones, Settled: vp.settledMover(d, old, trace.Route)}
	if c.OldImported, c.OldOwnFlow = vp.Routes.Imported(d); c.OldImported && vp.noGuess(d, old, trace.Route) {
		c.OldImported, c.OldOwnFlow = false, true
	}
	a.undecided.add(&waitingChange{c, a.adopt(vp, d, row{sample: sample{Trace: trace, fate: AwaitsFate}, beside: old})})
	return c
}

// settle writes a fate into the history. It returns nil if the change has one already.
func (a *applier) settle(f Fate) *waitingChange {
	if f.Kind <= AwaitsFate || f.Kind >= fateKinds {
		return nil
	}
	w := a.undecided.take(f.Change)
	if w != nil {
		w.Row.write(a.write, f.Kind, f.Event)
		a.VP(f.Change.VP).noteCutsFate(f)
	}
	return w
}

// noteFate writes a fate into the path's course.
func (a *applier) noteFate(f Fate) {
	vp, d := a.VP(f.Change.VP), f.Change.Dest
	a.freezePath(vp, d)
	c := vp.passingCourse(d)
	if i := c.find(f.Change.At); i > 0 {
		if c[i].fate = f.Kind; f.Kind == InEvent {
			c[i].event = f.Event
		}
		vp.setCourse(d, c)
	}
}

// noteLateMove leaves a path as if it had been stored on the detour when the round closed.
func (a *applier) noteLateMove(m LateMove) {
	f := Fate{m.Change, InEvent, m.Event}
	if a.settle(f) == nil {
		return
	}
	a.noteFate(f)
	vp, d := a.VP(m.Change.VP), m.Change.Dest
	c := vp.course(d)
	if i := c.find(m.Change.At); i > 0 {
		c[i].closed, c[i].undone = m.Closed, true
		vp.setCourse(d, c)
	}
}

// noteStrays sees to it that an event's undo doubts the changes that were given to it, whether or not it lists their paths.
func (a *applier) noteStrays(fates []Fate) {
	for _, f := range fates {
		if f.Kind != InEvent {
			continue
		}
		vp, d := a.VP(f.Change.VP), f.Change.Dest
		if len(a.closedSince(f.Change.At.Add(-traceSpan))) > 0 || f.Change.At <= a.lastUndone { // or else the course need not be read
			a.recastUndos(vp, d, vp.passingCourse(d), f.Change.At, f.Event)
		}
		if l := a.Event(f.Event); l == nil || l.Closed {
			a.strays[f.Event] = append(a.strays[f.Event], f.Change)
		} else {
			a.listStray(l, f.Change)
			// The planner's own claim may come later, or be lost with its leader.
			l.account(vp).claim(roaring.BitmapOf(uint32(d)))
			l.revised = a.version
		}
	}
}

// listStrays gives a new ledger the changes that were its event's before it opened.
func (s *State) listStrays(l *EventLedger) {
	for _, key := range s.strays[l.ID] {
		s.listStray(l, key)
	}
	delete(s.strays, l.ID)
}

func (s *State) listStray(l *EventLedger, key ChangeKey) {
	if vp := s.VP(key.VP); !l.account(vp).held(key.Dest) {
		path := roaring.BitmapOf(uint32(key.Dest))
		vp.enter(l, path)
		l.enrol(vp).keepInMind(path)
		l.revised = s.version
	}
}

func (s *State) forgetStrays() {
	maps.DeleteFunc(s.strays, func(_ event.ID, keys []ChangeKey) bool { return s.now.Sub(keys[len(keys)-1].At) > coursesKept })
}
