package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/watched"
)

// Entry is one entry of a shard's log. Its fields are applied in order.
type Entry struct {
	Now route.Time `cbor:"12,keyasint"`
	// Version is the cluster version when it was logged. That version's rules hold from this entry on. Zero stands for the first.
	Version int `cbor:"21,keyasint,omitempty"`
	// Excluded, if set, holds the numbers of all the destinations that are excluded from now on.
	Excluded *roaring.Bitmap `cbor:"60,keyasint,omitzero"`
	// Decisions were made before the entry's Saves were known.
	Decisions *Decisions    `cbor:"2,keyasint,omitempty"`
	Grants    []lease.Grant `cbor:"3,keyasint,omitempty"`
	Heard     []Heard       `cbor:"4,keyasint,omitempty"`
	// LastRoutes are those that format 1 removed from paths of which the entry has a trace.
	LastRoutes []LastRoute `cbor:"47,keyasint,omitempty"`
	// Recalled has spells from before cluster version 4.
	Recalled *Recalled `cbor:"90,keyasint,omitempty"`
	// LostDays are those whose history a salvage lacks. They begin at cluster version 4.
	LostDays []LostDay `cbor:"95,keyasint,omitempty"`
	// FirstCommon adds the common list as it was before the edits that the shard lacks, if it knows none, or another catalog's.
	FirstCommon *Tracking `cbor:"73,keyasint,omitzero"`
	// Newcomers get the common list, before their results are judged by what they track.
	Newcomers *Tracking `cbor:"33,keyasint,omitempty"`
	Saves     Saves     `cbor:"5,keyasint,omitempty"`

	AddVPs    []route.VP `cbor:"6,keyasint,omitempty"`
	RemoveVPs []route.VP `cbor:"7,keyasint,omitempty"`
	Tracking  *Tracking  `cbor:"8,keyasint,omitempty"`
	// Edits are the catalog's, in order. Common is its list, if one of them may need it.
	Edits  []*edit.Edit `cbor:"31,keyasint,omitempty"`
	Common []route.Addr `cbor:"32,keyasint,omitempty"`
	// ListsCommon says that Common is set, for the shard to remember. Lost, if set, is when it went on without some of its data.
	ListsCommon bool       `cbor:"71,keyasint,omitempty"`
	Lost        route.Time `cbor:"72,keyasint,omitempty"`
	// Lists are given to a shard that has gone back.
	Lists *Lists `cbor:"74,keyasint,omitempty"`
	// Records and Pack are imports. Pack is one pack of package routepack.
	Records []route.Record `cbor:"9,keyasint,omitempty"`
	Pack    []byte         `cbor:"10,keyasint,omitempty"`
	// RetainDays, if above zero, sets for how many days history is kept from now on.
	RetainDays int `cbor:"11,keyasint,omitempty"`
	// Watermark, if set, holds once the Decisions are applied.
	Watermark *Watermark `cbor:"20,keyasint,omitempty"`
}

// Heard says that a vantage point's prober was alive at a time.
type Heard struct {
	VP route.VP   `cbor:"1,keyasint"`
	At route.Time `cbor:"2,keyasint"`
	// Doing is zero before format 3, which logged no call of a prober that was blind.
	Doing watched.Reason `cbor:"3,keyasint,omitempty"`
	// Severed is as the prober reports it, from cluster version 2 on.
	Severed probe.IPVersions `cbor:"4,keyasint,omitempty"`
	// Sourceless has the IP versions that have routes, and for which the prober has no address. It begins with that version too.
	Sourceless probe.IPVersions `cbor:"5,keyasint,omitempty"`
	// Quiet is as the prober reports it, from cluster version 3 on.
	Quiet time.Duration `cbor:"6,keyasint,omitempty"`
}

// Tracking adds and removes destinations. A removed path loses its current route; its history rows age out.
type Tracking struct {
	// VPs is empty for all that the shard has.
	VPs    []route.VP   `cbor:"1,keyasint,omitempty"`
	Add    []route.Addr `cbor:"2,keyasint,omitempty"`
	Remove []route.Addr `cbor:"3,keyasint,omitempty"`
	// sparing leaves each vantage point its Own, and what the entry's Lists give it.
	sparing bool
}

