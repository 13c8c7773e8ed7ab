package shard

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// past is what a vantage point's current routes do not tell of its history. Applying an entry may read no row,
// and a listing cannot read every path's, so both go by this.
type past struct {
	// dropped has the last route of each path that was removed. No older one may become its route.
	dropped marks
	// mixed has the Mixed traces that are newer than their path's route.
	mixed marks

	// turns are in order of time, and removed has the paths of them all.
	turns   []turn
	removed roaring.Bitmap
	// upgraded is when format 1 was left behind, while its rows last. It noted none of this.
	upgraded route.Time
	unsaved  bool
	// lagging is not stored. The first reader that needs it fills it in.
	lagging atomic.Pointer[laggards]
}

// turn is a time at which paths were removed, or were given back a route from before their removal.
type turn struct {
	at    route.Time
	back  bool
	paths *roaring.Bitmap
}

func (p *past) addTurn(t turn) {
	p.removed.Or(t.paths)
	p.unsaved = true
	if n := len(p.turns); n > 0 {
		last := p.turns[n-1]
		if t.at = max(t.at, last.at); t.at == last.at && t.back == last.back {
			last.paths.Or(t.paths)
			return
		}
	}
	p.turns = append(p.turns, t)
}

// keepHistory comes before paths are removed. An imported route may be nowhere but in memory, and the row of an earlier day's trace may go tomorrow.
func (a *applier) keepHistory(vp *VantagePoint, paths *roaring.Bitmap) {
	routed := roaring.And(paths, vp.routed())
	if a.format1 || routed.IsEmpty() {
		return
	}
	for d := range routeset.Dests(routed) {
		held := currentOf(vp, d)
		if held.source != routeset.Probed || dayOf(held.At) < a.today(held.At) {
			a.writeRow(vp, d, row{kind: droppedRow, sample: *held})
		}
		last := mark{placeOf(held), a.today(held.At)}
		if before := vp.past.dropped.of[d]; before.compare(last.place) > 0 {
			last.place = before.place
		}
		vp.past.dropped.set(d, last)
	}
	vp.past.addTurn(turn{at: max(a.now, vp.LastResult), paths: routed})
}

// outdated reports whether a path has lost, by its removal, a route that comes after s.
func (p *past) outdated(d routeset.Dest, s *sample) bool {
	last, ok := p.dropped.of[d]
	if !ok || s.At > last.at {
		return false
	}
	own := placeOf(s)
	return own.compare(last.place) < 0 && (own.at != last.at || own.weight != last.weight)
}

// fileBeforeRemoval reports whether a prober's trace is no newer than the route that its path lost by a removal. It is then history only.
func (a *applier) fileBeforeRemoval(vp *VantagePoint, d routeset.Dest, trace route.Trace) bool {
	last, ok := vp.past.dropped.of[d]
	if !ok || trace.At > last.at {
		return false
	}
	if measured, _ := vp.Routes.Times(d); measured >= last.at {
		return false
	}
	r := row{kind: lateRow, sample: sample{Trace: trace}}
	if trace.Mixed {
		r.kind = asideRow
	}
	if heardAnything(trace) {
		a.writeRow(vp, d, r)
	}
	return true
}

// noteRow is told of every row of a path, once its route in memory is up to date.
func (a *applier) noteRow(vp *VantagePoint, d routeset.Dest, r *row) {
	if a.format1 || r.kind == droppedRow {
		return
	}
	p, today := &vp.past, a.today(r.At)
	measured, _ := vp.Routes.Times(d)
	if last, ok := p.mixed.of[d]; r.kind == asideRow && r.At > measured {
		p.mixed.set(d, mark{place{at: max(last.at, r.At)}, max(last.day, today)})
	} else if ok && last.at <= measured {
		delete(p.mixed.of, d)
		p.mixed.unsaved = true
	}
	if !p.removed.Contains(uint32(d)) {
		return
	}
	if last, ok := p.dropped.of[d]; ok && measured == 0 {
		p.dropped.set(d, mark{last.place, max(last.day, today)})
	} else if r.At == measured && r.At <= p.turns[len(p.turns)-1].at {
		p.addTurn(turn{at: a.now, back: true, paths: roaring.BitmapOf(uint32(d))})
	}
}

