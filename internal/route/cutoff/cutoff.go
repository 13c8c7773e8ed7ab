// Package cutoff says when a path was cut off, and where, by its own traces alone. journal/set-of-cut-paths.md has the reasons.
package cutoff

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// LeastSpell is how far apart two traces must find a path cut off to confirm it. Routers take some seconds to converge.
const LeastSpell = 5 * time.Second

// Trace is a route that a path was found on.
type Trace struct {
	route.Route
	At route.Time
	// Imported says that another tool measured it, and Correcting that the route before may have been a stale import.
	Imported, Correcting bool
	// Event is the one that its change was given to, or zero.
	Event uint64
}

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
	// Through is the last trace that got through, From and Traced the first and last that did not, and To the next that did, or zero.
	Through, From, Traced, To route.Time
	// Usual has as much of that route as shows whether another gets as far.
	Usual route.Route
	// Way is the whole usual route, and Short that of the last trace.
	Way, Short route.Route
	// Break is that of the last trace.
	Break
	// Faint says that it may only be a router that is short of replies, or an import that was out of date. It takes an event to tell.
	Faint bool
	Event uint64
}

// Confirmed reports whether a second trace has borne the first out.
func (s Spell) Confirmed() bool { return s.Traced.Sub(s.From) >= LeastSpell }

// Spells returns those of a path, given its traces in order. The first is taken for its usual route.
func Spells(traces []Trace) (spells []Spell) {
	var usual Trace
	var open *Spell
	corrects := false
	for i, t := range traces {
		// A prober calls a silence dark only beside a route that went further, which a cut one on another way did not.
		stillSilent := open != nil && t.Stop == route.Gap && usual.Stop == route.Reached
		switch reach := route.ReachOf(usual.Route, t.Route); {
		case i == 0, !t.Stop.Broken() && !stillSilent, reach == route.AsFar, open == nil && (t.Imported || reach == route.Untold):
			if open != nil {
				open.To, open = t.At, nil
			}
			usual = t
		case t.Imported:
		default:
			if open == nil {
				spells = append(spells, Spell{Through: usual.At, From: t.At, Usual: End(usual.Route), Way: usual.Route.Clone()})
				open, corrects = &spells[len(spells)-1], t.Correcting
			}
			open.Traced, open.Break, open.Faint = t.At, breakOf(usual.Route, t.Route), corrects || faint(usual.Route, t.Route)
			if open.Short = t.Route.Clone(); t.Event != 0 {
				open.Event = t.Event
			}
		}
	}
	return spells
}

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
