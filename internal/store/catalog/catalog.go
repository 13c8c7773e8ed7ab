// Package catalog is the replicated state that belongs to no one shard: events, what operators have
// decided, and the table of origins. Every server holds a replica.
package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog/format1"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/target"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// HintLife is how long a hint is kept for shards that are between leaders.
const HintLife = 30 * time.Second

// Entry is one record of the catalog's log. Fields 1 and 2 are those of format 1.
type Entry struct {
	Now route.Time `cbor:"9,keyasint"`
	// Events are whole snapshots, as the pool decided them. Only the leader logs them, in the term of its pool.
	Events  []*event.Event `cbor:"10,keyasint,omitempty"`
	Rules   *RuleChange    `cbor:"3,keyasint,omitempty"`
	Origins *asn.Table     `cbor:"4,keyasint,omitempty"`
	// Labels replaces the labels of these destinations.
	Labels []Labelled   `cbor:"5,keyasint,omitempty"`
	Hints  []event.Hint `cbor:"6,keyasint,omitempty"`
	Swap   *Swap        `cbor:"7,keyasint,omitempty"`
	// Sheet is stored if the Swap holds.
	Sheet *Sheet `cbor:"60,keyasint,omitempty"`
	// Prune forgets the events that closed before this time, and the labels of the destinations removed before it.
	Prune route.Time `cbor:"8,keyasint,omitempty"`
	// Totals are those that have changed. With them, every event's reflects all that the shards had committed at CountedAt.
	Totals    []event.Total `cbor:"11,keyasint,omitempty"`
	CountedAt route.Time    `cbor:"12,keyasint,omitempty"`
	// Edit is numbered, and kept for the shards until a later entry's ForgetEdits reaches that number.
	Edit        *edit.Edit `cbor:"31,keyasint,omitempty"`
	ForgetEdits uint64     `cbor:"32,keyasint,omitempty"`
	// KeepRemovals goes with ForgetEdits, from the third cluster version on.
	KeepRemovals bool `cbor:"35,keyasint,omitempty"`
	// Listing becomes an edit.
	Listing *Listing `cbor:"33,keyasint,omitempty"`
	// Wants has the catalog record who wants each destination, from this entry on. It begins with the second cluster version.
	Wants bool `cbor:"34,keyasint,omitempty"`
	// Restore is the id of a cluster that began from a backup. The first entry to name it moves the events' IDs on.
	Restore uint64 `cbor:"40,keyasint,omitempty"`
	// Leap is how far, if the time cannot say: because the IDs are ahead of it, or it is ahead of the leader's wall clock.
	Leap       event.ID `cbor:"41,keyasint,omitempty"`
	ClockAhead bool     `cbor:"42,keyasint,omitempty"`
	// Placing adds to the placement. Placement replaces it, which only a salvage does.
	Placing   *Placing   `cbor:"80,keyasint,omitempty"`
	Placement *Placement `cbor:"81,keyasint,omitzero"`
	// Place needs the third cluster version.
	Place *event.Placing `cbor:"90,keyasint,omitempty"`
	// Guard must hold, or the entry does nothing.
	Guard *Guard `cbor:"30,keyasint,omitempty"`
}

// Swap sets a setting to New if it is Old. Empty stands for absent.
type Swap struct {
	Key string `cbor:"1,keyasint"`
	Old []byte `cbor:"2,keyasint,omitempty"`
	New []byte `cbor:"3,keyasint,omitempty"`
}

// Outcome is what an entry did.
type Outcome struct {
	// Swapped says that the setting had the expected value.
	Swapped bool `cbor:"2,keyasint,omitempty"`
	// Overtaken says that the Guard did not hold.
	Overtaken bool `cbor:"30,keyasint,omitempty"`
	// Edit is the number that the entry's Edit got.
	Edit uint64 `cbor:"31,keyasint,omitempty"`
	// Span is that of the placement: no later shard had a vantage point.
	Span int `cbor:"60,keyasint,omitempty"`
	// Warnings are those of its Listing.
	Warnings []string `cbor:"33,keyasint,omitempty"`
}

// Hint is a hint as the catalog keeps it. Numbers count up from 1.
type Hint struct {
	Number uint64     `cbor:"1,keyasint"`
	At     route.Time `cbor:"2,keyasint"`
	Hint   event.Hint `cbor:"3,keyasint"`
}

// State implements kv.Machine. It is not safe for concurrent use, but its read methods change nothing.
type State struct {
	now     route.Time
	rows    kv.Reader
	events  *event.Book
	archive archive
	// newest is when the latest event was first seen.
	newest, countedAt route.Time
	rules             *Rules
	origins           *asn.Table
	edition           *LabelsEdition
	labels            map[route.Addr]map[string]string
	retired           map[route.Addr]route.Time
	weights           *Weights
	watchlist         *watchlist.List
	targets           *target.Table
	wanted            *target.Book
	edits             edits
	placement         Placement
	hints             []Hint
	hinted            uint64
	settings          map[string][]byte
	restore           uint64
	// inherited is the highest ID that an event from before that restore may have.
	inherited event.ID
	// old groups the reports of a log in format 1. The first entry of a later format ends it.
	old *format1.Book
}

// New returns the empty catalog.
func New() *State {
	return &State{
		events:   event.NewBook(0, 0, nil),
		old:      format1.NewBook(),
		rules:    (&Rules{Version: 1}).indexed(),
		origins:  &asn.Table{},
		edition:  &LabelsEdition{},
		targets:  &target.Table{},
		labels:   map[route.Addr]map[string]string{},
		retired:  map[route.Addr]route.Time{},
		settings: map[string][]byte{},
	}
}