// notePast1 allows for format 1, in which any destination that has no route may have been removed.
func (s *State) notePast1(vp *VantagePoint) {
	if len(s.days) > 0 {
		vp.past.upgraded = max(s.now, vp.LastResult)
		vp.departures.floor = vp.past.upgraded
		vp.past.addTurn(turn{at: vp.past.upgraded, paths: s.routeless(vp)})
	}
}

func (v *VantagePoint) routed() *roaring.Bitmap {
	return roaring.AndNot(v.Routes.Tracked(), v.Routes.Unrouted())
}

func (s *State) routeless(vp *VantagePoint) *roaring.Bitmap {
	return roaring.Flip(vp.routed(), 0, uint64(s.table.Dests()))
}

// removedPaths returns the paths that may have a history from before a removal. It is read-only.
func (s *State) removedPaths(vp *VantagePoint) *roaring.Bitmap {
	if s.format1 {
		return s.routeless(vp)
	}
	return &vp.past.removed
}

// removalsOf returns when a path was removed between two times. until may be zero.
func (p *past) removalsOf(d routeset.Dest, since, until route.Time) (times []route.Time) {
	if !p.removed.Contains(uint32(d)) {
		return nil
	}
	for _, t := range p.turns {
		if !t.back && t.at >= since && (until == 0 || t.at <= until) && t.paths.Contains(uint32(d)) {
			times = append(times, t.at)
		}
	}
	return times
}

// WasRemoved reports whether a path had been removed by t, given when the latest of its routes by then was measured.
func (v *VantagePoint) WasRemoved(d routeset.Dest, measured, t route.Time) bool {
	if !v.past.removed.Contains(uint32(d)) {
		return false
	}
	for _, turn := range slices.Backward(v.past.turns) {
		if turn.at <= t && turn.paths.Contains(uint32(d)) {
			return !turn.back && measured <= turn.at
		}
	}
	return false
}

// TracedSince returns the paths whose history may have a step at or after t. The caller owns the result.
func (s *State) TracedSince(vp *VantagePoint, t route.Time) *roaring.Bitmap {
	if s.format1 || vp.past.upgraded != 0 && t <= vp.past.upgraded {
		return roaring.Flip(roaring.New(), 0, uint64(s.table.Dests()))
	}
	dests := vp.Routes.MeasuredAfter(t - 1)
	for _, m := range []*marks{&vp.past.dropped, &vp.past.mixed} {
		for d, last := range m.of {
			if last.at >= t {
				dests = append(dests, d)
			}
		}
	}
	return routeset.Bitmap(dests)
}

// forget drops what only the rows from before a day had needed.
func (p *past) forget(first day) {
	p.dropped.forget(first)
	p.mixed.forget(first)
	if len(p.turns) == 0 || dayOf(p.turns[0].at) >= first {
		return
	}
	if dayOf(p.upgraded) < first {
		p.upgraded = 0
	}
	kept, turns := routeset.Bitmap(slices.Collect(maps.Keys(p.dropped.of))), p.turns
	p.turns, p.removed, p.unsaved = nil, roaring.Bitmap{}, true
	for _, t := range turns {
		if dayOf(t.at) < first {
			t.paths.And(kept)
		}
		if !t.paths.IsEmpty() {
			p.addTurn(t)
		}
	}
}

// captureTurns returns nil if they have not changed since it was last called.
func (p *past) captureTurns() func() []byte {
	if !p.unsaved {
		return nil
	}
	p.unsaved = false
	var w blob.Writer
	w.Int(int64(p.upgraded))
	w.Len(len(p.turns))
	for _, t := range p.turns {
		w.Int(int64(t.at))
		w.Bool(t.back)
		w.Bitmap(t.paths)
	}
	return func() []byte { return w }
}

func (p *past) decodeTurns(value []byte) error {
	in := blob.NewReader(value)
	p.upgraded = route.Time(in.Int())
	for range in.Len() {
		p.addTurn(turn{route.Time(in.Int()), in.Bool(), in.Bitmap()})
	}
	p.unsaved = false
	return in.End()
}
