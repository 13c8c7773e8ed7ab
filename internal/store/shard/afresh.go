package shard

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// origin is what a shard needs in order to go on from an old or an empty copy. It is zero before the second cluster version.
type origin struct {
	// Born is the time of the first entry. The shard has no part in the rounds that closed before.
	Born route.Time `cbor:"1,keyasint,omitempty"`
	Lost route.Time `cbor:"2,keyasint,omitempty"`
	// Spanning has the bits of the closed rounds that were live at that loss or an earlier one. Their rows do not say when they began.
	Spanning []uint64 `cbor:"4,keyasint,omitempty"`
	// Common holds those of its destinations that are in the common list. It is replaced and never modified.
	Common *roaring.Bitmap `cbor:"3,keyasint,omitzero"`
	// From is the copy from which it went on at the last loss.
	From Position `cbor:"5,keyasint,omitzero"`
}

// Position is a point in a shard's history, which forks at each loss.
type Position struct {
	Lost    route.Time `cbor:"1,keyasint,omitempty"`
	Entries uint64     `cbor:"2,keyasint,omitempty"`
}

// Position returns where the shard is now.
func (s *State) Position() Position { return Position{s.origin.Lost, s.version} }

// WentOnFrom returns where it was just before its last loss was logged.
func (s *State) WentOnFrom() Position { return s.origin.From }

// LostAt returns when the shard last went on without some of its data, or zero.
func (s *State) LostAt() route.Time { return s.origin.Lost }

// LostPartOf reports whether a round may lack paths because of that. Its ledger may be nil, and closed is zero while it is live.
func (s *State) LostPartOf(l *EventLedger, closed route.Time) bool {
	if l == nil {
		return closed != 0 && closed < s.origin.Lost
	}
	return s.origin.spannedBy(l) || slices.Contains(s.origin.Spanning, l.roundID().bit())
}

func (o *origin) spannedBy(l *EventLedger) bool {
	return l.began != 0 && l.began < o.Lost && (!l.Closed || l.ClosedAt >= o.Lost)
}

func (o *origin) noteClosed(ledgers ...*EventLedger) {
	for _, l := range ledgers {
		if o.spannedBy(l) {
			o.Spanning = append(o.Spanning, l.roundID().bit())
		}
	}
}

// KnowsCommon reports whether an entry has had FirstCommon or ListsCommon.
func (s *State) KnowsCommon() bool { return s.origin.Common != nil }

// CommonSize counts the common list, which the shard must know.
func (s *State) CommonSize() int { return int(s.origin.Common.GetCardinality()) }

// CommonBeyond returns what a list lacks of the common list as the shard knows it.
func (s *State) CommonBeyond(list []route.Addr) (beyond []route.Addr) {
	if !s.KnowsCommon() {
		return nil
	}
	for d := range routeset.Dests(roaring.AndNot(s.origin.Common, s.numbersOf(list))) {
		beyond = append(beyond, s.table.Addr(d))
	}
	return beyond
}

func (s *State) numbersOf(list []route.Addr) *roaring.Bitmap {
	numbers := roaring.New()
	for _, dest := range list {
		if d, ok := s.table.DestOf(dest); ok {
			numbers.Add(uint32(d))
		}
	}
	return numbers
}

// number is numbersOf, but gives a number to each that has none.
func (s *State) number(list []route.Addr) *roaring.Bitmap {
	numbers := roaring.New()
	for _, dest := range list {
		if dest.Answers() {
			numbers.Add(uint32(s.table.AddDest(dest)))
		}
	}
	return numbers
}

func (s *State) changeCommon(add, remove []route.Addr) {
	if s.KnowsCommon() && len(add)+len(remove) > 0 {
		s.origin.Common = roaring.AndNot(roaring.Or(s.origin.Common, s.number(add)), s.numbersOf(remove))
	}
}

// setCommon replaces the list. No want accounts for the paths that this leaves outside it.
func (s *State) setCommon(list []route.Addr) {
	before := s.origin.Common
	s.origin.Common = s.number(list)
	for _, vp := range s.vps {
		s.noteOwn(vp, roaring.And(vp.Routes.Tracked(), cmp.Or(before, vp.Routes.Tracked())))
	}
}

// noteOwn is told of paths that no want began. Those to the common list's destinations are left to that list all the same.
func (s *State) noteOwn(vp *VantagePoint, paths *roaring.Bitmap) {
	if !s.KnowsCommon() {
		return
	}
	if paths = roaring.AndNot(paths, s.origin.Common); !paths.IsEmpty() {
		vp.Own = roaring.Or(vp.own(), paths)
	}
}

func (v *VantagePoint) own() *roaring.Bitmap { return cmp.Or(v.Own, roaring.New()) }

// noteOrigin comes after an entry's edits.
func (a *applier) noteOrigin(e *Entry) {
	if e.Lost > a.origin.Lost {
		a.origin.From, a.origin.Lost = Position{a.origin.Lost, a.version - 1}, e.Lost
		a.origin.noteClosed(a.closed...)
	}
	if e.ListsCommon && !a.out.Unfinished {
		a.origin.Common = a.number(e.Common)
	}
}
