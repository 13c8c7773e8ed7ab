package digest

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// mostHit is how many names fit in a headline.
const mostHit = 3

// Effect sums up a round from its impact, of which so many paths were read, and from the first ranking that names anyone.
func Effect(round uint32, all *api.Impact, sampled uint32, rankings ...[]*api.Share) *api.Effect {
	x := &api.Effect{
		Round: round, Paths: all.GetPaths(), Unreachable: all.GetUnreachable(), Unknown: all.GetUnknown(), Sampled: sampled,
		RttBeforeMs: all.GetRttBeforeMs(), RttAfterMs: all.GetRttAfterMs(), Timed: all.GetTimed(), Slower: all.GetSlower(), Measured: all.GetMeasured(),
	}
	if all.GetMinutesApart() > 0 {
		x.MinutesApart = new(all.GetMinutesApart())
	}
	for _, shares := range rankings {
		if len(x.Hit) == 0 {
			x.Hit = shares[:min(mostHit, len(shares))]
		}
	}
	switch {
	case x.Unreachable > 0:
		x.Harm = api.Harm_HARM_UNREACHABLE
	case 2*x.Unknown > x.Paths || x.Paths == 0: // they may yet prove to be unreachable
	case timing{x.RttBeforeMs, x.RttAfterMs}.slower() && x.GetMinutesApart() == 0 && x.GetSlower().GetMinutesApart() == 0:
		x.Harm = api.Harm_HARM_SLOWER
	default:
		x.Harm = api.Harm_HARM_REROUTED
	}
	return x
}

// EffectOf is Effect for an event whose ranking is at hand.
func (s Sample) EffectOf(res *api.GetEventResponse) *api.Effect {
	e := res.GetEvent()
	x := Effect(e.GetRound(), s.Impact(e.GetTally().GetReported()), uint32(len(s)), res.GetTopLabels(), res.GetTopOrigins(), res.GetTopVantagePoints())
	share, trust := s.shares(x.Paths), s.trust()
	count := func(part func(*move) float64) *uint32 {
		var paths float64
		for i := range s {
			paths += part(&s[i]) * share(&s[i])
		}
		if paths == 0 {
			return nil
		}
		return new(whole(paths))
	}
	one := map[bool]float64{true: 1}
	x.Healed = count(func(m *move) float64 { return one[m.healed] })
	x.AlreadyUnreachable = count(func(m *move) float64 { return one[m.earlier != nil && m.lost(1) == 0] })
	x.NeverAnswered = count(func(m *move) float64 { return one[m.onlyUnheard()] * m.lost(trust) })
	return x
}

// onlyUnheard reports whether silence is all that speaks for an outage of a path whose destination never answered.
// A router that has run out of replies looks the same.
func (m move) onlyUnheard() bool {
	stop := cmp.Or(m.cut, &m.new.Route).Stop
	return len(m.usual.Hops) > 0 && m.usual.Stop != route.Reached && stop != route.Unreachable && stop != route.Loop
}

// CutOff ranks the labels or, failing those, the origins or vantage points by their unreachable paths.
// Those with the most moved paths may have lost none. The sample stands for so many paths.
func (s Sample) CutOff(paths uint32, dir Directory) (hit []*api.Share) {
	share := s.shares(paths)
	spelt := wire.Spellings{}
	for _, m := range s {
		if m.lost(1) > 0 {
			for key, value := range dir.Labels(m.dest) {
				spelt.Note(wire.FoldLabel(key+"="+value), key+"="+value)
			}
		}
	}
	for _, namesOf := range []func(move) []string{dir.labelsOf, dir.originOf, vantagePointOf} {
		for name, group := range s.groups(namesOf) {
			var lost, weight float64
			trust := group.trust()
			for i, m := range group {
				n := m.lost(trust) * share(&group[i])
				lost, weight = lost+n, weight+n*dir.Weight(m.dest)
			}
			if n := whole(lost); n > 0 {
				hit = append(hit, &api.Share{Name: cmp.Or(spelt[name], name), Paths: n, Weight: weight})
			}
		}
		if len(hit) > 0 {
			break
		}
	}
	slices.SortFunc(hit, func(a, b *api.Share) int {
		return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(b.Paths, a.Paths), cmp.Compare(a.Name, b.Name))
	})
	return hit[:min(mostHit, len(hit))]
}

// UnreachableShare returns how much of the weight of so many paths no longer arrives.
func (s Sample) UnreachableShare(paths uint32, weight func(route.Addr) float64) float64 {
	var all, broken float64
	trust, share := s.trust(), s.shares(paths)
	for i, m := range s {
		w := weight(m.dest) * share(&s[i])
		all, broken = all+w, broken+w*m.lost(trust)
	}
	if broken == 0 {
		return 0
	}
	return broken / all
}

// Avoiding estimates how many of so many paths crossed none of some hops, before the round or in it.
func (s Sample) Avoiding(paths uint32, hops []route.Addr) uint32 {
	off, share := 0.0, s.shares(paths)
	for i, m := range s {
		if len(m.usual.Hops) > 0 && !slices.ContainsFunc(hops, m.usual.Crosses) && !slices.ContainsFunc(hops, m.new.Route.Crosses) {
			off += share(&s[i])
		}
	}
	return whole(off)
}
