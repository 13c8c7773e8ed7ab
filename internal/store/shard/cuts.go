package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// cuts holds the spells that go on, from cluster version 4. Only our own probes begin or end one, so they need no history and outlast it.
type cuts struct {
	listedShelf
	// These are indexes, and are not stored. open lacks the paused paths. Of the rest, sure ones count as cut off, and faint ones if an event has them.
	open, sure, faint roaring.Bitmap
}

// cut is one path's record. A removal pauses it, since a first trace cannot tell an outage from a host that never answers.
type cut struct {
	cutoff.Cut
	paused bool
}

func (v *VantagePoint) cut(d routeset.Dest) *cut {
	record := v.cuts.get(d)
	if record == nil {
		return nil
	}
	in := blob.NewReader(record)
	return v.readCut(&in, d)
}

func (v *VantagePoint) readCut(in *blob.Reader, d routeset.Dest) *cut {
	c := &cut{paused: in.Bool()}
	c.Usual.Route, c.Usual.Heard, c.Usual.At = v.readRoute(in, d), int(in.Uint()), route.Time(in.Int())
	c.Last, c.From = v.readRoute(in, d), route.Time(in.Int())
	c.Traced, c.Event = c.From+route.Time(in.Int()), in.Uint()
	return c
}

func (v *VantagePoint) encodeCut(d routeset.Dest, c *cut) blob.Writer {
	w := v.draft()
	w.Bool(c.paused)
	v.writeRoute(w, d, c.Usual.Route)
	w.Len(c.Usual.Heard)
	w.Int(int64(c.Usual.At))
	v.writeRoute(w, d, c.Last)
	w.Int(int64(c.From))
	w.Int(int64(c.Traced - c.From))
	w.Uint(c.Event)
	return *w
}

// setCut replaces a path's record. nil removes it.
func (v *VantagePoint) setCut(d routeset.Dest, c *cut) {
	if c == nil {
		v.cuts.put(d, nil)
	} else {
		v.cuts.put(d, v.encodeCut(d, c))
	}
	v.cuts.index(d, c)
}

func (cs *cuts) index(d routeset.Dest, c *cut) {
	for _, paths := range [...]*roaring.Bitmap{&cs.open, &cs.sure, &cs.faint} {
		paths.Remove(uint32(d))
	}
	if c == nil || c.paused {
		return
	}
	cs.open.Add(uint32(d))
	if spell := c.Spell(); spell.Counts() {
		cs.sure.Add(uint32(d))
	} else if spell.HasUsual() {
		cs.faint.Add(uint32(d))
	}
}

func (cs *cuts) capture() func() []byte {
	if !cs.unsaved {
		return nil
	}
	log := cs.log
	cs.unsaved = false
	return func() []byte { return log }
}

func (v *VantagePoint) loadCuts(log []byte) error {
	err := v.cuts.load(log)
	for d := range routeset.Dests(&v.cuts.paths) {
		v.cuts.index(d, v.cut(d))
	}
	return err
}

// followCut takes in a trace of the prober's that has become its path's route.
func (a *applier) followCut(vp *VantagePoint, d routeset.Dest, before cutoff.Known, r route.Route, at route.Time) {
	if !r.Stop.Broken() && !vp.cuts.has(d) || !a.recall.covers(vp, d) {
		return
	}
	var open *cutoff.Cut
	if c := vp.cut(d); c != nil {
		open = &c.Cut
	} else {
		before.At = max(before.At, vp.lastPassed(d, before.Route, r, at))
	}
	next, ended := cutoff.Follow(open, before, r, at)
	if ended {
		a.endCut(vp, d, at)
	}
	if next != nil {
		vp.setCut(d, &cut{Cut: *next})
	}
}

// lastPassed returns when a check before some time was last answered by a hop of the usual route that a short one lacks, if that is remembered.
func (v *VantagePoint) lastPassed(d routeset.Dest, usual, short route.Route, before route.Time) (at route.Time) {
	for p := range v.replies.of(d) {
		if p.hop.Answers() && p.at < before && usual.Crosses(p.hop) && !short.Crosses(p.hop) {
			at = max(at, p.at)
		}
	}
	return at
}

// endCut files a spell for reports, unless it may have been none.
func (a *applier) endCut(vp *VantagePoint, d routeset.Dest, at route.Time) {
	c := vp.cut(d)
	if spell := c.Spell(); spell.Confirmed() && !spell.Faint {
		a.write.Set(append(spellKey(a.openDay(at), vp, d), timeKey(at)...), vp.encodeCut(d, c))
	}
	vp.setCut(d, nil)
}

// noteCutsFate takes in the fate of a change. Triage calls the loss of an import's routers no correction if it had heard those on other paths.
func (v *VantagePoint) noteCutsFate(f Fate) {
	c := v.cut(f.Change.Dest)
	switch {
	case c == nil || f.Change.At < c.From:
		return
	case f.Kind == InEvent:
		c.Event = uint64(f.Event)
	case f.Kind == NotSpreading && f.Change.At == c.From && !c.Usual.Attests(c.Last) && !c.Spell().AtEnd:
		c.Usual.Heard = max(c.Usual.Heard, len(c.Usual.Hops)-1)
	default:
		return
	}
	v.setCut(f.Change.Dest, c)
}

// pauseCuts is for paths that are being removed.
func (v *VantagePoint) pauseCuts(paths *roaring.Bitmap) {
	for d := range routeset.Dests(roaring.And(paths, &v.cuts.open)) {
		c := v.cut(d)
		c.paused = true
		v.setCut(d, c)
	}
}

// forgetCuts drops the spells of removed paths with the last of their history.
func (v *VantagePoint) forgetCuts() {
	for d := range routeset.Dests(roaring.AndNot(&v.cuts.paths, v.Routes.Tracked())) {
		if _, kept := v.past.dropped.of[d]; !kept {
			v.setCut(d, nil)
		}
	}
}
