package shard

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Some tools date a trace only to the second, so traces of one path may share a time. This file orders those by what they hold,
// and never by when they came. Storing and reading both go by it, so the current route is the last of its history.

// tier is the first thing by which traces of one time are ordered.
type tier uint8

// The values are stored.
const (
	asideTier tier = iota
	// lateTier has a prober's late traces, and the imports that format 1 ordered by their arrival. They keep that order.
	lateTier
	importTier
	probeTier
)

func tierOf(kind rowKind, source routeset.Source) tier {
	switch {
	case kind == asideRow:
		return asideTier
	case kind == lateRow:
		return lateTier
	case source == routeset.Probed:
		return probeTier
	}
	return importTier
}

// weigh puts the route that tells more later: one that has an end, and then one with more answers. A hash decides the rest.
// Weights are stored, so this must never change.
func weigh(r route.Route) uint64 {
	h, fullness := fnv.New64a(), bitIf(r.Stop != route.Gap, 1<<7)
	for _, hop := range r.Hops {
		h.Write(hop[:])
		fullness += bitIf(hop.Answers(), 1)
	}
	h.Write([]byte{byte(r.Stop), r.Code})
	return fullness<<56 | h.Sum64()&(1<<56-1)
}

// place is where a route stands in its path's history.
type place struct {
	at     route.Time
	tier   tier
	weight uint64
}

func placeOf(s *sample) place { return place{s.At, tierOf(adoptedRow, s.source), weigh(s.Route)} }

func (p place) compare(o place) int {
	return cmp.Or(cmp.Compare(p.at, o.at), cmp.Compare(p.tier, o.tier), cmp.Compare(p.weight, o.weight))
}

// follows reports whether s comes later in a history than o.
func (s *sample) follows(o *sample) bool {
	return s.At > o.At || s.At == o.At && placeOf(s).compare(placeOf(o)) > 0
}

// sorted orders the points, and makes one of those that have the same time and route.
func (t timeline) sorted() timeline {
	slices.SortStableFunc(t, func(a, b point) int { return cmp.Compare(a.At, b.At) })
	out, tied := t[:0], 0
	for _, p := range t {
		if p.tier = tierOf(p.kind, p.source); len(out) > 0 && out[tied].At != p.At {
			tied = len(out)
		}
		if i := slices.IndexFunc(out[tied:], func(o point) bool { return o.Route.Equal(p.Route) }); i >= 0 {
			out[tied+i] = merged(out[tied+i], p)
		} else {
			out = append(out, p)
		}
	}
	slices.SortStableFunc(out, func(a, b point) int {
		if order := cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.tier, b.tier)); order != 0 || a.tier == lateTier {
			return order
		}
		return cmp.Compare(weigh(a.Route), weigh(b.Route))
	})
	out.setAsideShort()
	return out
}

// merged keeps the best that two copies of a trace have: the prober's own before an import, and details before none.
func merged(a, b point) point {
	if (a.kind == asideRow) != (b.kind == asideRow) {
		if a.kind == asideRow {
			a, b = b, a
		}
		if b.short && a.kind == importedRow { // it was imported again, when the route of its time was no longer at hand
			return b
		}
		return a
	}
	rank := [...]int{lateRow: 1, importedRow: 2, witnessed: 3} // an adopted row has the fate
	if cmp.Or(a.source.Compare(b.source), cmp.Compare(rank[a.kind], rank[b.kind])) > 0 {
		a, b = b, a
	}
	if own := a.source == routeset.Probed && a.kind != witnessed && len(a.Details) > 0; !own && richer(b.Details, a.Details) {
		a.Details = b.Details
	}
	if a.tier = max(a.tier, b.tier); a.kind != asideRow {
		a.short, a.weighed, a.borne = a.short && b.short, a.weighed && b.weighed, a.borne || b.borne // one that has been a route stays one
	}
	return a
}

func richer(a, b []route.Detail) bool {
	if len(a) == 0 || len(b) == 0 {
		return len(a) > 0
	}
	facts := func(details []route.Detail) (n uint64) {
		for _, d := range details {
			n += bitIf(d.RTT > 0, 1) + bitIf(len(d.Labels) > 0, 1) + bitIf(len(d.Others) > 0, 1)
		}
		return n
	}
	return cmp.Or(cmp.Compare(facts(a), facts(b)), cmp.Compare(fmt.Sprint(a), fmt.Sprint(b))) > 0
}
