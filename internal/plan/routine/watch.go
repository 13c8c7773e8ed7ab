package routine

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// mostLately is the number of paths of undone events that a vantage point keeps an eye on.
const mostLately = 16

// How the watch's probes are divided. The rest go to links.
const (
	// TurnShare goes round all paths in turn.
	TurnShare = 0.23
	// recentShare goes to paths that have changed lately: as DTRACK found, they are the likeliest to change again.
	recentShare = 0.14
	// deckSeconds of picks are drawn at a time, since drawing visits every node.
	deckSeconds = 40
)

// WatchOrders adds at most room checks to some orders.
func (v *Beat) WatchOrders(now route.Time, room int, orders []probe.Order) []probe.Order {
	p := v.p
	v.yieldToWatch(orders)
	v.reserve(orders)
	// A site with a handful of paths would otherwise probe each of them many times a second.
	v.turn.Barren = &v.barren
	paths := v.turn.Paths(v.Routes)
	room = min(room, paths)
	turn := func() {
		before := len(orders)
		orders = p.takeTurn(now, v, orders)
		room -= len(orders) - before
	}
	v.oweTurns(now)
	if v.dealtFrom != v.Routes.Tree() {
		v.dealtFrom = nil
	}
	v.warmWatch(room)
	for range min(int(v.turnsOwed), paths) {
		turn()
	}
	for tries := 3 * room; room > 0 && tries > 0; tries-- {
		x := p.rng.Float64()
		if x > 1-TurnShare || v.Routes.Tree().Paths() == 0 {
			turn()
			continue
		}
		pick, ok := p.pick(now, v, x)
		if !ok || v.Outdated(pick.Dest) || !v.MayProbe(pick.Dest) {
			continue
		}
		if at, ok := p.aimCard(now, v, pick); ok {
			orders = append(orders, probe.Order{ID: v.NewID(), Purpose: probe.Watch, Dest: p.Table.Addr(pick.Dest), TTLs: at})
			room--
		}
	}
	return orders
}

// pick chooses a check that is no path's turn, by a random number below 1. One that is not from the deck has only its path and first TTL.
func (p *Routine) pick(now route.Time, v *Beat, x float64) (watch.Card, bool) {
	tree, overlay := v.Routes.Tree(), v.Routes.Overlay()
	switch {
	case x < recentShare/2 && len(v.lately) > 0:
		pick := v.lately[p.rng.IntN(len(v.lately))]
		return watch.Card{Dest: pick.Dest, TTLs: spend.TTLs{pick.TTL}}, true
	case x < recentShare && p.rng.Uint64N(uint64(4*v.Budget()+1)) < overlay.GetCardinality():
		d, _ := overlay.Select(uint32(p.rng.Uint64N(overlay.GetCardinality())))
		return watch.Card{Dest: routeset.Dest(d), TTLs: spend.TTLs{p.novelTTL(v, routeset.Dest(d))}}, true
	}
	// A new leader has all its decks to draw, and other orders wait meanwhile. So it rests after each, for about as long as that takes.
	if len(v.deck) == 0 && now >= p.nextDeck {
		p.nextDeck = now.Add(time.Duration(tree.Nodes()) * 30 * time.Nanosecond)
		// Decks of different lengths run out at different times, which spreads the work of drawing them.
		n := min(v.Budget()*(deckSeconds/2+p.rng.IntN(deckSeconds)), 4*tree.Paths())
		v.deck, v.dealtFrom = p.dealer.Links(tree, p.Atlas, p.Shards, n+1, v.Roomy(), p.rng, p.Pause), tree
		p.Worked(uint64(tree.Nodes()))
	}
	if len(v.deck) == 0 {
		return watch.Card{}, false
	}
	return term.Pop(&v.deck), true
}

// novelTTL returns the TTL of one of the hops that a path has gained since the tree was built, which the links' deck lacks.
func (p *Routine) novelTTL(v *Beat, d routeset.Dest) (ttl uint8) {
	var a, b [route.MaxHops + 1]route.Addr
	pos, planted := v.Routes.Tree().Pos(d)
	if !planted {
		return 0
	}
	was, gained := v.Routes.Tree().Route(pos, a[:0]), 0
	is, _ := v.Routes.Route(d, b[:0])
	for i, hop := range is.Hops {
		if hop.Answers() && !was.Crosses(hop) {
			if gained++; p.rng.IntN(gained) == 0 {
				ttl = uint8(i + 1)
			}
		}
	}
	return ttl
}

// aimCard is aimWatch without reading the route, if that is as it was dealt and no balancer has its hop.
func (p *Routine) aimCard(now route.Time, v *Beat, c watch.Card) (spend.TTLs, bool) {
	if hop := p.Table.Hop(c.Hop); c.Hop != 0 && v.dealtFrom == v.Routes.Tree() && !v.Routes.Overlay().Contains(uint32(c.Dest)) && !v.Forks().Has(hop) {
		return c.TTLs, p.bookWatch(now, hop, p.Atlas.Router(c.Hop))
	}
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(c.Dest, buf[:0])
	return p.aimWatch(now, v, r, int(c.TTLs[0]))
}

// aimWatch aims at a TTL, or anywhere in the far half of the route if it is zero.
func (p *Routine) aimWatch(now route.Time, v *Beat, r route.Route, ttl int) (spend.TTLs, bool) {
	n := len(r.Hops)
	if ttl == 0 || ttl > n {
		// The last hop shows any route that has grown, and is the only sign of a black hole just before it.
		// Now and then the silence in a route, or after it, is asked again.
		if ttl = n + 1 - p.rng.IntN(n/2+2); r.Stop == route.Reached && (ttl > n || p.rng.IntN(3) == 0) {
			ttl = n
		}
		if !r.Expect(ttl).Answers() && p.rng.IntN(4) == 0 {
			return spend.TTLs{uint8(min(max(ttl, 1), route.MaxHops))}, true
		}
	}
	if n == 0 {
		return spend.TTLs{}, false
	}
	if ttl = term.Answering(r, min(max(ttl, 1), n)); v.Forks().Varies(r, ttl) && p.rng.IntN(32) > 0 && !v.WayDue(now, r.At(ttl)) {
		return spend.TTLs{}, false
	}
	return spend.Onward(r, ttl), p.bookWatch(now, r.At(ttl), p.Router(r.At(ttl)))
}

// bookWatch has the watch share the ration of a router that has run out of replies with all other work.
func (p *Routine) bookWatch(now route.Time, hop route.Addr, router routeset.HopID) bool {
	return p.spend.BookWatch(now, hop, router, len(p.scene.Live()) > 0) && (!p.spend.Pacer.Rations(router) || p.spend.Book(now, pace.Idle, p.spend.EvenRate(), hop))
}

// KeepEyeOn has a path of an undone event watched more often.
func (p *Routine) KeepEyeOn(v *scene.Vantage, pick watch.Pick) {
	b := p.BeatOf(v)
	b.lately = term.Newest(append(b.lately, pick), mostLately)
}
