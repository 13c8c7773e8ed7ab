package format1

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Book is the list of events. The same calls in the same order give the same Book.
type Book struct {
	version uint64
	lastID  ID
	files   []*file // by ID
	recent  []*file // the live ones, and those that may yet happen again
	nextDue route.Time
}

// file is an event with the working notes that only the Book needs.
type file struct {
	Event *Event `cbor:"1,keyasint"`
	// Changes is a sample of its distinct changes, and Near and Novel what their sightings added.
	Changes []Marks      `cbor:"2,keyasint,omitempty"`
	Near    []route.Addr `cbor:"3,keyasint,omitempty"`
	Novel   []route.Addr `cbor:"4,keyasint,omitempty"`
	// Ends gathers those of the tallies.
	Ends []route.Addr `cbor:"12,keyasint,omitempty"`
	// Upon is that of its first sighting, and Votes how many more sightings have named it than not.
	Upon  ID  `cbor:"13,keyasint,omitempty"`
	Votes int `cbor:"14,keyasint,omitempty"`
	// Level is the size that it has about had since Levelled. Calm is the last that it kept for long, until Rose.
	Level    int        `cbor:"7,keyasint,omitempty"`
	Levelled route.Time `cbor:"9,keyasint,omitempty"`
	Calm     int        `cbor:"10,keyasint,omitempty"`
	Rose     route.Time `cbor:"11,keyasint,omitempty"`
	// LevelCause and CalmCause are its main cause at those sizes.
	LevelCause Marks `cbor:"17,keyasint,omitempty"`
	CalmCause  Marks `cbor:"18,keyasint,omitempty"`
	// Ebbed is since when most of its paths have been back.
	Ebbed route.Time `cbor:"15,keyasint,omitempty"`
	// Shadowed says that it is forming while a far larger event is still moving paths.
	Shadowed bool `cbor:"16,keyasint,omitempty"`
	// Size is the largest of its sightings' sizes.
	Size int `cbor:"8,keyasint,omitempty"`
	// Grew is when it last took in a change that its causes did not explain.
	Grew   route.Time    `cbor:"5,keyasint,omitempty"`
	Shards []shardReport `cbor:"6,keyasint,omitempty"`
}

// NewBook returns an empty Book.
func NewBook() *Book { return &Book{} }

// Version goes up with every change to any event.
func (b *Book) Version() uint64 { return b.version }

// LastID is the highest that any event has had.
func (b *Book) LastID() ID { return b.lastID }

// Get returns an event, or nil.
func (b *Book) Get(id ID) *Event {
	if f := b.file(id); f != nil {
		return f.Event
	}
	return nil
}

// All returns every event, oldest first.
func (b *Book) All() []*Event { return b.Since(0) }

// Since returns the events that changed after a version, oldest first.
func (b *Book) Since(version uint64) []*Event {
	if version >= b.version {
		return nil
	}
	var out []*Event
	for _, f := range b.files {
		if f.Event.Version > version {
			out = append(out, f.Event)
		}
	}
	return out
}

// Prune forgets the events that closed before a time.
func (b *Book) Prune(before route.Time) {
	old := func(f *file) bool { return f.Event.Closed != 0 && f.Event.Closed < before }
	b.files, b.recent = slices.DeleteFunc(b.files, old), slices.DeleteFunc(b.recent, old)
}

// Absorb takes in a shard's report, and returns the event of each sighting.
func (b *Book) Absorb(now route.Time, r Report, asOf func(route.Addr) route.ASN) []ID {
	ids := make([]ID, len(r.Sightings))
	for i, s := range r.Sightings {
		ids[i] = b.place(now, s, MarksOf(s, asOf), asOf(s.Dest))
	}
	for _, t := range r.Tallies {
		if f := b.file(t.Event); f != nil && f.Event.Status.Live() && f.Event.Round == t.Round {
			b.tally(now, f, r.Shard, t)
		}
	}
	b.schedule()
	return ids
}

