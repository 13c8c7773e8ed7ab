package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
)

// guesser predicts the new route of a path that has not been traced on it. seen may have no TTL.
type guesser func(book *detour.Book, path detour.Path, seen Doubt) Served

func likeliest(kin *detour.Kin) guesser {
	return func(book *detour.Book, path detour.Path, seen Doubt) Served {
		path.TTL, path.Hop = seen.TTL, seen.Hop
		if guess, ok := kin.Predict(book, path); ok {
			return predicted(guess)
		}
		return Served{}
	}
}

// guessNew is the guesser for answers. The path's own check outranks any other path's trace,
// and it gives no route rather than one that may be wrong about an outage.
func guessNew(book *detour.Book, path detour.Path, seen Doubt) Served {
	path.TTL, path.Hop = seen.TTL, seen.Hop
	guess, ok := book.Predict(path)
	ok = ok && !seen.rulesOut(guess.Route)
	switch {
	case seen.Manner == probe.Refused && !ok:
		return predicted(refusal(seen, path.Old, guess.Route))
	case !ok, guess.Disputed && seen.Manner != probe.Refused && (guess.Stop.Broken() || guess.CheckedTTL == 0):
		return Served{}
	}
	return predicted(guess)
}

// rulesOut reports whether the path cannot have been on a route when it drew this reply.
func (x Doubt) rulesOut(r route.Route) bool {
	switch {
	case x.TTL == 0:
		return false
	case x.Manner == probe.Refused:
		return !r.Refuses(x.TTL) || r.Expect(x.TTL) != x.Hop
	}
	return differs(r, x) || x.Manner == probe.Admitted && r.Refuses(x.TTL)
}

// refusal returns the route that a refused check shows: the first of some ways as far as the hop that refused, or else that hop alone.
func refusal(x Doubt, ways ...route.Route) detour.Prediction {
	hops := append(make([]route.Addr, min(x.TTL, route.MaxHops)-1), x.Hop)
	for _, way := range ways {
		if i := slices.Index(way.Hops, x.Hop); i >= 0 && i < x.TTL {
			hops = slices.Clone(way.Hops[:i+1])
			break
		}
	}
	return detour.Prediction{Route: route.Route{Hops: hops, Stop: route.Unreachable}, CheckedTTL: x.TTL}
}
