package digest

import (
	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// basis is what says whether a path gets through.
type basis uint8

const (
	// guessed paths have nothing but other paths' traces.
	guessed basis = iota
	// checked paths had a probe refused, or passed on by a hop that is new to them.
	checked
	traced
)

func (m move) basisOf(p *api.Path) basis {
	ttl := int(p.GetProof().GetTtl())
	hop, _ := route.ParseAddr(p.GetProof().GetHop())
	switch {
	case m.known && !p.GetNewRoute().GetPredicted():
		return traced
	case ttl > 0 && (m.new.Route.Refuses(ttl) || !m.broken() && !m.old.Route.Crosses(hop)):
		return checked
	}
	return guessed
}

// trust returns the share of the paths that are only predicted to be cut off which may be counted so.
// The predictions rest on the whole event, and the sample may be one customer's. So no larger part of its guessed paths
// counts than was found cut off among its own traced ones or, failing any, its checked ones.
func (s Sample) trust() float64 {
	var all, broken [traced + 1]float64
	for _, m := range s.Even() {
		if m.fades() {
			continue
		}
		if all[m.basis]++; m.broken() || m.outage && m.basis != guessed {
			broken[m.basis]++
		}
	}
	for _, b := range [...]basis{traced, checked} {
		if all[b] > 0 && broken[guessed] > 0 {
			return min(broken[b]/all[b]*all[guessed]/broken[guessed], 1)
		}
	}
	return 1
}

// lost returns for how much of an unreachable path one counts.
func (m move) lost(trust float64) float64 {
	switch {
	case m.since == cutOff:
		return 1
	case m.since != 0 || !m.broken():
		return 0
	case m.basis == guessed:
		return trust
	}
	return 1
}
