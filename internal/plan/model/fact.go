// Package model says where a path is at any time, from facts and switches alone. It knows of no event.
//
// Each Shard holds the facts of its own paths, and reports what they say of links as sums. The Pool adds those up
// into switches. A Board holds the switches, and its RouteAt places a path. Once shards and pool have nothing
// more to tell each other, the switches depend only on which facts there are, and not on when they came.
package model

import (
	"cmp"
	"encoding/binary"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Trace is a route as it was measured or imported.
type Trace struct {
	route.Route
	At route.Time
	// Carried holds the TTLs that were taken from an earlier trace, and so are no facts.
	Carried probe.TTLSet
	// Varying holds the hops that answered one TTL by turns.
	Varying  []route.Addr
	Imported bool
}

// Check is a probe at one TTL. Hop is route.Silent if nobody answered.
type Check struct {
	At  route.Time
	Hop route.Addr
	TTL uint8
}

// Class places a destination among the others. Its numbers must mean the same in every shard.
type Class struct{ Origin, Alike, Dest uint32 }

// Path is one path with its facts, each kind in the order of measurement.
type Path struct {
	VP     route.VP
	Class  Class
	Traces []Trace
	Checks []Check

	hops []route.Addr
}

// Way says how a link lies to its hop.
type Way uint8

const (
	// Into is the link whose far end has the hop's address.
	Into Way = iota
	// Across leads to the hop from another, with nothing answering between them.
	Across
	// Unseen leads from the hop to a router that does not answer.
	Unseen
	// Past stands for all the ways on from the hop, as a black hole cuts them.
	Past
)

// Link is what traffic can be off.
type Link struct {
	Hop route.Addr `cbor:"1,keyasint"`
	// From answers Span TTLs before Hop, on a link Across.
	From route.Addr `cbor:"2,keyasint"`
	// Scope stands for the vantage point, if Hop is a private address.
	Scope uint32 `cbor:"3,keyasint,omitempty"`
	Span  uint8  `cbor:"4,keyasint,omitempty"`
	Way   Way    `cbor:"5,keyasint,omitempty"`
}

func (l Link) String() string {
	return [...]string{Across: l.From.String() + ">", Past: ""}[l.Way] + l.Hop.String() + [...]string{Unseen: ">*", Past: ">"}[l.Way]
}

// Compare orders links.
func (l Link) Compare(o Link) int {
	if l.Hop != o.Hop {
		return l.Hop.Compare(o.Hop)
	}
	return cmp.Or(cmp.Compare(l.Way, o.Way), l.From.Compare(o.From), cmp.Compare(l.Span, o.Span), cmp.Compare(l.Scope, o.Scope))
}

// leadsOn reports whether the link lies beyond its hop, whose own replies then say nothing of it.
func (l Link) leadsOn() bool { return l.Way == Unseen || l.Way == Past }

// liesAt reports whether a route from vp crosses the link, with its hop at a TTL.
func (l Link) liesAt(vp route.VP, r route.Route, ttl int) bool {
	switch {
	case r.At(ttl) != l.Hop || l.Scope != 0 && l.Scope != hashVP(vp):
		return false
	case l.Way == Across:
		return r.At(ttl-int(l.Span)) == l.From
	case l.Way == Unseen:
		return ttl < len(r.Hops) && !r.Hops[ttl].Answers()
	case l.Way == Past:
		return ttl < len(r.Hops) || r.Stop == route.Gap
	}
	return true
}

// on returns the TTL at which a route from vp crosses the link, or 0.
func (l Link) on(vp route.VP, r route.Route) int {
	if ttl := slices.Index(r.Hops, l.Hop) + 1; ttl > 0 && l.liesAt(vp, r, ttl) {
		return ttl
	}
	return 0
}

func scoped(vp route.VP, l Link) Link {
	if l.Hop.Local() {
		l.Scope = hashVP(vp)
	}
	return l
}

// linksLeft returns the links, any one of which would explain a zone of the route next.
func linksLeft(vp route.VP, z route.Zone, next route.Route) (links []Link) {
	add := func(l Link) {
		if l = scoped(vp, l); l.Hop.Answers() && l.on(vp, next) == 0 && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	if next.Stop == route.Dark && len(z.New) == 0 && z.Branch.Answers() {
		add(Link{Hop: z.Branch, Way: Past}) // packets that vanish say nothing of the links further on
		return links
	}
	for _, hop := range z.Old {
		add(Link{Hop: hop})
	}
	if last := len(route.Trim(z.Old)); last == 0 || last < len(z.Old) {
		from := z.Branch
		if last > 0 {
			from = z.Old[last-1]
		}
		add(Link{Hop: z.Join, From: from, Span: uint8(len(z.Old) - last + 1), Way: Across})
	}
	for i, before := 0, z.Branch; i < len(z.Old); i, before = i+1, z.Old[i] {
		if !z.Old[i].Answers() {
			add(Link{Hop: before, Way: Unseen})
		}
	}
	return links
}

func compareRoutes(a, b route.Route) int {
	return cmp.Or(slices.CompareFunc(a.Hops, b.Hops, route.Addr.Compare), cmp.Compare(a.Stop, b.Stop), cmp.Compare(a.Code, b.Code))
}

// compareTraces leaves no tie to the order of arrival. An import comes before our own trace of the same moment.
func compareTraces(a, b Trace) int {
	return cmp.Or(cmp.Compare(a.At, b.At), one(b.Imported)-one(a.Imported), compareRoutes(a.Route, b.Route),
		cmp.Compare(a.Carried, b.Carried), slices.CompareFunc(a.Varying, b.Varying, route.Addr.Compare))
}

func compareChecks(a, b Check) int {
	if a.At != b.At {
		return cmp.Compare(a.At, b.At)
	}
	return cmp.Or(cmp.Compare(a.TTL, b.TTL), a.Hop.Compare(b.Hop))
}

// mend returns the traces with the hops that each missed carried over from those before it.
func mend(traces []Trace) []Trace {
	mended := slices.Clone(traces)
	for i := range mended {
		t := &mended[i]
		for j := i - 1; j >= 0 && (t.Crosses(route.Silent) || t.Stop == route.Gap); j-- {
			filled := route.Fill(mended[j].Route, route.Trace{Route: t.Route}, route.Diff(mended[j].Route, t.Route))
			for k, d := range filled.Details {
				if d.Carried {
					t.Route = filled.Route
					t.Carried.Add(k + 1)
				}
			}
		}
	}
	return mended
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// mix is a hash that is the same on every machine.
func mix(h, x uint32) uint32 {
	v := (uint64(h)<<32 | uint64(x)) + 1
	v = (v ^ v>>32) * 0x9e3779b97f4a7c15
	return uint32((v ^ v>>29) * 0xbf58476d1ce4e5b9 >> 32)
}

func mixHops(h uint32, hops ...route.Addr) uint32 {
	for _, a := range hops {
		v := binary.LittleEndian.Uint64(a[:])*0x9e3779b97f4a7c15 ^ binary.LittleEndian.Uint64(a[8:])
		h = mix(h+uint32(v), uint32(v>>32))
	}
	return h
}

func hashVP(vp route.VP) (h uint32) {
	for i := range len(vp) {
		h = mix(h, uint32(vp[i]))
	}
	return h | 1
}
