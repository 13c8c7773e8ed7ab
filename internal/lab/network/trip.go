package network

import (
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	delayUnit = 10 * time.Microsecond
	// maxSteps ends a packet that loops inside a hidden tunnel, where its own TTL does not run down.
	maxSteps = 2 * route.MaxHops
)

// trip is all that decides where a packet goes.
type trip struct {
	net  *internet
	from source
	dest int
	// place is where the destination hangs, after any background change.
	place *move
	flow  uint64
	// spray picks among the next hops of per-packet balancers, as the digits of a number.
	spray uint64
	// world is what all routers agree on. Each adds those of unsettled that it knows of at the time.
	world     *world
	unsettled []*episode
	at        time.Duration
	// avoid is a link that is taken only where there is no other way, or noLink.
	avoid linkID
}

// ending is why a packet went no further.
type ending uint8

const (
	expired ending = iota
	arrived
	// refused means that the last router has no route, and says so.
	refused
	dropped
)

// step is a packet's visit to a router.
type step struct {
	router routerID
	arrive iface
	// hidden means that the packet passed in a tunnel, without losing TTL.
	hidden bool
	// labelled means that it came in a tunnel that shows.
	labelled bool
}

// trail is where a packet went.
type trail struct {
	ending ending
	// ways is the number of values of trip.spray that differ.
	ways  uint64
	delay int
	count int
	all   [maxSteps]step
	// recent holds the last walk's first legs. Paths are mostly walked in order, and those to one origin share them.
	recent [8]struct {
		legKey
		leg
	}
}

// legKey is all that a leg before the last depends on.
type legKey struct {
	world  *world
	place  *move
	router routerID
	group  groupID
	avoid  linkID
	policy policy
}

var trails = sync.Pool{New: func() any { return new(trail) }}

// newTrail returns a trail, most likely the one that this goroutine last released.
func newTrail() *trail { return trails.Get().(*trail) }

func (t *trail) release() { trails.Put(t) }

func (t *trail) steps() []step { return t.all[:t.count] }

// trip returns the trip of a path's own flow through a converged world.
func (g *internet) trip(w *world, place *move, vp, dest int) trip {
	flow := mix(g.flowSalt ^ (uint64(vp)<<32 | uint64(dest)))
	return trip{net: g, from: g.sources[vp], dest: dest, place: place, flow: flow, world: w, avoid: noLink}
}

// tripAt returns the trip of a path's own flow at a moment.
func (g *internet) tripAt(m moment, vp, dest int) trip {
	d := &g.dests[dest]
	t := g.trip(g.calm, d.placeAt(m.at), vp, dest)
	episodes := g.timeline.at(m.at)
	for i, e := range episodes {
		if !e.hits(dest, d.as) || m.settled && !e.counts(m) {
			continue
		}
		if !m.settled && e.converging(m.at) {
			t.unsettled, t.at = episodes[i:], m.at
			break
		}
		t.world = t.world.with(e.change)
	}
	return t
}

func (t *trip) worldOf(r routerID) *world {
	w := t.world
	for _, e := range t.unsettled {
		if e.hits(t.dest, t.net.dests[t.dest].as) && e.known(r, t.at) {
			w = w.with(e.change)
		}
	}
	return w
}

// severed reports whether a link is physically gone, though a router may not know it yet.
func (t *trip) severed(l link) bool {
	return slices.ContainsFunc(t.unsettled, func(e *episode) bool {
		if e.begun(t.at) {
			return e.cuts(l)
		}
		return e.adds(l.id) && !slices.ContainsFunc(t.unsettled, func(o *episode) bool { return o.change == e.change && o.begun(t.at) })
	}) || slices.ContainsFunc(t.world.changes, func(c *change) bool { return c.cuts(l) })
}
