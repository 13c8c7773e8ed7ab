package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// importRecords stores each record as it is, with no hop carried over, so that their order makes no difference.
func (a *applier) importRecords(records []route.Record) {
	var touched []*VantagePoint
	var had, routed []*roaring.Bitmap
	endsInStars := func(r route.Record) bool { return r.Trace.Route.Stop == route.Gap }
	if a.Follows(roster.SecondVersion) && slices.ContainsFunc(records, endsInStars) { // those must meet the route of their time
		records = slices.SortedStableFunc(slices.Values(records), func(a, b route.Record) int { return cmp.Compare(a.Trace.At, b.Trace.At) })
	}
	for _, r := range records {
		if why := a.objection(r); why != "" {
			a.out.skip(why)
			continue
		}
		vp := a.addVP(r.VP)
		if !slices.Contains(touched, vp) {
			touched, had, routed = append(touched, vp), append(had, vp.Routes.Tracked().Clone()), append(routed, vp.withRoutes())
		}
		a.importRecord(vp, r)
	}
	for i, vp := range touched {
		a.finishImport(vp, had[i], routed[i])
	}
}

func (s *State) objection(r route.Record) Reason {
	if r.VP == "" || !r.Dest.Answers() || !wellFormed(r.Trace) {
		return Malformed
	}
	return s.untimely(r.Trace.At)
}

func (s *State) untimely(at route.Time) Reason {
	switch {
	case at <= 0:
		return NoTime
	case at > min(s.now, routeset.MaxTime):
		return FutureDated
	}
	return ""
}

func (a *applier) importRecord(vp *VantagePoint, record route.Record) {
	d := a.table.AddDest(record.Dest)
	// A route that went dark at its first hop is a finding, and exports have it.
	if r := record.Trace.Route; len(r.Hops) == 0 && (r.Stop != route.Dark || a.format1) {
		vp.Routes.Track(d)
		a.out.skip(NoHops)
		return
	}
	a.out.Stored++
	a.freezePath(vp, d)
	vp.Routes.Track(d)
	t := beforeStoring(vp, d, record.Trace)
	r := row{sample: sample{Trace: record.Trace, source: routeset.ImportSource(record.OwnFlow)}}
	if a.format1 {
		a.importRecord1(vp, d, r, t)
		return
	}
	if record.OwnFlow && route.Carries(r.Details) { // that must outlast the row
		r.source = routeset.ImportedInPart
	}
	held, bare := t.held, len(r.Details) == 0
	if !r.Mixed && held != nil && r.Route.Stop == route.Gap && a.Follows(roster.SecondVersion) && vp.reliesOn(d, held) {
		if r.follows(held) {
			r.short = fallsShort(r.Route, held.Route)
			r.Mixed = r.short
		} else { // the route of its time is only in rows, so a reader compares them
			r.short = a.Follows(roster.ThirdVersion) && held.follows(&r.sample)
		}
	}
	if !r.Mixed && held != nil {
		a.weighImport(vp, d, held, &r)
	}
	switch r.kind = importedRow; {
	case r.Mixed:
		r.kind = asideRow
		a.writeRow(vp, d, r)
	case held == nil && bare && !vp.past.removed.Contains(uint32(d)):
		vp.Routes.Put(d, r.Route, r.At, r.source)
		a.recastTraced(vp, d, r.Route, r.At)
	case held != nil && r.At == held.At && r.Route.Equal(held.Route):
		if vp.Routes.Refresh(d, r.At, slices.MinFunc([]routeset.Source{r.source, held.source}, routeset.Source.Compare)); !bare {
			a.writeRow(vp, d, r)
		}
	case (held == nil || r.follows(held)) && !vp.past.outdated(d, &r.sample):
		a.adoptImport(vp, d, r, t)
	default:
		if held != nil {
			vp.departures.note(r.Route, held.Route, held.At)
		}
		a.writeRow(vp, d, r)
	}
	if (held == nil || r.follows(held)) && !r.Mixed && a.Follows(roster.SecondVersion) {
		a.listLate(vp, d, r.Route, r.At)
	}
}

