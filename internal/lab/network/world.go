package network

import (
	"slices"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

// world is the converged routing under one set of changes. It shares with its parent, which lacks the last
// of them, whatever that one leaves alone.
type world struct {
	net     *internet
	changes []*change
	views   []*view
	// silenced holds the pairs of ASes that exchange no routes, though their links are up.
	silenced [][2]asID
	// holes holds the routers that drop all they should forward.
	holes []routerID
	table *table
}

// table holds the routes to each group, worked out on first use.
type table struct {
	ribs []atomic.Pointer[rib]
	// parent is the world before cause, the last change to a session. Both are nil at first.
	parent *world
	cause  *change
}

// view is one AS in one world.
type view struct {
	*igp
	// neighbours is in the order of system.sessions. One with no exits is down.
	neighbours []neighbour
	// outward holds the neighbours worth telling about a customer's route: providers, and upstream peers.
	outward []listener
	// providers is filled only for an upstream AS.
	providers []supplier
}

type neighbour struct {
	as    asID
	rel   relation
	back  uint16
	exits []exit
}

// exit is a link out of an AS. from is an offset in that AS, but arc.to is the far router's own number.
type exit struct {
	from routerID
	arc
}

// listener repeats a neighbour compactly, as announcing is bound by memory.
type listener struct {
	as   asID
	slot int32
	back uint16
	// sees is what the announcing AS is to it.
	sees relation
}

type supplier struct {
	session uint16
	slot    int32
}

func (g *internet) newWorld() *world {
	w := &world{net: g, views: make([]*view, len(g.systems)), table: &table{ribs: make([]atomic.Pointer[rib], len(g.groups))}}
	cores.Each(len(g.systems), func(a int) { w.views[a] = w.newView(asID(a), w.newIGP(asID(a))) })
	return w
}

// with returns the world after one more change.
func (w *world) with(c *change) *world {
	if n := len(w.changes); n > 0 && w.changes[n-1] == c {
		return w
	}
	return c.worlds.get(w, func() *world { return w.derive(c) })
}

func (w *world) derive(c *change) *world {
	next := *w
	next.changes = append(slices.Clip(w.changes), c)
	switch c.Kind {
	case scenario.Blackhole:
		next.holes = append(slices.Clip(w.holes), c.router)
		return &next
	case scenario.Depeer, scenario.PrefixShift:
		next.silenced = append(slices.Clip(w.silenced), c.pair)
	default:
		if !next.rewire(c) {
			return &next
		}
	}
	next.table = &table{make([]atomic.Pointer[rib], len(w.net.groups)), w, c}
	return &next
}

// rewire makes new views of the ASes whose links c touches, and reports whether a session came or went.
func (w *world) rewire(c *change) (sessionsChanged bool) {
	old, touched := w.views, slices.Clone(c.scope)
	w.views = slices.Clone(old)
	if c.Kind == scenario.RouterDown {
		from := c.router - w.net.systems[c.scope[0]].first
		for _, n := range old[c.scope[0]].neighbours {
			if slices.ContainsFunc(n.exits, func(e exit) bool { return e.from == from }) {
				touched = append(touched, n.as)
			}
		}
	}
	for _, a := range touched {
		inside := old[a].igp
		if len(c.scope) == 1 && c.scope[0] == a {
			inside = w.newIGP(a)
		}
		w.views[a] = w.newView(a, inside)
		sameState := func(x, y neighbour) bool { return (len(x.exits) == 0) == (len(y.exits) == 0) }
		sessionsChanged = sessionsChanged || !slices.EqualFunc(old[a].neighbours, w.views[a].neighbours, sameState)
	}
	return sessionsChanged
}

// live returns the links with these ids, and the added ones that belong with them, as they are in this world.
func (w *world) live(ids []linkID, ends [2]asID) []link {
	links := make([]link, 0, len(ids))
	for _, id := range ids {
		links = append(links, w.net.links[id])
	}
	for _, c := range w.changes {
		for _, l := range c.added {
			if pairOf(w.net.asOf(l.a), w.net.asOf(l.b)) == ends {
				links = append(links, l)
			}
		}
	}
	for _, c := range w.changes {
		links = slices.DeleteFunc(links, c.cuts)
		for i := 0; c.Kind == scenario.Reweight && i < len(links); i++ {
			if links[i].id == c.link.id {
				links[i] = c.link
			}
		}
	}
	return links
}

func (w *world) newIGP(a asID) *igp {
	s := &w.net.systems[a]
	return w.net.newIGP(s, w.live(s.links, pairOf(a, a)))
}

func (w *world) newView(a asID, inside *igp) *view {
	g, s := w.net, &w.net.systems[a]
	sessions := slices.Clip(s.sessions)
	for _, c := range w.changes {
		if other := c.pair[0] + c.pair[1] - a; c.Kind == scenario.NewPeering && slices.Contains(c.pair[:], a) {
			for len(sessions) <= len(s.sessions)+c.index {
				sessions = append(sessions, session{as: noAS})
			}
			sessions[len(s.sessions)+c.index] = session{as: other, rel: peer, back: uint16(len(g.systems[other].sessions) + c.index)}
		}
	}
	v := &view{igp: inside, neighbours: make([]neighbour, len(sessions))}
	for i, session := range sessions {
		n := neighbour{as: session.as, rel: session.rel, back: session.back}
		for _, l := range w.live(session.links, pairOf(a, n.as)) {
			from := l.a
			if g.asOf(from) != a {
				from = l.b
			}
			n.exits = append(n.exits, exit{from - s.first, g.arcOf(l, from)})
		}
		if v.neighbours[i] = n; len(n.exits) == 0 {
			continue
		}
		slot := g.systems[n.as].slot
		if n.rel == provider || n.rel == peer && slot >= 0 {
			v.outward = append(v.outward, listener{n.as, slot, n.back, provider - n.rel})
		}
		if n.rel == provider && s.slot >= 0 {
			v.providers = append(v.providers, supplier{uint16(i), slot})
		}
	}
	return v
}

func (w *world) ended(a, b asID) bool {
	return len(w.silenced) > 0 && slices.Contains(w.silenced, pairOf(a, b))
}

// talks reports whether a's session with its provider b is up.
func (w *world) talks(a, b asID) bool {
	return !w.ended(a, b) && slices.ContainsFunc(w.views[a].outward, func(l listener) bool { return l.as == b })
}

// routesTo returns the routes to a group. Where a change leaves them alone they are the parent's, the very same.
func (w *world) routesTo(to groupID) *rib {
	t := w.table
	if r := t.ribs[to].Load(); r != nil {
		return r
	}
	return lazy(&t.ribs[to], func() *rib {
		if t.parent == nil {
			return w.announce(to, noAS)
		}
		old := t.parent.routesTo(to)
		if !t.parent.mayAlter(t.cause, old, w.net.groups[to].origin) {
			return old
		}
		if r := w.announce(to, noAS); !r.equal(old) {
			return r
		}
		return old
	})
}

// mayAlter reports whether a change to sessions could alter this world's routes to an origin.
func (w *world) mayAlter(c *change, routes *rib, origin asID) bool {
	if slices.ContainsFunc(c.scope, func(a asID) bool { return w.net.systems[a].slot < 0 && !w.net.isAbove(a, origin) }) {
		return false
	}
	if len(c.scope) == 1 || len(c.added) > 0 {
		return true
	}
	// It ends one session, which matters only if one side had chosen it.
	chose := func(a, b asID) bool {
		best := routes.choiceOf(a, w.net.systems[a].slot)
		return slices.ContainsFunc(best[:], func(s uint16) bool { return s != noSession && w.views[a].neighbours[s].as == b })
	}
	return chose(c.scope[0], c.scope[1]) || chose(c.scope[1], c.scope[0])
}
