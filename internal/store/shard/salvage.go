package shard

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// HistoryParts visits, in the order of their keys, the rows that hold one day of one vantage point's history. No other row needs them.
func (s *State) HistoryParts(visit func(lo, hi []byte, vp route.VP, stored time.Time)) {
	for _, d := range s.days {
		for _, vp := range s.vps {
			key := func(index int) []byte { return order.AppendUint32(append(dayKey(d), 'h'), uint32(index)) }
			visit(key(vp.Index), key(vp.Index+1), vp.Name, time.Unix(0, 0).UTC().AddDate(0, 0, int(d)))
		}
	}
}

// LostDay is one of those parts, by the start of its day.
type LostDay struct {
	VP   route.VP   `cbor:"1,keyasint"`
	From route.Time `cbor:"2,keyasint"`
}

// noteLostDays keeps a day whose changes are gone from reading as watched, with none.
func (s *State) noteLostDays(days []LostDay) {
	for _, d := range days {
		if vp := s.VP(d.VP); vp != nil && vp.Stops.Begun() {
			vp.Stops.Unrecord(d.From, d.From+msPerDay)
		}
	}
}
