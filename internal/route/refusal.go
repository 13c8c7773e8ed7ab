package route

// Refuses reports whether a probe with this TTL should draw an unreachable message.
func (r Route) Refuses(ttl int) bool { return r.Stop == Unreachable && ttl >= len(r.Hops) }

// BreaksBeyondGap reports whether next follows a route that ended in silence, and is then refused or loops.
func BreaksBeyondGap(prev, next Route) bool {
	broken := next.Stop == Unreachable || next.Stop == Loop && next.At(len(prev.Hops)+1).Answers()
	return prev.Stop == Gap && broken && len(prev.Hops) > 0 && len(next.Hops) > len(prev.Hops) && len(Diff(prev, next)) == 0
}

// Moves is Diff for routes between which a path is known to have changed, so that a break beyond a gap was not merely missed before.
func Moves(prev, next Route) []Zone {
	if n := len(prev.Hops); BreaksBeyondGap(prev, next) {
		return []Zone{{Branch: prev.Last(), New: next.Hops[n:], OldAt: n, NewAt: n}}
	}
	return Diff(prev, next)
}

// LacksRefusal reports whether a dark route is a refused one without its last hop. Routers ration refusals, so which trace has it is chance.
func LacksRefusal(dark, refused Route) bool {
	if dark.Stop != Dark || refused.Stop != Unreachable || len(refused.Hops) == 0 {
		return false
	}
	return len(Diff(dark, Route{Hops: Trim(refused.Hops[:len(refused.Hops)-1]), Stop: Dark})) == 0
}
