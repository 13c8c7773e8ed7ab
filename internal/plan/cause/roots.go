package cause

import (
	"cmp"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
)

// Part is the places that have one root: the link or border whose loss or gain best explains them.
type Part struct {
	Root Mark
	// Share is that of the root's paths which have moved. All of a new link's have.
	Share float64
	Cause
	// ofPolicy says that the root is a border and no fault, and gain that it is a new one which has drawn paths from several others.
	ofPolicy, gain bool
}

// IsHole reports whether a part's packets vanish.
func (p Part) IsHole() bool { return p.Root == Mark{} }

// fair is the share of a hop's or border's paths that a cause there moves. One that merely lies on the way to it loses fewer.
// A slight share may be the beginning of a fair one.
const fair, slight = 0.15, 0.03

// Divide covers places with the fewest roots that the traffic bears out, and returns the largest part first.
// Those whose packets vanish are a part with no root. The rest are side effects, or too few of their paths have been traced.
func (c Cause) Divide(t Traffic) (parts []Part) {
	c.weigh()
	hole, rest := c.Sort((*Place).drops)
	for part, ok := rest.root(t); ok; part, ok = rest.root(t) {
		part.Cause, rest = rest.Sort(func(p *Place) bool { return p.has(part.Root) })
		part.ofPolicy = part.Root.IsBorder() && part.decided()
		part.gain = part.ofPolicy && part.Root.Joined && !part.leftOneBorder()
		parts = append(parts, part)
	}
	if hole.Settled() {
		i := slices.IndexFunc(parts, func(p Part) bool { return p.Paths() < hole.Paths() })
		if i < 0 {
			i = len(parts)
		}
		parts = slices.Insert(parts, i, Part{Cause: hole})
	}
	return parts
}

// root returns the mark with most paths × share, of those that can be a cause: a border, a dead link or a new one.
func (c Cause) root(t Traffic) (best Part, ok bool) {
	type tally struct {
		paths  float64
		traces int
		whole  bool
	}
	tallies := map[Mark]*tally{}
	var order []Mark
	for _, p := range c {
		for _, m := range p.order {
			whole := p.novel[m] || m == Mark{Hop: p.Cell.Hop} && p.dead() && p.Held != 0
			if !p.has(m) || !m.IsBorder() && !whole {
				continue
			}
			if tallies[m] == nil {
				tallies[m], order = &tally{}, append(order, m)
			}
			tallies[m].whole = tallies[m].whole || whole
		}
	}
	for _, p := range c {
		for _, m := range p.order {
			if n := tallies[m]; n != nil && p.has(m) {
				n.paths, n.traces = n.paths+p.share(m)*p.own(), n.traces+p.marks[m]
			}
		}
	}
	worth, most := map[Mark]float64{}, 0.0
	var roots []Part
	for _, m := range order {
		n, share := tallies[m], 0.0
		if n.whole {
			share = 1
		} else if t[m] > 0 {
			share = min(n.paths/float64(t[m]), 1)
		}
		if share >= fair && n.traces >= varied {
			roots, worth[m], most = append(roots, Part{Root: m, Share: share}), n.paths*share, max(most, n.paths*share)
		}
	}
	if roots = slices.DeleteFunc(roots, func(p Part) bool { return worth[p.Root] < common*most }); len(roots) == 0 {
		return best, false
	}
	// Of those that fit about as well, a loss explains its detour, and a border stands for all its links.
	return slices.MaxFunc(roots, func(a, b Part) int {
		return cmp.Or(cmp.Compare(one(!a.Root.Joined), one(!b.Root.Joined)), cmp.Compare(one(a.Root.IsBorder()), one(b.Root.IsBorder())), cmp.Compare(worth[a.Root], worth[b.Root]))
	}), true
}

// decided reports whether a part is a change of policy, and not a fault.
func (p Part) decided() bool {
	if p.Root.Joined {
		return p.Root.IsBorder() && p.share(func(at *Place) float64 { return one(at.dead()) }) < common
	}
	inUse := func(at *Place) float64 { return one(at.Cell.Wide() && at.on(p.Root.Border) && !at.dead()) }
	return p.policy() || p.share(inUse) > 0.2
}

// leftOneBorder reports whether nearly all of a part's paths have. A new border may then be only their detour.
func (p Part) leftOneBorder() bool {
	explains := p.explains()
	for m, paths := range explains {
		if m.IsBorder() && !m.Joined && paths >= common*explains[p.Root] {
			return true
		}
	}
	return false
}

// Core returns the places to which others may be tied, given a cause's parts. A change of policy has hundreds, of which some
// are there by chance, so those that lack its root draw none in after them.
func (c Cause) Core(parts []Part) Cause {
	if len(parts) > 0 && parts[0].ofPolicy {
		return parts[0].Cause
	}
	if wide, _ := c.Sort(func(p *Place) bool { return p.Cell.Wide() }); len(parts) > 0 && parts[0].IsHole() && 2*wide.Moved() > c.Moved() {
		return wide // its origins are those of many another event
	}
	return c
}

// Avoids reports whether the first of some parts is a new border that most of a cause's paths have neither come to nor come from.
// Nothing chooses again for the sake of a route that it does not take.
func (c Cause) Avoids(parts []Part, asOf func(route.Addr) route.ASN) bool {
	if len(parts) == 0 || !parts[0].gain {
		return false
	}
	return c.share(func(p *Place) float64 {
		return one(len(p.Traces) > 0 && !slices.ContainsFunc(p.Traces, func(t Change) bool { return !t.Avoids(parts[0].Root.Border, asOf) }))
	}) > most
}