func (a *applier) adoptImport(vp *VantagePoint, d routeset.Dest, r row, t storedTrace) {
	if r.beside = t.held; t.held != nil && a.Follows(roster.SecondVersion) && vp.everChecked(d, t.held) {
		vp.overImported.add(d)
	}
	a.adopt(vp, d, r)
	t.imported, t.adopted = true, &r.Trace
	if a.heedTrace(vp, d, t); !a.format1 {
		a.retryClaims(vp, d)
	}
}

// finishImport refreezes only once the overlay is a fair share of the routes, which keeps many small imports linear.
func (a *applier) finishImport(vp *VantagePoint, had, routed *roaring.Bitmap) {
	arrived := roaring.AndNot(vp.withRoutes(), routed)
	for d := range routeset.Dests(roaring.And(arrived, vp.EverCut())) {
		vp.indexStored(d)
	}
	a.noteArrival(vp, arrived)
	a.noteOwn(vp, roaring.AndNot(vp.Routes.Tracked(), had))
	if !a.format1 {
		vp.Discovered = max(vp.Discovered, a.now)
	}
	if int(vp.Routes.Overlay().GetCardinality()) > vp.Routes.Tree().Paths()/8 {
		vp.Routes.Refreeze()
	}
	a.imported(vp)
}

func (a *applier) importPack(data []byte) error {
	pack, err := routepack.Decode(data)
	if err != nil {
		return err
	}
	if pack.VP == "" {
		return fmt.Errorf("a pack of %d routes names no vantage point", len(pack.Paths))
	}
	pack.Paths = slices.DeleteFunc(pack.Paths, func(p routepack.Path) bool {
		why := a.untimely(p.At)
		if why != "" {
			a.out.skip(why)
		}
		return why != ""
	})
	vp := a.addVP(pack.VP)
	had, routed := vp.Routes.Tracked().Clone(), vp.withRoutes()
	unrouted := roaring.Or(vp.Routes.Unrouted(), roaring.Flip(vp.Routes.Tracked(), 0, uint64(a.table.Dests()+len(pack.Paths))))
	a.freezeAny(vp, unrouted)
	var singly []routepack.Path
	pack.Paths = slices.DeleteFunc(pack.Paths, func(p routepack.Path) bool {
		plain := a.format1 || a.mayGraft(vp, p) && !a.importedInMidst(p.At)
		if !plain {
			singly = append(singly, p)
		}
		return !plain
	})
	rest := vp.Routes.Graft(pack)
	a.out.Stored += len(pack.Paths) - len(rest)
	if a.Follows(roster.SecondVersion) {
		a.listGrafted(vp, unrouted)
	}
	for _, p := range append(rest, singly...) {
		a.importRecord(vp, pack.Record(p))
	}
	a.finishImport(vp, had, routed)
	return nil
}

// listGrafted is listLate for those of some paths that a pack has just given their first routes.
func (a *applier) listGrafted(vp *VantagePoint, unrouted *roaring.Bitmap) {
	for _, l := range a.ledgers {
		if l.Closed {
			continue
		}
		paths := roaring.New()
		for _, site := range slices.Concat(l.sites.left, l.sites.holes) {
			paths.Or(vp.Routes.Through(site))
		}
		if paths.And(unrouted); !paths.IsEmpty() {
			a.move(l, vp, roaring.AndNot(paths, l.Account(vp).In()), ledger.Superseded)
		}
	}
}

// mayGraft reports whether a pack's route can be taken as it is, if its path has none. The others are weighed like records.
func (s *State) mayGraft(vp *VantagePoint, p routepack.Path) bool {
	if empty := p.Leaf == 0 && !p.AtDest; empty || vp.past.removed.IsEmpty() {
		return !empty
	}
	d, known := s.table.DestOf(p.Dest)
	return !known || !vp.past.removed.Contains(uint32(d))
}
