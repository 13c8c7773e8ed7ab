package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Sketch is a path's first route, which the leader has put together from a few checks and from other paths.
type Sketch struct {
	VP    route.VP      `cbor:"1,keyasint"`
	Dest  routeset.Dest `cbor:"2,keyasint"`
	Route route.Route   `cbor:"3,keyasint"`
	// At is the time of the last of those checks, and Probed holds their TTLs.
	At     route.Time   `cbor:"4,keyasint"`
	Probed probe.TTLSet `cbor:"5,keyasint"`
	// Began is when the first hop was predicted.
	Began route.Time `cbor:"6,keyasint,omitempty"`
}

// sketch stores one, unless its path has got a route or been removed meanwhile.
func (a *applier) sketch(s *Sketch) {
	vp, t := a.VP(s.VP), route.Trace{Route: s.Route, At: s.At, Details: make([]route.Detail, len(s.Route.Hops))}
	if vp == nil || !vp.Routes.Unrouted().Contains(uint32(s.Dest)) || !wellFormed(t) || s.At <= 0 || s.At > routeset.MaxTime {
		return
	}
	for i, hop := range s.Route.Hops {
		t.Details[i].Carried = hop.Answers() && !s.Probed.Has(i+1)
	}
	a.freezePath(vp, s.Dest)
	a.adopt(vp, s.Dest, row{sample: sample{Trace: t, source: routeset.Sketched}})
	for _, l := range a.closedSince(s.Began.Add(-traceSpan)) { // some of its hops may be an undone round's detour
		if l.inMidst(s.At) && (!l.background || l.reportsDest(s.Dest)) {
			vp.suspect(s.Dest, s.Route, suspicion{since: max(s.At, l.ClosedAt.Add(traceSpan))}.on(s.Route))
		}
	}
	vp.Discovered, vp.Sketched = max(vp.Discovered, s.At), max(vp.Sketched, s.At)
	if !a.Unwatched {
		t.Sketch = true
		a.out.Findings = append(a.out.Findings, Finding{VP: vp, Dest: s.Dest, Result: probe.Result{Dest: a.table.Addr(s.Dest), At: s.At, Trace: &t}, Verdict: Unknown})
	}
}

// Mends reports whether a route that was traced at some time followed a sketch, and agrees with all the replies behind that.
// Any difference is then in predicted hops, and no sign that the path has moved.
func (s *State) Mends(vp *VantagePoint, d routeset.Dest, r route.Route, at route.Time) bool {
	old, _, _ := s.RouteAt(vp, d, at-1) // rows that cannot be read stop the server
	for i, detail := range old.Details {
		if was, is := old.Route.Hops[i], r.Expect(i+1); was.Answers() && !detail.Carried && was != is && is.Answers() {
			return false
		}
	}
	return old.Sketch && !r.Stop.Broken()
}

// markSketches finds the old routes of some paths, which are in order, that were sketches.
func (s *State) markSketches(vp *VantagePoint, paths []EventPath) error {
	var replaced []routeset.Dest
	for i := range paths {
		p := &paths[i]
		if p.Old.Evidence != Measured || p.Old.At > vp.Sketched {
			continue
		}
		if at, _ := vp.Routes.Times(p.Dest); at != p.Old.At {
			replaced = append(replaced, p.Dest)
		} else {
			p.Old.Sketch = vp.Routes.Source(p.Dest) == routeset.Sketched
		}
	}
	return s.timelines(vp, replaced, reading{}, func(d routeset.Dest, line timeline) {
		paths = paths[slices.IndexFunc(paths, func(p EventPath) bool { return p.Dest == d }):]
		then := line.at(paths[0].Old.At)
		paths[0].Old.Sketch = then != nil && then.source == routeset.Sketched
	})
}
