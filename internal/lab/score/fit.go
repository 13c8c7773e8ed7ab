package score

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
)

// fit is how well a served route gives the true one.
type fit struct {
	// exact goes by its hops alone, and among by its equal-cost choices too.
	exact, among bool
}

func (f fit) or(o fit) fit  { return fit{f.exact || o.exact, f.among || o.among} }
func (f fit) and(o fit) fit { return fit{f.exact && o.exact, f.among && o.among} }

// fitOf judges a route. Choices must hold the truth, and name only hops that some flow of the path could cross.
func fitOf(r *Served, truth network.Truth, crossable func() []route.Addr) fit {
	f := fit{exact: truth.Matches(r.Route)}
	if f.among = f.exact; !r.Predicted || len(r.Choices) == 0 {
		return f
	}
	nearest := r.Clone()
	for ttl, others := range r.Choices {
		if ttl < 1 || ttl > len(r.Hops) {
			return fit{exact: f.exact}
		}
		if i := slices.IndexFunc(others, func(hop route.Addr) bool { return truth.Admits(ttl, hop) }); i >= 0 {
			nearest.Hops[ttl-1] = others[i]
		}
	}
	if f.among = truth.Matches(nearest); f.among {
		possible := crossable()
		invented := func(hop route.Addr) bool { return hop.Answers() && !slices.Contains(possible, hop) }
		for ttl, others := range r.Choices {
			f.among = f.among && !invented(r.At(ttl)) && !slices.ContainsFunc(others, invented)
		}
	}
	return f
}

func (s *Scorer) fitAt(t time.Duration, p Path, r *Served) fit {
	return fitOf(r, s.routeAt(t, p), func() []route.Addr { return s.net.CrossableAt(t, p.VP, int(p.Dest)) })
}

// fitOld also accepts the route just before o, which is another only if a second event came while o converged.
func (s *Scorer) fitOld(o *occurrence, p *sampled, r *Served) fit {
	if r == nil {
		return fit{}
	}
	f := fitOf(r, p.old, func() []route.Addr { return s.net.CrossableBefore(o.Occurrence, p.VP, int(p.Dest)) })
	if f.exact {
		return f
	}
	return f.or(s.fitAt(o.At-1, p.Path, r))
}

// fitNew also accepts the route that a later event has moved the path to.
func (s *Scorer) fitNew(o *occurrence, p *sampled, r *Served, now time.Duration) fit {
	if r == nil {
		return fit{}
	}
	f := fitOf(r, p.new, func() []route.Addr { return s.net.CrossableAfter(o.Occurrence, p.VP, int(p.Dest)) })
	if f.exact || now < o.Converged() || p.old.Matches(r.Route) {
		return f
	}
	return f.or(s.fitAt(now, p.Path, r))
}
