package locate

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Finding is where a happening is.
type Finding struct {
	Cause event.Cause
	// Suspects are the addresses at or next to the likeliest places.
	Suspects []route.Addr
}

const mostAsked = 64

// Locate returns where the evidence points, and the hops that it wants to know about next time.
// What was found before stands until the evidence is clearly for something else.
func Locate(e Evidence, was Finding) (found Finding, ask []route.Addr) {
	all := e.Moves
	e.Moves = oneFamily(e.Moves, cmp.Or(was.Suspects...))
	s := newSurvey(&e)
	if len(s.spots) == 0 {
		return was, nil
	}
	v := verdict{s, s.contest(was.Cause)}
	found = Finding{Cause: v.cause(was.Cause)}
	if !found.Cause.Sure && !slices.Equal(found.Cause.Ends, was.Cause.Ends) { // a guess that led to another could go round in circles
		v.theories = s.contest(event.Cause{})
		found.Cause = v.cause(event.Cause{})
	}
	found.Suspects = v.suspects(found.Cause)
	likeliest := min(2, len(found.Suspects))
	twins := v.twins(all)
	found.Suspects = distinct(slices.Insert(found.Suspects, likeliest, twins...), event.MostSuspects)
	fresh := func(hop route.Addr) bool { return !slices.Contains(was.Suspects, hop) }
	if found.Cause.Equal(was.Cause) && !slices.ContainsFunc(found.Suspects[:min(likeliest+len(twins), len(found.Suspects))], fresh) {
		found.Suspects = was.Suspects
	}
	return found, v.questions()
}

// contest returns the theories around the spot that explains most, or one that was named before and is not far behind.
func (s *survey) contest(was event.Cause) []*theory {
	favoured := func(at *spot) float64 { return at.weight * (1 + one(s.names(was, at))) }
	lead := slices.MaxFunc(s.spots, func(a, b *spot) int { return cmp.Compare(favoured(a), favoured(b)) })
	theories := s.theories(s.rivals(lead))
	if best := theories[0].spot; best != lead {
		return s.theories(s.rivals(best))
	}
	return theories
}

// names reports whether a cause is a spot.
func (s *survey) names(c event.Cause, at *spot) bool {
	switch at.shape {
	case link:
		return c.Port() == at.hop
	case router:
		return c.Kind == event.RouterCause && s.routers.of(cmp.Or(c.Ends...))[0] == at.hop
	case border:
		return c.Kind == event.BorderCause && slices.Equal(c.ASes, at.border[:])
	case after:
		return c.Kind != event.RouterCause && !c.Port().Answers() && s.routers.of(cmp.Or(c.Ends...))[0] == at.hop
	}
	return false
}

func (v verdict) suspects(c event.Cause) []route.Addr {
	hops := []route.Addr{cmp.Or(c.Port(), cmp.Or(c.Ends...))}
	for _, t := range v.theories {
		if t.chance < v.theories[0].chance/100 {
			break
		}
		if hops = append(hops, v.address(t)); t.shape == border {
			near, _ := t.near.winner()
			hops = append(hops, near)
		}
	}
	return distinct(hops, event.MostSuspects)
}

// twins returns the emptied hops that explain moves which the likeliest theory does not: its other direction, family or links.
func (v verdict) twins(moves []Move) (hops []route.Addr) {
	moves = slices.Clone(moves)
	for i, hop := range slices.Concat([]route.Addr{v.address(v.theories[0])}, v.Emptied) {
		all := len(moves)
		moves = slices.DeleteFunc(moves, func(m Move) bool { return m.Old.Crosses(hop) || m.New.Crosses(hop) })
		if i > 0 && len(moves) < all {
			hops = append(hops, hop)
		}
	}
	return hops
}

// questions returns the hops whose use would tell the theories apart, those of the likeliest first.
func (v verdict) questions() []route.Addr {
	var hops []route.Addr
	for _, t := range v.theories {
		near, _ := t.near.winner()
		hops = append(hops, v.address(t), near)
	}
	hops = distinct(hops, mostAsked/2)
	for _, t := range v.theories {
		near, _ := t.near.winner()
		for _, more := range [...][]route.Addr{t.own.hops(), v.routers.of(v.address(t)), t.near.hops(), v.routers.of(near), t.next.hops()} {
			hops = append(hops, more[:min(len(more), mostAsked/8)]...)
		}
	}
	return distinct(hops, mostAsked)
}

// distinct returns the first so many different hops that answer.
func distinct(hops []route.Addr, most int) (out []route.Addr) {
	for _, hop := range hops {
		if hop.Answers() && len(out) < most && !slices.Contains(out, hop) {
			out = append(out, hop)
		}
	}
	return out
}