// Outcome is what came of an entry.
type Outcome struct {
	// Findings has one item for each newly stored result, in order, unless the State is Unwatched.
	Findings []Finding
	// Stored counts the imported routes that are now held, whether or not they were before.
	Stored int
	// Skipped counts the imported routes and the results that were not stored, by reason.
	Skipped map[Reason]int
	// Imported lists the vantage points whose paths or routes changed other than by a result.
	Imported []*VantagePoint
	// Unfinished says that a removal has yet to be done at some vantage points. The same entry goes on with them.
	Unfinished bool
	// Refused says why a Pack was not stored at all.
	Refused error
	// Chores may be run at any time and with the shard not held, or never. A later entry then need not do their work.
	Chores []func()
}

// Reason says why a route or result was not stored.
type Reason string

// The reasons are shown to users.
const (
	FutureDated Reason = "future_dated"
	NoTime      Reason = "no_time"
	Malformed   Reason = "malformed"
	NoHops      Reason = "no_hop_answered"
	Untracked   Reason = "not_tracked"
)

func (o *Outcome) skip(why Reason) {
	if o.Skipped == nil {
		o.Skipped = map[Reason]int{}
	}
	o.Skipped[why]++
}

// mostSpare is the most results whose room is kept for the next entry.
const mostSpare = 4096

// Apply decodes an entry and does it. The outcome is an Outcome.
func (s *State) Apply(entry []byte, rows kv.Writer) (any, error) {
	var e struct {
		Entry
		// Now1 is where every entry of format 1 has its time, and so tells them from later ones.
		Now1 *route.Time `cbor:"1,keyasint"`
	}
	e.Saves = s.spare[:0]
	if err := codec.Unmarshal(entry, &e); err != nil {
		return nil, fmt.Errorf("decoding a shard's entry: %w", err)
	}
	if s.spare = e.Saves; e.Saves.results() > mostSpare {
		s.spare = nil
	}
	if e.Now1 == nil {
		return s.doLogged(&e.Entry, rows), nil
	}
	if !s.format1 && s.version > 0 {
		return nil, errors.New("a shard's log has an entry of format 1 after a later one")
	}
	s.format1, e.Now = true, *e.Now1
	return s.do(&e.Entry, rows), nil
}

// applier is a State in the middle of an entry, with where its rows and its outcome go.
type applier struct {
	*State
	out   Outcome
	write kv.Writer
	// lists are the entry's, or nil.
	lists *Lists
	// rebuilt counts the paths of the trees that the entry has rebuilt, and frozen the moves that it has fixed and the pages that it has written.
	rebuilt, frozen int
}

// Do applies an entry of a shard that has no replicas, by the latest rules unless it names a Version.
// It may keep the entry's routes, which must not be modified afterwards.
func (s *State) Do(e *Entry, rows kv.Writer) Outcome {
	if e.Version == 0 {
		s.adopt(roster.LatestVersion)
	}
	return s.doLogged(e, rows)
}

func (s *State) doLogged(e *Entry, rows kv.Writer) Outcome {
	s.adopt(e.Version)
	if s.format1 {
		s.upgrade(rows)
	}
	return s.do(e, rows)
}

func (s *State) do(e *Entry, rows kv.Writer) Outcome {
	s.version++
	if s.advance(e.Now); s.version == 1 && s.Follows(roster.SecondVersion) {
		s.origin.Born = s.now
	}
	a := applier{State: s, write: rows, lists: e.Lists}
	a.noteRecalled(e.Recalled)
	s.noteLostDays(e.LostDays)
	if e.Excluded != nil {
		s.exclude(e.Excluded)
	}
	if e.Decisions != nil {
		a.decide(e.Decisions)
	}
	s.watermark = cmp.Or(e.Watermark, s.watermark)
	for _, g := range e.Grants {
		s.addVP(g.VP).Lease.Apply(g)
	}
	for _, h := range e.Heard {
		if vp := s.VP(h.VP); vp != nil {
			s.hear(vp, h)
		}
	}
	a.noteLastRoutes(e.LastRoutes)
	if e.FirstCommon != nil {
		s.setCommon(e.FirstCommon.Add)
	}
	if e.Newcomers != nil {
		a.trackAt(*e.Newcomers)
		a.changeCommon(e.Newcomers.Add, nil)
	}
	a.saveAll(e.Saves)
	a.manage(e)
	a.follow(e.Edits, e.Common)
	if a.noteOrigin(e); e.Lists != nil && !a.out.Unfinished {
		a.relist(e.Lists, e.Common)
	}
	a.importRecords(e.Records)
	if len(e.Pack) > 0 {
		a.out.Refused = a.importPack(e.Pack)
	}
	if e.RetainDays > 0 {
		s.retainDays = e.RetainDays
	}
	a.finishRefreezing()
	a.freezeSome()
	a.tidy()
	a.expire()
	return a.out
}
