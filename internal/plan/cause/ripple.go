package cause

import (
	"maps"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
)

// When a border is lost, the ASes at its ends choose again for the origins behind it, and so do their neighbours.
// That ripple moves paths which never crossed it.

// Kinship is how well a cause fits as another's ripple.
type Kinship uint8

const (
	// Unrelated causes have nothing in common but the time.
	Unrelated Kinship = iota
	// Possible is too little to join two causes, and too much to part them.
	Possible
	// Likely will do for a few paths, and Plain for many.
	Likely
	Plain
)

// Origins is a set of them.
type Origins map[atlas.Origin]bool

// Ripple judges whether a cause is a side effect of a part, which has moved paths to some of so many tracked origins.
func (r Pace) Ripple(c Cause, of Part, theirs Origins, tracked int) Kinship {
	if !of.Root.IsBorder() || 3*c.Moved() > of.Moved() || c.cuts() || c.draws() || !r.InTime(c, of.Cause, betweenASes) {
		return Unrelated
	}
	near, far := of.Root.Border[0], of.Root.Border[1]
	toEnd := c.share(func(p *Place) float64 { return one(p.Cell.Origin.AS() == near || p.Cell.Origin.AS() == far) }) > most
	atEnd := !of.Root.Joined && (toEnd || c.share(func(p *Place) float64 { return float64(max(p.turns[near], p.turns[far])) / float64(max(p.changes, 1)) }) > most)
	// While routers converge, a path may leave one detour for another.
	again := c.share(func(p *Place) float64 { return one(of.leadsTo(p, 0)) }) > most
	own, shared := c.origins(), 0.0
	for o := range own {
		if theirs[o] {
			shared++
		}
	}
	// Large origins are in every event, so an origin's chance of being in this one is far above its share of origins.
	const unlikely = 1e-4
	chance := math.Sqrt(float64(len(theirs)) / float64(max(tracked, len(theirs), 1)))
	nested := shared >= common*float64(len(own))
	telling := nested && (toEnd || math.Pow(chance, shared) < unlikely)
	switch {
	case telling && (atEnd || again && !c.Failed()):
		return Plain
	case telling, nested && (atEnd || again), atEnd && len(own) >= 3 && of.Share >= common:
		if 50*c.Moved() < of.Moved() || nested && atEnd {
			return Likely
		}
	}
	if atEnd && (50*c.Moved() < of.Moved() || shared > chance*float64(len(own))) || telling && 10*c.Moved() < of.Moved() {
		return Possible
	}
	return Unrelated
}

// cuts reports whether most of a cause's paths no longer get through.
func (c Cause) cuts() bool {
	return c.share(func(p *Place) float64 { return float64(p.breaks) / float64(max(p.changes, 1)) }) > 0.5
}

// draws reports whether a good part of a cause's paths have joined a border that no route had crossed.
func (c Cause) draws() bool {
	return c.share(func(p *Place) float64 {
		return one(slices.ContainsFunc(p.order, func(m Mark) bool { return m.IsBorder() && p.novel[m] && p.has(m) }))
	}) > 1-most
}

func (c Cause) origins() Origins {
	all := Origins{}
	for _, p := range c {
		maps.Copy(all, p.Origins)
	}
	return all
}
