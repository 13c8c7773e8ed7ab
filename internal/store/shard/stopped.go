package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Stopped returns the paths of EverCut whose stored routes are broken. The caller owns it.
func (v *VantagePoint) Stopped() *roaring.Bitmap { return v.stopped.Clone() }

// Faded is Stopped for the routes that end in a gap. Most lead to destinations that never answered.
func (v *VantagePoint) Faded() *roaring.Bitmap { return v.faded.Clone() }

func (v *VantagePoint) indexStop(d routeset.Dest, stop route.Stop) {
	if !v.everCut.has(d) {
		return
	}
	v.stopped.Remove(uint32(d))
	v.faded.Remove(uint32(d))
	if stop.Broken() {
		v.stopped.Add(uint32(d))
	} else if stop == route.Gap {
		v.faded.Add(uint32(d))
	}
}

func (v *VantagePoint) indexStored(d routeset.Dest) {
	var buf [route.MaxHops + 1]routeset.HopID
	if measured, _ := v.Routes.Times(d); measured != 0 {
		_, ending := v.Routes.HopIDs(d, buf[:0])
		v.indexStop(d, ending.Stop())
	}
}

func (v *VantagePoint) indexStops() {
	for d := range routeset.Dests(v.EverCut()) {
		v.indexStored(d)
	}
}

// Report is a round that has a path as moved. Closed is zero while it is open.
type Report struct {
	Event         event.ID
	Began, Closed route.Time
	Settled       bool
}

// Reports returns the rounds in memory that report a path, by their beginnings.
func (v *VantagePoint) Reports(d routeset.Dest) (reports []Report) {
	rounds := v.holdings.of(nil, d, func(l *EventLedger) bool { return l.ClosedAs != event.Merged && l.Account(v).State(d).Reported() })
	slices.SortFunc(rounds, byBeginning)
	for _, l := range rounds {
		reports = append(reports, Report{l.ID, l.began, l.ClosedAt, l.ClosedAs == event.Settled})
	}
	return reports
}

// DismissedStop returns the change by which one of the Stopped paths broke off, if triage found no event for it and it is recent.
func (v *VantagePoint) DismissedStop(d routeset.Dest) *Change {
	if !v.courses.has(d) {
		return nil
	}
	c := v.course(d)
	i := c.lastChange(len(c) - 1)
	if i == 0 || c[i].fate != NotSpreading || c[i-1].route.Stop.Broken() {
		return nil
	}
	return &Change{Key: ChangeKey{v.Name, d, c[i].began}, Old: c[i-1].route, New: c[i].route}
}
