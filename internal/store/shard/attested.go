package shard

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// An imported route is a guess as far as our own probes have not followed it. From cluster version 4 each path's stamp says how far that is.

// known returns a path's stored route, which is held, with how far it is borne out.
func (v *VantagePoint) known(d routeset.Dest, held *sample) cutoff.Known {
	if held == nil {
		return cutoff.Known{}
	}
	k := cutoff.Known{Route: held.Route, Heard: min(heardOf(v.Routes.Depth(d), held.source), len(held.Route.Hops))}
	if k.Heard >= routeset.OwnDepth-1 {
		k.Heard = len(k.Hops)
	}
	// The check that bore an import out came after it, unless it was of the route before.
	if held.source == routeset.Probed || !v.overImported.has(d) {
		k.At = held.At
	}
	return k
}

func heardOf(depth int, source routeset.Source) int {
	if depth == 0 && source == routeset.Probed {
		return routeset.OwnDepth
	}
	return depth
}

// attestCheck takes in a check that agrees with the stored route.
func (a *applier) attestCheck(vp *VantagePoint, d routeset.Dest, x Doubt) {
	depth := min(x.TTL, routeset.OwnDepth-1)
	if depth <= heardOf(vp.Routes.Depth(d), vp.Routes.Source(d)) || !a.Follows(roster.FourthVersion) {
		return
	}
	// Only a removal lets an import say that a path in a spell arrives.
	if vp.Routes.SetDepth(d, depth); vp.cuts.has(d) && x.Hop == a.table.Addr(d) && x.Manner != probe.Refused {
		a.endCut(vp, d, x.At)
	}
}

// attestTrace takes in a trace that has become its path's route.
func (a *applier) attestTrace(vp *VantagePoint, d routeset.Dest, t storedTrace) {
	if t.adopted == nil || !a.Follows(roster.FourthVersion) {
		return
	}
	before, r := vp.known(d, t.held), t.adopted.Route
	if t.imported {
		vp.Routes.SetDepth(d, vp.depthOfImport(d, t.held, before, r))
		return
	}
	depth := len(r.Hops)
	for !before.Whole() && r.Stop != route.Dark && depth > 1 && !measured(*t.adopted, depth) && (len(t.zones) > 0 || depth > before.Heard) {
		depth-- // it has only carried that hop over from the import
	}
	if depth == len(r.Hops) {
		depth = 0
	}
	vp.Routes.SetDepth(d, min(depth, routeset.OwnDepth-1))
	if len(t.moved) == 0 && !before.Stop.Broken() && alike(before.Route, r) {
		before = cutoff.Known{} // any break had been beyond its gap all along
	}
	a.followCut(vp, d, before, r, t.At)
}

// depthOfImport returns how much of an import, r, is borne out by the probes of the route that it replaces.
func (v *VantagePoint) depthOfImport(d routeset.Dest, held *sample, before cutoff.Known, r route.Route) (depth int) {
	switch {
	case held == nil:
		return 0
	case heardOf(v.Routes.Depth(d), held.source) == routeset.OwnDepth && alike(held.Route, r):
		return routeset.OwnDepth
	case before.Whole() && before.Heard > 0:
		return min(len(r.Hops), routeset.OwnDepth-1)
	}
	for ttl := 1; ttl <= before.Heard; ttl++ {
		if hop := before.Route.At(ttl); hop.Answers() && hop == r.At(ttl) {
			depth = ttl
		}
	}
	return depth
}

// weighImport sets an import aside if it ends otherwise than our own probes have shown. A reader does that for one that is older than the route.
func (s *State) weighImport(vp *VantagePoint, d routeset.Dest, held *sample, r *row) {
	if heardOf(vp.Routes.Depth(d), held.source) == 0 || !s.Follows(roster.FourthVersion) {
		return
	}
	if known := vp.known(d, held); r.follows(held) && !known.Admits(r.Route) {
		r.short, r.Mixed = true, true
	} else {
		r.weighed = known.Whole()
	}
}

// noGuess reports whether our own probes have shown what a change, to r, leaves behind, though the route that it replaces was imported.
func (v *VantagePoint) noGuess(d routeset.Dest, held *sample, r route.Route) bool {
	depth := v.Routes.Depth(d)
	return depth == routeset.OwnDepth || depth > 0 && r.Stop.Broken() && route.ReachOf(held.Route, r) == route.Short && v.known(d, held).Attests(r)
}