// Strangers returns the sites of single origins that avoid the first of some parts, and to whose origins it has drawn no path.
// They were tied to it before it had a root, as they were found while its routers tried other ways.
func (c Cause) Strangers(parts []Part, asOf func(route.Addr) route.ASN) (strangers Cause) {
	if len(parts) == 0 || !parts[0].gain {
		return nil
	}
	theirs := parts[0].origins()
	strangers, _ = c.Sort(func(p *Place) bool { return !p.Cell.Wide() && !theirs[p.Cell.Origin] && Cause{p}.Avoids(parts, asOf) })
	return strangers
}

// ases returns those in which a part's root may lie.
func (p Part) ases() (ases []route.ASN) {
	if p.Root.IsBorder() {
		return p.Root.Border[:]
	}
	for _, at := range p.Cause {
		ases = with(with(ases, at.as), at.lostIn)
		for _, b := range at.borders {
			ases = with(with(ases, b[0]), b[1])
		}
	}
	return ases
}

// Explains reports whether most of a cause's paths have left or joined a part's border, and can have moved with the others.
func (r Pace) Explains(part Part, c Cause) bool {
	// Two links of one border may fail one after the other.
	return r.fits(part, c) && (c.share(func(p *Place) float64 { return one(p.dead()) }) <= most || part.decided())
}

// Claims reports whether a part is a better cause of a place than the first of the parts that has it.
// If it lacks that one's root and came well after it, even a link that may have failed by itself is nearer to its own border.
func (r Pace) Claims(part Part, p *Place, parts []Part) bool {
	if len(parts) > 0 && slices.Contains(parts[0].Cause, p) {
		return false
	}
	return r.Explains(part, Cause{p}) || len(parts) > 0 && r.fits(part, Cause{p}) && p.Seen.Sub(parts[0].Seen()) > atOnce
}

func (r Pace) fits(part Part, c Cause) bool {
	// A path that was never traced onto the detour shows the border as lost when that detour fails.
	has := func(p *Place) float64 {
		return p.share(part.Root) * one(!p.drops() && (part.Root.Joined || !part.leadsTo(p, fair)))
	}
	if !part.Root.IsBorder() || c.share(func(p *Place) float64 { return p.share(part.Root) }) <= most || c.share(has) <= most {
		return false
	}
	// A small part may be found long after the rest, but not long before.
	inTime := r.InTime(c, part.Cause, betweenASes) || 3*c.Moved() < part.Moved() && c.Seen() > part.Seen() && r.InTime(c, part.Cause, inTheDark)
	return inTime && (part.Share >= common || !c.strange(part.Cause, c.Seen().Sub(part.Seen()).Abs()))
}

// Place notes in each site of a cause where it lies, given its parts, and reports whether that has changed.
func (c Cause) Place(parts []Part) (changed bool) {
	var gained *atlas.Border
	if len(parts) > 0 && parts[0].gain {
		gained = new(parts[0].Root.Border)
	}
	for _, p := range c {
		if (p.Gained == nil) != (gained == nil) || gained != nil && *p.Gained != *gained {
			changed, p.Gained = true, gained
		}
		bordered := len(parts) > 0 && parts[0].Root.IsBorder() && p.has(parts[0].Root)
		at := bordered && !parts[0].Root.Joined && p.on(parts[0].Root.Border)
		way := bordered && !at && (!p.Cell.Wide() || !p.Empty())
		changed, p.AtRoot, p.OnTheWay = changed || p.AtRoot != at || p.OnTheWay != way, at, way
	}
	return changed
}

// leadsTo reports whether a cause has moved over a share of some place's paths onto another's hop.
func (c Cause) leadsTo(p *Place, share float64) bool {
	return slices.ContainsFunc(c, func(o *Place) bool { return o.share(Mark{Hop: p.Cell.Hop, Joined: true}) > share })
}

// Strays returns those of some places that a change of policy does not explain, though enough of their paths have been traced.
func (r Pace) Strays(part Part, c Cause, tracked int) (strays Cause) {
	if !part.Root.IsBorder() || !part.decided() {
		return nil
	}
	paths, theirs := part.Paths(), sync.OnceValue(part.origins)
	for _, p := range c {
		if own := (Cause{p}); p.changes >= varied && p.share(part.Root) < 1-most && !own.cuts() && 400*p.own() > paths && r.Ripple(own, part, theirs(), tracked) == Unrelated {
			strays = append(strays, p)
		}
	}
	return strays
}

// Apart reports whether two parts are two happenings, given that no more than some share of one's paths has the other's root.
// Links of one AS may all be one router's. But a change of policy explains no other root, unless that is its ripple.
func (r Pace) Apart(a, b Part, overlap float64, tracked int) bool {
	if a.Moved() < b.Moved() {
		a, b = b, a
	}
	oneAS := slices.ContainsFunc(a.ases(), func(as route.ASN) bool { return as != 0 && slices.Contains(b.ases(), as) })
	has := func(a, b Part) bool { return a.share(func(p *Place) float64 { return p.share(b.Root) }) > overlap }
	switch {
	case a.IsHole() != b.IsHole() && (a.reroutesBeside(b.Cause) || b.reroutesBeside(a.Cause)):
		return !r.Together(a.Cause, b.Cause) // even in one AS
	case (oneAS || a.Cause[0].as == 0 || b.Cause[0].as == 0) && !a.decided() && !b.decided():
		return false
	case a.IsHole() || b.IsHole():
		return !r.Together(a.Cause, b.Cause)
	}
	return !has(a, b) && !has(b, a) && r.Ripple(b.Cause, a, a.origins(), tracked) == Unrelated
}
