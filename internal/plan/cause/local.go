package cause

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// A local address may be another router at each vantage point, so each has its own site there, and it is no mark.
// But a core can be numbered so too. The routes tell which it is: one network is left by the same links, whoever crosses it.

// exit is the link by which a route leaves a run of local hops. Its far end is Silent if that is the destination.
type exit struct{ last, next route.Addr }

// localNet is what a place's changes show of the run of local hops that it lies in.
type localNet struct {
	// left are those of its hops that the first change left.
	hops, left []route.Addr
	exits      []exit
}

// localRun returns the local hops of a route that no other address parts from one of them, and their exit if it was seen.
func localRun(r route.Route, hop, dest route.Addr) (hops []route.Addr, out exit) {
	for _, h := range r.Hops {
		switch {
		case !h.Answers():
		case h.Local() && h != dest:
			hops = append(hops, h)
		case !slices.Contains(hops, hop):
			hops = nil
		case h == dest:
			return hops, exit{last: hops[len(hops)-1]}
		default:
			return hops, exit{hops[len(hops)-1], h}
		}
	}
	if !slices.Contains(hops, hop) {
		return nil, out
	}
	return hops, out
}

func (n *localNet) add(c *Change, hop route.Addr) {
	hops, out := localRun(c.Old, hop, c.Dest)
	if n.hops == nil {
		n.left = c.Left()
	}
	detour, _ := localRun(c.New, c.Arrival(), c.Dest)
	for _, h := range slices.Concat(hops, detour) {
		n.hops = with(n.hops, h)
	}
	if out.last.Answers() {
		n.exits = with(n.exits, out)
	}
}

func overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(x T) bool { return slices.Contains(b, x) })
}

// sameLocalHop reports whether two places are one local hop, as two vantage points see it.
func (p *Place) sameLocalHop(o *Place) bool {
	cell := p.Cell
	cell.Only = o.Cell.Only
	return cell == o.Cell && p.Dark == o.Dark && overlap(p.local.exits, o.local.exits)
}

// leftLocalHop reports whether a place's paths have left another's local hop too.
func (p *Place) leftLocalHop(o *Place) bool {
	return slices.Contains(p.local.left, o.Cell.Hop) && overlap(p.local.exits, o.local.exits)
}

// Twin returns the cell of a change's vantage point at a local hop, if the cause has just moved others' paths off that very hop.
func (c Cause) Twin(ch *Change) (Cell, bool) {
	for _, p := range c {
		if len(p.local.exits) == 0 || !p.Cell.Wide() || p.Cell.Only == ch.VP || p.Dark != ch.Dark() || ch.At.Sub(p.Seen) > betweenASes || !p.Cell.Has(ch.Zone) {
			continue
		}
		if _, out := localRun(ch.Old, p.Cell.Hop, ch.Dest); slices.Contains(p.local.exits, out) {
			cell := p.Cell
			cell.Only = ch.VP
			return cell, true
		}
	}
	return Cell{}, false
}