// Apply decodes an Entry and does it. The outcome is an Outcome.
func (s *State) Apply(entry []byte, rows kv.Writer) (any, error) {
	var e loggedEntry
	if err := codec.Unmarshal(entry, &e); err != nil {
		return nil, fmt.Errorf("catalog entry: %w", err)
	}
	if e.OldNow != nil {
		return s.applyOld(&e)
	}
	if err := s.leaveOld(rows); err != nil {
		return nil, err
	}
	tick := func() time.Duration { return s.now.Sub(0) / sweepEvery }
	before, out := tick(), s.Do(&e.Entry)
	if e.Sheet != nil && out.Swapped {
		e.Sheet.write(rows)
	}
	if tick() == before {
		return out, nil
	}
	return out, s.sweep(rows)
}

// Do applies one entry, and keeps parts of it. It moves nothing to rows, which only Apply does.
func (s *State) Do(e *Entry) Outcome {
	s.old = nil
	return s.do(e)
}

func (s *State) do(e *Entry) Outcome {
	s.now = max(s.now, e.Now)
	if e.Wants && s.wanted == nil {
		s.beginWants()
	}
	if !s.holds(e.Guard) {
		return Outcome{Overtaken: true}
	}
	s.endTurn(e)
	set(&s.placement, e.Placement)
	if e.Placing != nil {
		s.place(e.Placing)
	}
	out := Outcome{Span: s.placement.Span}
	switch {
	case e.Listing != nil && s.wanted != nil:
		out.Edit, out.Warnings = s.changeWants(e.source(), e.Listing)
	case e.Listing != nil:
		out.Edit, out.Warnings = s.takeListing(e.Listing)
	case e.Edit != nil:
		out.Edit = s.edit(e.Edit, e.Labels)
	default:
		s.label(e.Labels)
	}
	s.forgetEdits(e.ForgetEdits, e.KeepRemovals)
	if e.Rules != nil {
		if s.rules = s.rules.with(e.Rules); s.wanted != nil {
			s.rules.date(e.Rules, s.now)
		}
	}
	if e.Origins != nil {
		s.origins = e.Origins
	}
	s.hint(e.Hints)
	if e.Swap != nil {
		out.Swapped = s.swap(e.Swap)
	}
	if e.Guard != nil && e.Guard.Step != nil && (e.Swap == nil || out.Swapped) {
		s.swap(e.Guard.Step)
	}
	if e.Restore != 0 && e.Restore != s.restore {
		s.noteRestore(e)
	}
	s.events.Put(e.Events...)
	for _, snapshot := range e.Events {
		s.newest = max(s.newest, snapshot.FirstSeen)
	}
	if e.Place != nil {
		s.events.Place(*e.Place)
	}
	for _, t := range e.Totals {
		s.events.SetTotal(t)
	}
	s.countedAt = cmp.Or(e.CountedAt, s.countedAt)
	if e.Prune != 0 {
		s.events.Prune(e.Prune)
		s.pruneLabels(e.Prune)
		s.archive.Pruned = max(s.archive.Pruned, e.Prune)
	}
	return out
}

func (s *State) hint(hints []event.Hint) {
	// Readers and checkpoints may hold the slice, so its elements are never overwritten.
	for len(s.hints) > 0 && s.now.Sub(s.hints[0].At) > HintLife {
		s.hints = s.hints[1:]
	}
	for _, h := range hints {
		s.hinted++
		s.hints = append(s.hints, Hint{Number: s.hinted, At: s.now, Hint: h})
	}
}

func (s *State) swap(w *Swap) bool {
	if !slices.Equal(s.settings[w.Key], w.Old) {
		return false
	}
	if s.settings[w.Key] = w.New; len(w.New) == 0 {
		delete(s.settings, w.Key)
	}
	if w.Key == watchlist.Setting {
		s.readWatchlist()
	}
	return true
}

// Now is the latest time of any entry.
func (s *State) Now() route.Time { return s.now }

// Inherited reports whether an event is from before the latest restore.
func (s *State) Inherited(e *event.Event) bool { return e.ID <= s.inherited }

// Newest is when the latest event was first seen, or zero.
func (s *State) Newest() route.Time { return s.newest }

// CountedAt is a time at which the events' totals were up to date.
func (s *State) CountedAt() route.Time { return s.countedAt }

// Events returns the book of the live and lately closed events, for reading only. Event and List find older ones too.
func (s *State) Events() *event.Book { return s.events }

// Rules returns the rules in force. They are replaced and never modified, so they may be kept.
func (s *State) Rules() *Rules { return s.rules }

// Origins returns the prefix-to-AS table. It is replaced and never modified, so it may be kept.
func (s *State) Origins() *asn.Table { return s.origins }

// Hints returns the recent hints, oldest first. The slice may be kept.
func (s *State) Hints() []Hint { return slices.Clip(s.hints) }

// Setting returns a setting's value for reading only, or nil.
func (s *State) Setting(key string) []byte { return s.settings[key] }

// Settings yields the settings whose keys have a prefix, in no set order and for reading only.
func (s *State) Settings(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range s.settings {
			if strings.HasPrefix(key, prefix) && !yield(key, value) {
				return
			}
		}
	}
}
