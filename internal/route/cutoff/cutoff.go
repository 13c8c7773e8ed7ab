// Package cutoff says when a path was cut off, and where, by our own probes alone. journal/stored-spells.md has the reasons.
package cutoff

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// LeastSpell is how far apart two traces must find a path cut off to confirm it. Routers take some seconds to converge.
const LeastSpell = 5 * time.Second

// Break is where packets go no further.
type Break struct {
	// After is the last hop that answers, or the lowest of a loop.
	After route.Addr
	// Beside is the first router that is lost or, if packets are refused or loop, the hop before After.
	Beside  route.Addr
	Refused bool
	// AtEnd says that every router is passed, so that it may only be a host that is down.
	AtEnd bool
}

// Spell is a time in which a path's traces stopped short of its usual route.
type Spell struct {
	// Through is the last of our probes that is known to have got through, or zero. The outage began between it and From.
	// From and Traced are the first and last traces that did not, and To the next that did, or zero.
	Through, From, Traced, To route.Time
	// Usual has as much of that route as shows whether another gets as far.
	Usual route.Route
	// Way is the whole usual route, and Short that of the last trace.
	Way, Short route.Route
	// Break is that of the last trace.
	Break
	// Guess says that our probes never got further: the usual route is only an import's, or there is none.
	// Faint says that, or that it may only be a router that is short of replies. It takes an event to tell.
	Guess, Faint bool
	Event        uint64
}

// Confirmed reports whether a second trace has borne the first out.
func (s Spell) Confirmed() bool { return s.Traced.Sub(s.From) >= LeastSpell }

// Outside returns the parts of a spell that lie outside the times in which its path was not probed. A time with no end goes on.
// A part after one counts only if a trace has found the path cut off since, because it may have been back for long.
func (s Spell) Outside(gaps []route.Span) (parts []Spell) {
	for _, g := range slices.SortedFunc(slices.Values(gaps), func(a, b route.Span) int { return cmp.Compare(a.From, b.From) }) {
		if g.To != 0 && g.To <= s.From || s.To != 0 && g.From >= s.To {
			continue
		}
		if g.From > s.From {
			part := s
			part.To = g.From
			parts = append(parts, part)
		}
		if s.From = g.To; g.To == 0 || s.Traced < g.To {
			return parts
		}
	}
	return append(parts, s)
}

// HasUsual reports whether any route is known on which the path got further.
func (s Spell) HasUsual() bool { return len(s.Usual.Hops) > 0 }

// Counts reports whether the path is taken to be cut off.
func (s Spell) Counts() bool { return !s.Faint || s.Event != 0 && s.HasUsual() }

// End returns a copy of as much of a usual route as route.ReachOf needs.
func End(usual route.Route) route.Route {
	if usual.Stop == route.Reached {
		usual.Hops = []route.Addr{usual.Last()}
	}
	return usual.Clone()
}

// lostRouters returns those of the usual route that answer, beyond the last that a short one has too.
func lostRouters(usual, short route.Route) []route.Addr {
	kept := 0
	for i, hop := range usual.Hops {
		if hop.Answers() && short.Crosses(hop) {
			kept = i + 1
		}
	}
	lost := usual.Hops[kept:]
	if usual.Stop == route.Reached && len(lost) > 0 {
		lost = lost[:len(lost)-1]
	}
	return slices.DeleteFunc(slices.Clone(lost), func(hop route.Addr) bool { return !hop.Answers() })
}

func breakOf(usual, short route.Route) Break {
	lost := lostRouters(usual, short)
	b := Break{After: short.Last(), Beside: short.Last(), Refused: short.Stop == route.Unreachable || short.Stop == route.Loop}
	if b.AtEnd = len(lost) == 0 && short.Stop != route.Loop; !b.Refused {
		if len(lost) > 0 {
			b.Beside = lost[0]
		}
		return b
	}
	if short.Stop == route.Loop && b.After.Answers() { // a trace may end anywhere in it
		for _, hop := range short.Hops[slices.Index(short.Hops, b.After):] {
			if hop.Answers() && hop.Compare(b.After) < 0 {
				b.After = hop
			}
		}
	}
	if b.Beside = route.Silent; slices.Index(short.Hops, b.After) > 0 {
		b.Beside = short.Hops[slices.Index(short.Hops, b.After)-1]
	}
	return b
}

// faint is for destinations that never answer. Their last router rations its replies and its refusals, so neither tells much.
func faint(usual, short route.Route) bool {
	return usual.Stop != route.Reached && (route.BreaksBeyondGap(usual, short) || short.Stop == route.Dark && len(lostRouters(usual, short)) < 2)
}

// Path is one that is, or was, cut off.
type Path struct {
	VP     route.VP
	Dest   route.Addr
	Origin route.ASN
	// Spell has the latest event that reports the path, if any does. Earlier is another that did in the same spell.
	Spell
	Earlier uint64
	// Paths is how many it stands for, which is over 1 in a sample. Weight is that of them all.
	Paths  uint32
	Weight float64
}

// Set is some such paths.
type Set struct {
	Paths []Path
	// LostAt is the latest time at which a shard lost its data, and with it the usual routes of its paths.
	LostAt route.Time
}
