package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// fallsShort reports whether an import only ends in silence, on a way that is known to go further.
// Nothing has put that silence to the test, and as the path's route it would hide the path from an outage there.
func fallsShort(imported, before route.Route) bool {
	return imported.Stop == route.Gap && len(imported.Hops) < len(before.Hops) && alike(before, imported)
}

// setAsideShort does for imports that came late what storing does for the rest. The points must be in order.
func (t timeline) setAsideShort() {
	var before *point
	borne := false
	for i := range t {
		p := &t[i]
		late := p.kind == importedRow && before != nil
		if late && (p.short && fallsShort(p.Route, before.Route) || p.weighed && borne && !cutoff.Traced(before.Route, 0).Admits(p.Route)) {
			p.kind, p.Mixed = asideRow, true
		} else if p.kind != asideRow {
			before, borne = p, p.source == routeset.Probed || p.borne || p.weighed && borne
		}
	}
}

// reliesOn reports whether probes or an open outage go by a path's route. Until then imports give the same result in any order.
func (v *VantagePoint) reliesOn(d routeset.Dest, held *sample) bool {
	for l := range v.ledgersOf(d) {
		if len(l.sites.holes) > 0 {
			return true
		}
	}
	return v.everChecked(d, held)
}

func (v *VantagePoint) everChecked(d routeset.Dest, held *sample) bool {
	_, checked := v.Routes.Times(d)
	return held.source == routeset.Probed || checked > held.At || v.overImported.has(d)
}

func (s *State) noteCut(vp *VantagePoint, d routeset.Dest, r *row) {
	old, next := r.beside.Route, r.Route
	if next.Stop.Broken() && s.Follows(roster.SecondVersion) && route.ReachOf(old, next) != route.AsFar && (r.fate == AwaitsFate || !alike(old, next)) {
		vp.everCut.add(d)
	}
}

// EverCut returns the paths that some trace has found cut off. It is read-only.
func (v *VantagePoint) EverCut() *roaring.Bitmap { return &v.everCut.paths }

// NotCutShort visits those of a round's paths, which must be in order, that have no traced new route which stops short.
func (s *State) NotCutShort(l *EventLedger, vp *VantagePoint, dests []routeset.Dest, visit func(routeset.Dest)) error {
	if l.format1 {
		for _, d := range dests {
			visit(d)
		}
		return nil
	}
	return s.moves(l, vp, dests, func(d routeset.Dest, m move) {
		if m.next.At == 0 || route.ReachOf(m.old.Route, m.next.Route) != route.Short {
			visit(d)
		}
	})
}
