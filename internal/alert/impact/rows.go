package impact

import (
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
)

// placesOf returns which round's place each round is reported under. A flap has one row, unless its rounds were surely at different places.
// Addresses of different IP versions cannot show that: they may be one port's.
func placesOf(rounds []pastRound) func(pastRound) *api.Round {
	best := map[uint64]*api.Round{}
	for _, r := range rounds {
		if other := best[r.event.GetId()]; other == nil || certainty(r.GetCause()) > certainty(other.GetCause()) {
			best[r.event.GetId()] = r.Round
		}
	}
	return func(r pastRound) *api.Round {
		other := best[r.event.GetId()]
		if c := r.GetCause(); c.GetSure() && (isIPv6(c) == isIPv6(other.GetCause()) || isNamed(c)) {
			return r.Round
		}
		return other
	}
}

func certainty(c *api.Cause) (n int) {
	if c.GetSure() {
		n += 2
	}
	if isNamed(c) {
		n++
	}
	return n
}

func isNamed(c *api.Cause) bool {
	return slices.ContainsFunc(c.GetEnds(), func(end *api.Suspect) bool { return end.GetName() != "" && !end.GetRouterOnly() })
}

func isIPv6(c *api.Cause) bool {
	return slices.ContainsFunc(c.GetEnds(), func(end *api.Suspect) bool { return strings.Contains(end.GetAddress(), ":") })
}
