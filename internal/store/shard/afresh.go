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
	// Common holds those of its destinations that are in the common list. It is replaced and never modified.
	Common *roaring.Bitmap `cbor:"3,keyasint,omitzero"`
}

// LostAt returns when the shard last went on without some of its data, or zero.
func (s *State) LostAt() route.Time { return s.origin.Lost }

// LostPartOf reports whether a round may lack paths because of that. Its ledger may be nil, and closed is zero while it is live.
func (s *State) LostPartOf(l *EventLedger, closed route.Time) bool {
	if l == nil {
		return closed != 0 && closed < s.origin.Lost
	}
	return l.began != 0 && l.began < s.origin.Lost && (!l.Closed || l.ClosedAt >= s.origin.Lost)
}

// KnowsCommon reports whether an entry has had FirstCommon or ListsCommon.
func (s *State) KnowsCommon() bool { return s.origin.Common != nil }

// CompareCommon returns what a sorted list has gained and lost against the common list as the shard knows it.
func (s *State) CompareCommon(list []route.Addr) (added, removed []route.Addr) {
	if !s.KnowsCommon() {
		return list, nil
	}
	for d := range routeset.Dests(roaring.AndNot(s.origin.Common, s.numbersOf(list))) {
		removed = append(removed, s.table.Addr(d))
	}
	return slices.DeleteFunc(slices.Clone(list), func(dest route.Addr) bool {
		d, ok := s.table.DestOf(dest)
		return ok && s.origin.Common.Contains(uint32(d))
	}), removed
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

// joinCommon must come before any vantage point is given those destinations. The paths that it has to them by then are its own.
func (s *State) joinCommon(dests []route.Addr) {
	if !s.KnowsCommon() || len(dests) == 0 {
		return
	}
	fresh := roaring.AndNot(s.number(dests), s.origin.Common)
	for _, vp := range s.vps {
		if had := roaring.And(fresh, vp.Routes.Tracked()); !had.IsEmpty() {
			vp.Own = roaring.Or(vp.own(), had)
		}
	}
	s.origin.Common = roaring.Or(s.origin.Common, fresh)
}

func (s *State) leaveCommon(dests []route.Addr) {
	if s.KnowsCommon() && len(dests) > 0 {
		s.origin.Common = roaring.AndNot(s.origin.Common, s.numbersOf(dests))
	}
}

func (v *VantagePoint) own() *roaring.Bitmap { return cmp.Or(v.Own, roaring.New()) }

// learnCommon comes before an entry gives anyone a destination.
func (s *State) learnCommon(e *Entry) {
	if e.FirstCommon != nil && !s.KnowsCommon() {
		s.origin.Common = s.number(e.FirstCommon.Add)
	}
	if e.ListsCommon {
		s.joinCommon(e.Common)
	}
}

// noteOrigin comes after an entry's edits.
func (a *applier) noteOrigin(e *Entry) {
	if a.origin.Lost = max(a.origin.Lost, e.Lost); e.ListsCommon && !a.out.Unfinished {
		a.origin.Common = a.number(e.Common)
	}
}
