package route

// Reach says whether a path gets as far as it usually does.
type Reach uint8

const (
	// Untold means that the route does not show it.
	Untold Reach = iota
	// AsFar routes arrive, or end as the usual one does.
	AsFar
	// Short routes are cut off.
	Short
)

// Last returns the hop at which the route ends, or Silent if it has none.
func (r Route) Last() Addr { return r.At(len(r.Hops)) }

// ReachOf judges a route by the path's usual one, which may itself be broken, as at a firewall.
func ReachOf(usual, r Route) Reach {
	passesEnd := r.Last() == usual.Last() || usual.Last().Answers() && r.Crosses(usual.Last())
	endsOnTheWay := len(r.Hops) == 0 || usual.Crosses(r.Last())
	switch {
	case r.Stop == Reached || r.Stop == TooLong:
		return AsFar
	case r.Stop.Broken() && !usual.Stop.Broken(), r.Stop == Loop && usual.Stop == Unreachable:
		return Short
	case passesEnd:
		return AsFar
	case r.Stop == Gap && (endsOnTheWay || usual.Stop != Gap):
		return Untold
	case r.Stop == Gap:
		return AsFar
	case r.Stop == usual.Stop && r.Code == usual.Code && !endsOnTheWay && len(r.Hops) >= len(usual.Hops)-1:
		return Untold // it may end at the same router, which answers from another port
	case r.Stop == Dark && usual.Stop == Unreachable && r.Last() == usual.At(len(usual.Hops)-1) && len(Diff(usual, r)) > 1:
		return Untold // it has moved, and lacks only the refusal, which routers ration
	}
	return Short
}
