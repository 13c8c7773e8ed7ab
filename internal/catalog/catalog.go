// Package catalog is the replicated state that belongs to no one shard: events, what operators have
// decided, and the table of origins. Every server holds a replica.
package catalog

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/kv"
	"changewatch.dev/changewatch/internal/route"
)

// HintLife is how long a hint is kept for shards that are between leaders.
const HintLife = 30 * time.Second

// Entry is one record of the catalog's log. One that holds only Now moves events along in time.
type Entry struct {
	Now     route.Time     `cbor:"1,keyasint"`
	Reports []event.Report `cbor:"2,keyasint,omitempty"`
	Rules   *RuleChange    `cbor:"3,keyasint,omitempty"`
	Origins *asn.Table     `cbor:"4,keyasint,omitempty"`
	// Labels replaces the labels of these destinations.
	Labels []Labelled   `cbor:"5,keyasint,omitempty"`
	Hints  []event.Hint `cbor:"6,keyasint,omitempty"`
	Swap   *Swap        `cbor:"7,keyasint,omitempty"`
	// Prune forgets the events that closed before this time.
	Prune route.Time `cbor:"8,keyasint,omitempty"`
}

// Labelled is a destination and its labels.
type Labelled struct {
	Dest   route.Addr        `cbor:"1,keyasint"`
	Labels map[string]string `cbor:"2,keyasint,omitempty"`
}

// Swap sets a setting to New if it is Old. Empty stands for absent.
type Swap struct {
	Key string `cbor:"1,keyasint"`
	Old []byte `cbor:"2,keyasint,omitempty"`
	New []byte `cbor:"3,keyasint,omitempty"`
}

// Outcome is what an entry did.
type Outcome struct {
	// Events has, for each report, the event of each sighting.
	Events [][]event.ID `cbor:"1,keyasint,omitempty"`
	// Swapped says that the setting had the expected value.
	Swapped bool `cbor:"2,keyasint,omitempty"`
}

// Hint is a hint as the catalog keeps it. Numbers count up from 1.
type Hint struct {
	Number uint64     `cbor:"1,keyasint"`
	At     route.Time `cbor:"2,keyasint"`
	Hint   event.Hint `cbor:"3,keyasint"`
}

// State implements kv.Machine. It is not safe for concurrent use, but its read methods change nothing.
type State struct {
	now      route.Time
	events   *event.Book
	rules    *Rules
	origins  *asn.Table
	labels   map[route.Addr]map[string]string
	hints    []Hint
	hinted   uint64
	settings map[string][]byte
}

// New returns the empty catalog.
func New() *State {
	return &State{
		events:   event.NewBook(),
		rules:    (&Rules{Version: 1}).indexed(),
		origins:  &asn.Table{},
		labels:   map[route.Addr]map[string]string{},
		settings: map[string][]byte{},
	}
}

// Apply decodes an Entry and does it. The outcome is an Outcome.
func (s *State) Apply(entry []byte, _ kv.Writer) (any, error) {
	var e Entry
	if err := codec.Unmarshal(entry, &e); err != nil {
		return nil, fmt.Errorf("catalog entry: %w", err)
	}
	return s.Do(&e), nil
}

// Do applies one entry, and keeps parts of it. The catalog has no rows besides its checkpoint.
func (s *State) Do(e *Entry) Outcome {
	s.now = max(s.now, e.Now)
	var out Outcome
	if e.Rules != nil {
		s.rules = s.rules.with(e.Rules)
	}
	if e.Origins != nil {
		s.origins = e.Origins
	}
	for _, l := range e.Labels {
		if s.labels[l.Dest] = l.Labels; len(l.Labels) == 0 {
			delete(s.labels, l.Dest)
		}
	}
	s.hint(e.Hints)
	if e.Swap != nil {
		out.Swapped = s.swap(e.Swap)
	}
	for _, r := range e.Reports {
		out.Events = append(out.Events, s.events.Absorb(s.now, r, s.origins.Of))
	}
	if s.events.Due(s.now) {
		s.events.Tick(s.now)
	}
	if e.Prune != 0 {
		s.events.Prune(e.Prune)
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
	return true
}

// Now is the latest time of any entry.
func (s *State) Now() route.Time { return s.now }

// Due reports whether the leader should propose an entry merely to let time pass.
func (s *State) Due(now route.Time) bool { return s.events.Due(now) }

// Events returns the book of events, for reading only.
func (s *State) Events() *event.Book { return s.events }

// Rules returns the rules in force. They are replaced and never modified, so they may be kept.
func (s *State) Rules() *Rules { return s.rules }

// Origins returns the prefix-to-AS table. It is replaced and never modified, so it may be kept.
func (s *State) Origins() *asn.Table { return s.origins }

// Labels returns a destination's labels, for reading only.
func (s *State) Labels(dest route.Addr) map[string]string { return s.labels[dest] }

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
