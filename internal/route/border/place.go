package border

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Side is where a hop is, as seen from one border.
type Side uint8

// A hop that is silent or has no owner is on NoSide, and is passed over.
const (
	NoSide Side = iota
	Near
	Far
	Elsewhere
)

// Faces reports whether a route that goes from one side to the other has crossed the border.
func (s Side) Faces(other Side) bool { return s == Near && other == Far || s == Far && other == Near }

// Place is what paths can cross: some hops, the border with a neighbour, or one link of that.
type Place struct {
	Hops      []route.Addr
	Neighbour route.ASN
	Owners    Owners
	// Router has the addresses of the operator's router, if Hops are a link to the Neighbour.
	// Its far end may never answer, and the paths to that AS which vanish from this router then stand for the link's.
	Router []route.Addr
	// Hidden are the steps that cross it unseen.
	Hidden route.Crossings `cbor:",omitempty"`
}

// SideOf returns the side of the border with the Neighbour that a hop is on.
func (p *Place) SideOf(hop route.Addr) Side {
	switch as := p.Owners.Of(hop); {
	case slices.Contains(p.Router, hop):
		return Near
	case len(p.Hops) > 0 && hop.Answers():
		return Elsewhere
	case as == 0:
		return NoSide
	case as == p.Neighbour:
		return Far
	case p.Owners.Ours(as):
		return Near
	}
	return Elsewhere
}

// On returns how many hops of a route come before the place, or -1 if it does not cross it. A hop that repeats counts once.
func (p *Place) On(r route.Route, dest route.Addr) int {
	if _, at := p.Hidden.On(r); at >= 0 {
		return at
	}
	last, upTo := NoSide, 0
	for i, hop := range r.Hops {
		side := p.SideOf(hop)
		if slices.Contains(p.Hops, hop) || side.Faces(last) && !slices.Contains(r.Hops[:i], hop) {
			return i
		} else if side != NoSide && hop != dest {
			last, upTo = side, i+1
		}
	}
	if last.Faces(p.SideOfDest(dest)) && !r.Stop.Broken() {
		return upTo
	}
	return -1
}

// SideOfDest is SideOf for a destination.
func (p *Place) SideOfDest(dest route.Addr) Side {
	if p.Neighbour != 0 && p.Owners.Of(dest) == p.Neighbour {
		return Far
	}
	return p.SideOf(dest)
}
