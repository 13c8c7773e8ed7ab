package locate

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// hasRival reports whether another happening gives the same replies as a theory. However rare that is, the theory is then a guess.
func (v verdict) hasRival(t *theory) bool {
	return v.mayLieBeyond(t) || v.mayBeDrawnAway(t) || v.mayBeDeadRouter(t) || v.mayBeDetour(t) || v.mayBeHidden(t) || v.mayBeWithdrawn(t)
}

// mayLieBeyond reports whether the packets that vanish after a router were all bound for one other. The link between
// the two may then lose them, or the other as they come in, and no reply would differ.
func (v verdict) mayLieBeyond(t *theory) bool {
	if t.shape != router || t.deed != vanished {
		return false
	}
	next, _ := t.next.winner()
	return !slices.ContainsFunc(t.next.hops(), func(hop route.Addr) bool { return hop.Answers() && !v.routers.same(hop, next) })
}

// allMoves is the share that counts as all, since a few traces are of routers converging.
const allMoves = 0.95

// mayBeDrawnAway reports whether a link's paths have all gone to one that no route had, and no packet was seen lost.
// That one may be new, and no reply would differ.
func (v verdict) mayBeDrawnAway(t *theory) bool {
	return t.shape == link && t.deed == left && v.cut == 0 && slices.ContainsFunc(v.theories, func(o *theory) bool {
		return o.shape == link && o.deed == joined && !v.known(o.hop) && o.weight+v.likewise(o.spot) >= allMoves*t.weight
	})
}

// mayBeDeadRouter reports whether most paths that left a link or a border crossed a router which nothing has passed since.
// Several such may be one, whose addresses nothing has tied together.
func (v verdict) mayBeDeadRouter(t *theory) bool {
	if t.shape == router || t.deed != left {
		return false
	}
	dead := slices.DeleteFunc(slices.Clone(v.theories), func(o *theory) bool { return o.shape != router || o.deed != left || v.passed(o.hop) })
	return slices.ContainsFunc(dead, func(o *theory) bool { return o.weight >= mostMoves*t.weight }) || allMoves <= v.shareOf(t, func(move int) bool {
		return slices.ContainsFunc(dead, func(o *theory) bool { return slices.Contains(o.moves, move) })
	})
}

// mayBeDetour reports whether a failure that traces do not show may have sent paths to the link that they have joined:
// it was in use before, or many of them have left the same silent hop.
func (v verdict) mayBeDetour(t *theory) bool {
	return t.shape == link && t.deed == joined && (v.known(t.hop) || slices.ContainsFunc(v.theories, func(o *theory) bool {
		return o.deed == left && (o.shape == after || o.shape == before) && o.weight >= t.weight/2
	}))
}

// mayBeHidden reports whether a link's paths now come from the same hop to another port, with nothing to be seen on the way,
// in an AS that shows few hops. Any link or router in a tunnel between the two would do that.
func (v verdict) mayBeHidden(t *theory) bool {
	return t.shape == link && t.deed == left && v.depths[v.ASOf(t.hop)] <= tunnelDepth && mostMoves <= v.shareOf(t, func(move int) bool {
		z := v.Moves[move].Zone
		return len(z.Left()) == 1 && len(z.Joined()) == 1
	})
}

// mayBeWithdrawn reports whether a border's paths are cut off. Any failure behind it that withdraws their routes empties it too.
func (v verdict) mayBeWithdrawn(t *theory) bool { return t.shape == border && v.cut > 0.5 }

// shareOf returns that of a theory's moves for which something holds.
func (v verdict) shareOf(t *theory, holds func(move int) bool) (share float64) {
	for _, i := range t.moves {
		share += v.weights[i] * one(holds(i)) / t.weight
	}
	return share
}