// Due reports whether Tick has anything to do.
func (b *Book) Due(now route.Time) bool { return b.nextDue != 0 && now >= b.nextDue }

// Tick shows the events that have formed, and settles those that have lasted.
func (b *Book) Tick(now route.Time) {
	b.recent = slices.DeleteFunc(b.recent, func(f *file) bool {
		if now < f.due() {
			return false
		}
		switch f.Event.Status {
		case Forming:
			e := b.edit(f)
			e.Status, e.Opened = Open, now
			return false
		case Open:
			b.close(now, f, Settled)
		}
		*f = file{Event: f.Event}
		return true
	})
	b.schedule()
}

// formFor gives the shards time to report the other faces of an event before it is shown as one.
const formFor = 1500 * time.Millisecond

// One with fewPaths waits longer: a balancer that slipped through triage soon shows itself by returning.
const (
	fewPaths   = 24
	formSlowly = 7 * time.Second
)

// formInShadow is for a small event beside a large one. It is often a part of that, and is then merged within seconds.
const formInShadow = 12 * time.Second

// shadowed reports whether a wide event, ten times as large, has lately begun or seen its paths return.
func (b *Book) shadowed(now route.Time, f *file) bool {
	return slices.ContainsFunc(b.recent, func(o *file) bool {
		e := o.Event
		return e.Origin == 0 && e.Status.Live() && e.Paths > 10*max(f.Event.Paths, fewPaths) && (now.Sub(e.Began) < adolescence || o.ebbing())
	})
}

// due returns when the file next changes by time alone.
func (f *file) due() route.Time {
	switch e := f.Event; e.Status {
	case Forming:
		wait := formFor
		switch {
		case f.Shadowed:
			wait = formInShadow
		case e.Paths < fewPaths:
			wait = formSlowly
		}
		return max(e.Began, f.Grew).Add(wait)
	case Open:
		return e.Began.Add(SettleAfter)
	case Undone:
		return e.Closed.Add(SettleAfter)
	default:
		return e.Closed
	}
}

func (b *Book) schedule() {
	b.nextDue = 0
	for _, f := range b.recent {
		if due := f.due(); b.nextDue == 0 || due < b.nextDue {
			b.nextDue = due
		}
	}
}

func (b *Book) file(id ID) *file {
	i, ok := slices.BinarySearchFunc(b.files, id, func(f *file, id ID) int { return cmp.Compare(f.Event.ID, id) })
	if !ok {
		return nil
	}
	return b.files[i]
}

// edit gives the file a fresh copy of its event to change, since readers may hold the last one.
func (b *Book) edit(f *file) *Event {
	e := *f.Event
	b.version++
	e.Version, f.Event = b.version, &e
	return &e
}

func (b *Book) close(now route.Time, f *file, status Status) {
	e := b.edit(f)
	e.Status, e.Closed, e.Notes, e.Loads, e.Counts, f.Shards, f.Ebbed = status, now, nil, nil, nil, nil, 0
}

type storedBook struct {
	Version uint64  `cbor:"1,keyasint"`
	LastID  ID      `cbor:"2,keyasint"`
	Files   []*file `cbor:"3,keyasint"`
	Recent  []ID    `cbor:"4,keyasint"`
}

// MarshalCBOR stores the Book.
func (b *Book) MarshalCBOR() ([]byte, error) {
	s := storedBook{Version: b.version, LastID: b.lastID, Files: b.files}
	for _, f := range b.recent {
		s.Recent = append(s.Recent, f.Event.ID)
	}
	return codec.Marshal(s)
}

// UnmarshalCBOR reverses MarshalCBOR.
func (b *Book) UnmarshalCBOR(data []byte) error {
	var s storedBook
	if err := codec.Unmarshal(data, &s); err != nil {
		return err
	}
	*b = Book{version: s.Version, lastID: s.LastID, files: s.Files}
	for _, id := range s.Recent {
		b.recent = append(b.recent, b.file(id))
	}
	b.schedule()
	return nil
}
