package network

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Revision is an occurrence's affected paths, worked out again because another has converged or been undone.
type Revision struct {
	At       time.Duration
	Affected Paths
}

// Revisions returns, for each occurrence, those between its convergence and its undo or the end, in time order.
// The first call works them out, which may take seconds.
func (n *Network) Revisions() [][]Revision { return n.revisions() }

func (n *Network) reviseAll() (all [][]Revision) {
	for _, o := range n.Occurrences {
		all = append(all, n.revise(o))
	}
	return all
}

func (n *Network) revise(o *Occurrence) []Revision {
	var times []time.Duration
	for _, other := range n.Occurrences {
		times = append(times, other.Converged(), other.Undo)
	}
	slices.Sort(times)
	known := []Revision{{o.Converged(), o.Affected}}
	for _, t := range slices.Compact(times) {
		if t <= o.Converged() || t >= min(o.Undo, n.Scenario.Duration) {
			continue
		}
		if i := slices.IndexFunc(known, func(r Revision) bool { return n.sameEvents(r.At, t) }); i >= 0 {
			known = append(known, Revision{t, known[i].Affected})
		} else {
			known = append(known, Revision{t, n.fabric.affected(o, t)})
		}
	}
	return known[1:]
}

// sameEvents reports whether the same events are in force at two times.
func (n *Network) sameEvents(a, b time.Duration) bool {
	inForce := func(t time.Duration) (ids []string) {
		for _, o := range n.Occurrences {
			if o.At <= t && t < o.Undo {
				ids = append(ids, o.Event.ID)
			}
		}
		return ids
	}
	return slices.Equal(inForce(a), inForce(b))
}

// WithoutAndWith returns the routes that a path would have at a time, once all that has begun has converged, without o and with it.
func (n *Network) WithoutAndWith(o *Occurrence, t time.Duration, vp, dest int) (Truth, Truth) {
	return n.fabric.truth(without(o, t), vp, dest), n.fabric.truth(with(o, t), vp, dest)
}

// ByHash reports whether o moved a path only by changing a balancer's hash: another flow of the path could still
// cross every hop that it left.
func (n *Network) ByHash(o *Occurrence, vp, dest int) bool {
	now := n.After(o, vp, dest)
	left := slices.DeleteFunc(n.Before(o, vp, dest).Hops, func(hop route.Addr) bool { return !hop.Answers() || now.Crosses(hop) })
	if len(left) == 0 {
		return false
	}
	possible := n.CrossableAfter(o, vp, dest)
	return !slices.ContainsFunc(left, func(hop route.Addr) bool { return !slices.Contains(possible, hop) })
}

func (g *internet) affected(o *Occurrence, t time.Duration) Paths {
	episodes := g.timeline.episodes
	return g.effectOf(episodes[slices.IndexFunc(episodes, func(e *episode) bool { return e.Occurrence == o })], t).affected()
}

func (r *recording) affected(o *Occurrence, t time.Duration) Paths {
	paths := newPaths(len(r.net.VPs))
	for p := range r.histories {
		// A real trace's silence is as likely a lost reply as a silent router, so it matches anything.
		if len(route.Diff(r.traceAt(without(o, t), p).Route, r.traceAt(with(o, t), p).Route)) > 0 {
			paths[p.vp].AddInt(p.dest)
		}
	}
	return paths
}
