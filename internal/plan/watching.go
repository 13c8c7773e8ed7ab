package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// How the watch's probes are divided. The rest go to links.
const (
	// TurnShare goes round all paths in turn.
	TurnShare = 0.23
	// recentShare goes to paths that have changed lately: as DTRACK found, they are the likeliest to change again.
	recentShare = 0.14
	// deckSeconds of picks are drawn at a time, since drawing visits every node.
	deckSeconds = 40
)

func (p *Planner) watch(now route.Time, v *vantage, room int, orders []probe.Order) []probe.Order {
	var buf [route.MaxHops + 1]route.Addr
	v.yieldToWatch(orders)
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
		if !ok || v.outdated(pick.Dest) || !p.mayProbe(v, pick.Dest) {
			continue
		}
		r, _ := v.Routes.Route(pick.Dest, buf[:0])
		if at, ok := p.aimWatch(now, v, r, int(pick.TTL)); ok {
			orders = append(orders, probe.Order{ID: v.newID(), Purpose: probe.Watch, Dest: p.table.Addr(pick.Dest), TTLs: at})
			room--
		}
	}
	return orders
}

// pick chooses a check that is no path's turn, by a random number below 1.
func (p *Planner) pick(now route.Time, v *vantage, x float64) (watch.Pick, bool) {
	tree, overlay := v.Routes.Tree(), v.Routes.Overlay()
	switch {
	case x < recentShare/2 && len(v.lately) > 0:
		return v.lately[p.rng.IntN(len(v.lately))], true
	case x < recentShare && p.rng.Uint64N(uint64(4*v.budget+1)) < overlay.GetCardinality():
		d, _ := overlay.Select(uint32(p.rng.Uint64N(overlay.GetCardinality())))
		return watch.Pick{Dest: routeset.Dest(d), TTL: p.novelTTL(v, routeset.Dest(d))}, true
	}
	// A new leader has all its decks to draw, and other orders wait meanwhile. So it rests after each, for about as long as that takes.
	if len(v.deck) == 0 && now >= p.nextDeck {
		p.nextDeck = now.Add(time.Duration(tree.Nodes()) * 30 * time.Nanosecond)
		// Decks of different lengths run out at different times, which spreads the work of drawing them.
		n := min(v.budget*(deckSeconds/2+p.rng.IntN(deckSeconds)), 4*tree.Paths())
		slight := float64(watch.Slight)
		if v.roomy() {
			slight = 1
		}
		v.deck, p.work = watch.Links(tree, p.atlas, p.cfg.Shards, n+1, slight, p.rng, p.pause), p.work+uint64(tree.Nodes())
	}
	if len(v.deck) == 0 {
		return watch.Pick{}, false
	}
	return pop(&v.deck), true
}

// novelTTL returns the TTL of one of the hops that a path has gained since the tree was built, which the links' deck lacks.
func (p *Planner) novelTTL(v *vantage, d routeset.Dest) (ttl uint8) {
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

// aimWatch aims at a TTL, or anywhere in the far half of the route if it is zero.
func (p *Planner) aimWatch(now route.Time, v *vantage, r route.Route, ttl int) (ttls, bool) {
	n := len(r.Hops)
	if ttl == 0 || ttl > n {
		// The last hop shows any route that has grown, and is the only sign of a black hole just before it.
		// Now and then the silence in a route, or after it, is asked again.
		if ttl = n + 1 - p.rng.IntN(n/2+2); r.Stop == route.Reached && (ttl > n || p.rng.IntN(3) == 0) {
			ttl = n
		}
		if !r.Expect(ttl).Answers() && p.rng.IntN(4) == 0 {
			return ttls{uint8(min(max(ttl, 1), route.MaxHops))}, true
		}
	}
	if n == 0 {
		return ttls{}, false
	}
	if ttl = answering(r, min(max(ttl, 1), n)); p.forks.At(v.Name).Varies(r, ttl) && p.rng.IntN(32) > 0 && !p.wayDue(now, v, r.At(ttl)) {
		return ttls{}, false
	}
	// At a router that has run out of replies, the watch shares the ration with all other work.
	if id := p.router(r.At(ttl)); !p.bookWatch(now, r.At(ttl)) || p.pacer.Rations(id) && !p.book(now, pace.Idle, p.evenRate(), r.At(ttl)) {
		return ttls{}, false
	}
	return onward(r, ttl), true
}

// answering returns the first TTL from one on at which a route has an address, or zero.
func answering(r route.Route, from int) int {
	for ttl := from; ttl <= len(r.Hops); ttl++ {
		if r.At(ttl).Answers() {
			return ttl
		}
	}
	return 0
}

// onward asks a TTL, then the next hop, which shows if a silent router has taken its place, then the last, which
// tells a lost reply from a black hole.
func onward(r route.Route, ttl int) ttls {
	return ttls{uint8(ttl), uint8(max(answering(r, ttl+1), ttl)), uint8(max(len(r.Hops), ttl))}
}

// noteMissedReply tells the pacer of the hop that a check asked in vain, before the next one confirmed the route.
// The watch would otherwise use up that router's ration, and leave no reply for any other work.
func (p *Planner) noteMissedReply(now route.Time, v *vantage, f *shard.Finding) {
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(f.Dest, buf[:0])
	if before := route.Trim(r.Hops[:min(int(f.Result.TTL)-1, len(r.Hops))]); len(before) > 0 {
		id := p.router(before[len(before)-1])
		p.pacer.Book(now, id, 0, p.evenRate())
		p.pacer.Silent(now, id)
	}
}

// watched passes a check that disagreed with the stored route to triage.
func (p *Planner) watched(now route.Time, v *vantage, f *shard.Finding) {
	if f.Verdict == shard.Confirmed && f.Result.Unanswered == 1 {
		p.noteMissedReply(now, v, f)
	}
	if f.Verdict == shard.Confirmed || f.Verdict == shard.Late {
		return
	}
	r, _ := v.Routes.Route(f.Dest, nil)
	p.testWay(now, v, f, r)
	switch ttl, reply := int(f.Result.TTL), f.Result.Hop; {
	case !r.Expect(ttl).Answers():
		// Far beyond a gap only the destination is news, a refusal, or a router that the probe had passed. Any other is more than a trace can place.
		if reply.Answers() && (r.Stop != route.Gap || ttl < route.MaxHops || reply == p.table.Addr(f.Dest) || r.Crosses(reply) || f.Result.Manner == probe.Refused) {
			v.chores.add(suspect{dest: f.Dest, ttl: min(ttl, len(r.Hops)+1)})
		}
	case p.differs(r, f):
		p.suspect(now, v, f.Dest, r, ttl, reply)
	}
}

// differs reports whether a check contradicts a route: by another hop or manner, or by silence right to its end.
func (p *Planner) differs(r route.Route, f *shard.Finding) bool {
	if f == nil {
		return false
	}
	ttl, reply := int(f.Result.TTL), f.Result.Hop
	if !reply.Answers() {
		return f.Result.Unanswered == uint8(len(ttls{})) && !p.pacer.Rations(p.router(r.At(ttl)))
	}
	return f.Result.Belies(r) || r.Expect(ttl).Answers() && reply != r.Expect(ttl) && !p.forks.At(f.VP.Name).Explain(r, ttl, reply)
}
