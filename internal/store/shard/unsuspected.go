package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// A path waits for its own probe even if the samples like it have stayed. Nothing speaks against its route meanwhile.

// Unsuspected returns a vantage point's paths that wait so in an open round. The result is read-only.
func (l *EventLedger) Unsuspected(vp *VantagePoint) *roaring.Bitmap {
	if l != nil {
		if acc := l.account(vp); acc != nil {
			return &acc.unsuspected
		}
	}
	return roaring.New()
}

// noteSuspicion takes in whether a move that has been applied suspects its paths.
func (l *EventLedger) noteSuspicion(vp *VantagePoint, m Move) {
	if acc := l.account(vp); acc != nil && m.Unsuspected {
		acc.unsuspected.Or(roaring.And(m.Paths, acc.Paths(m.To)))
	} else if acc != nil && slices.Contains(waiting, m.To) {
		acc.unsuspected.AndNot(m.Paths)
	}
}

// inDoubt returns the waiting paths that may well have moved. The caller owns the result.
func (acc *account) inDoubt() *roaring.Bitmap {
	return roaring.AndNot(acc.In(waiting...), &acc.unsuspected)
}

func (acc *account) doubts(d routeset.Dest) bool {
	return slices.Contains(waiting, acc.State(d)) && !acc.unsuspected.Contains(uint32(d))
}

// ChangedLately reports whether a path has had another route within the life of a round.
func (v *VantagePoint) ChangedLately(d routeset.Dest) bool {
	return v.courses.has(d) && slices.ContainsFunc(v.course(d)[1:], func(g leg) bool { return g.how.differs() })
}
