package cutoff

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// converged is how long a break may wander while routers withdraw their routes.
const converged = 30 * time.Second

// Known is a path's route, with how far our own probes have borne it out.
type Known struct {
	route.Route
	// Heard counts the hops up to the last that has answered them. The rest are only an import's word.
	Heard int
	// At is when they last got that far, or zero if that is not known.
	At route.Time
}

// Traced returns a route that our own prober measured at a time.
func Traced(r route.Route, at route.Time) Known { return Known{r, len(r.Hops), at} }

// Whole reports whether our probes have seen where the route ends.
func (k Known) Whole() bool { return k.Heard >= len(k.Hops) }

// Attests reports whether our probes have got further than a route that stops short of this one.
func (k Known) Attests(short route.Route) bool {
	if k.Whole() {
		return len(k.Hops) > 0
	}
	return len(lostRouters(route.Route{Hops: k.Hops[:k.Heard]}, short)) > 0
}

// Admits reports whether an import may take the route's place. One that ends otherwise would hide an outage from the prober,
// which compares its traces with the stored route, or have it find one that never was.
func (k Known) Admits(imported route.Route) bool {
	if !k.Whole() {
		return imported.Stop == route.Reached || !k.Attests(imported)
	}
	return imported.Stop == k.Stop && (k.Stop == route.Reached || imported.Code == k.Code && imported.Last() == k.Last())
}

// Cut is all that it takes to follow a spell that goes on.
type Cut struct {
	// Usual is the route before it. It has no hops if none is known.
	Usual Known
	// Last is the route of the latest trace.
	Last         route.Route
	From, Traced route.Time
	// Event is the latest that one of its changes was given to.
	Event uint64
}

// Follow is the one rule by which spells begin and end. It takes a trace of our own prober, with the spell that the path was in,
// or else nil and its route before. It returns the spell that the path is now in, or nil, and whether the old one has ended.
func Follow(open *Cut, before Known, r route.Route, at route.Time) (_ *Cut, ended bool) {
	if open == nil {
		return begin(before, r, at), false
	}
	guess, last := !open.Usual.Attests(open.Last), Traced(open.Last, open.Traced)
	// A guess that nothing bears out is no part of the outage that comes before or after it.
	switch alone := open.Event == 0; {
	case open.endedBy(r):
		return nil, true
	case alone && guess && at.Sub(open.From) >= converged && last.Attests(r) && cutsOff(last.Route, r) && !faint(last.Route, r):
		return begin(last, r, at), true
	case alone && guess == open.Usual.Attests(r):
		return begin(open.Usual, r, at), true
	}
	next := *open
	next.Last, next.Traced = r, at
	return &next, false
}

func cutsOff(usual, r route.Route) bool {
	return r.Stop.Broken() && route.ReachOf(usual, r) == route.Short
}

// lost reports whether a route ends as no working one does. A refusal may be a firewall's usual answer.
func lost(r route.Route) bool { return r.Stop == route.Dark || r.Stop == route.Loop }

func begin(before Known, r route.Route, at route.Time) *Cut {
	switch {
	case len(before.Hops) > 0 && cutsOff(before.Route, r) && (!lost(before.Route) || before.Attests(r)):
		return &Cut{Usual: before, Last: r, From: at, Traced: at}
	case lost(r) && (len(before.Hops) == 0 || lost(before.Route)):
		return &Cut{Last: r, From: at, Traced: at}
	}
	return nil
}

func (c *Cut) endedBy(r route.Route) bool {
	usual := c.Usual.Route
	switch reach := route.ReachOf(usual, r); {
	case len(usual.Hops) == 0:
		return !lost(r) && (r.Stop != route.Gap || route.ReachOf(c.Last, r) == route.AsFar && r.Last() != c.Last.Last())
	case reach == route.AsFar:
		return true
	case r.Stop == route.Gap: // a prober calls a silence dark only beside a route that went further, which a cut one did not
		return usual.Stop != route.Reached
	default: // a firewall may answer from another port
		return reach == route.Untold && r.Stop == usual.Stop
	}
}

// Spell returns the spell so far.
func (c *Cut) Spell() Spell {
	s := Spell{
		Through: c.Usual.At, From: c.From, Traced: c.Traced, Usual: End(c.Usual.Route), Break: breakOf(c.Usual.Route, c.Last),
		Way: c.Usual.Route, Short: c.Last, Guess: !c.Usual.Attests(c.Last), Event: c.Event,
	}
	s.Faint = s.Guess || faint(c.Usual.Route, c.Last)
	return s
}

// Trace is a route in a path's history.
type Trace struct {
	route.Route
	At route.Time
	// Imported says that another tool measured it, and Correcting that the route before may have been a stale import.
	Imported, Correcting bool
	// FilledIn says that it was stored as no change, so that any break in it had been beyond the last route's gap all along.
	FilledIn bool
	// Event is the one that its change was given to, or zero.
	Event uint64
}

// Replay follows a history from before spells were stored. It returns those that have ended, and the one that goes on, or nil.
func Replay(traces []Trace) (past []Spell, open *Cut) {
	var before Known
	probed := false
	for _, t := range traces {
		if t.Imported {
			if !probed {
				before = Traced(t.Route, t.At)
			}
			continue
		}
		if t.FilledIn {
			before = Known{}
		} else if t.Correcting && !probed {
			before.Heard = 0
		}
		next, ended := Follow(open, before, t.Route, t.At)
		if ended {
			past = append(past, open.Spell())
			past[len(past)-1].To = t.At
		}
		if open, before, probed = next, Traced(t.Route, t.At), true; open != nil && t.Event != 0 {
			open.Event = t.Event
		}
	}
	return past, open
}

// Spells is Replay with the spell that goes on, if any, as the last.
func Spells(traces []Trace) []Spell {
	all, open := Replay(traces)
	if open != nil {
		all = append(all, open.Spell())
	}
	return all
}
