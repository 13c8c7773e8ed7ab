package plan

import (
	"math"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// How the watch's probes are divided. Covering links finds any failure soon. Favouring busy links finds
// changes that move only some of a link's paths. The turn bounds how long any path goes unchecked.
const (
	coverShare = 0.52
	busyShare  = 0.2
	// TurnShare of the watch goes round all paths in turn.
	TurnShare = 0.23
	// recentShare goes to paths that have changed lately: as DTRACK found, they are the likeliest to change again.
	recentShare = 0.05
	// roundSeconds of picks are drawn at a time, since drawing visits every node.
	roundSeconds = 6
)

// busyness grows more slowly than a link's paths, to spare the core. It is indexed by their bit length.
var busyness = func() (w [33]float32) {
	for i := range w {
		w[i] = float32(math.Pow(2, 0.7*float64(i)))
	}
	return w
}()

// watchPick is a path to check, and the TTL to check if it matters.
type watchPick struct {
	dest routeset.Dest
	ttl  uint8
}

func (p *Planner) watch(now route.Time, v *vantage, room int, orders []probe.Order) []probe.Order {
	var buf [route.MaxHops]route.Addr
	drawn := false
	for tries := 3 * room; room > 0 && tries > 0; tries-- {
		if len(v.round) == 0 && !drawn {
			v.round, drawn = p.drawRound(v), true
		}
		if len(v.round) == 0 {
			break
		}
		pick := pop(&v.round)
		o := probe.Order{Purpose: probe.Watch, Dest: p.table.Addr(pick.dest)}
		r, ok := v.Routes.Route(pick.dest, buf[:0])
		if !ok || v.busy[pick.dest] > 0 || p.excluded(o.Dest) {
			continue
		}
		if !p.uses(checkFirst) {
			if !p.mayAim(now, r.Hops...) {
				continue
			}
			known := r.Clone()
			o.Kind, o.Known = probe.Trace, &known
		} else if ttl := p.unheardTTL(r, pick); ttl != 0 && !p.outdated(v, pick.dest) {
			known := r.Clone()
			o.Kind, o.Known, o.TTLs = probe.Remap, &known, [3]uint8{ttl}
		} else if p.outdated(v, pick.dest) || !p.aimWatch(now, path{v, pick.dest}, r, int(pick.ttl), &o) {
			continue
		}
		o.ID = v.newID()
		*v.aimOf(o.ID), _ = p.table.HopID(r.At(int(o.TTLs[0])))
		orders, room = append(orders, o), room-o.Cost()
	}
	return orders
}

// unheardTTL now and then returns the TTL of a silent hop, which may only have been out of replies when it was traced.
func (p *Planner) unheardTTL(r route.Route, pick watchPick) uint8 {
	if ttl := 1 + p.rng.IntN(3*len(r.Hops)+1); pick.ttl == 0 && ttl < len(r.Hops) && !r.At(ttl).Answers() {
		return uint8(ttl)
	}
	return 0
}

// aimWatch aims at ttl, or anywhere in the far half of the route if it is zero. Silence is asked again,
// then at the last hop, which tells a lost reply from a black hole, unless the hop rations its replies.
func (p *Planner) aimWatch(now route.Time, pa path, r route.Route, ttl int, o *probe.Order) bool {
	n := len(r.Hops)
	if n == 0 {
		return false
	}
	if ttl == 0 && r.Stop == route.Dark {
		// Only a reply from beyond its end shows that a black hole has gone.
		o.TTLs = [3]uint8{uint8(n + 1 + p.rng.IntN(2))}
		return true
	}
	if ttl == 0 || ttl > n {
		// The last hop shows any route that has grown, and is the only sign of a black hole just before it.
		if ttl = n; r.Stop != route.Reached || p.rng.IntN(3) == 0 {
			ttl -= p.rng.IntN((n + 1) / 2)
		} else if n > 2 && r.At(n-1).Answers() && r.At(n-1) == r.At(n-2) && p.rng.IntN(4) > 0 {
			// A trace that straddles a change of length may have its last router twice, which only this hop shows.
			ttl--
		}
	}
	for !r.At(ttl).Answers() {
		ttl++
	}
	o.TTLs = [3]uint8{uint8(ttl), uint8(ttl), uint8(n)}
	if p.rations(r.At(ttl)) {
		o.TTLs = [3]uint8{uint8(ttl)}
	}
	// A link that is known to have failed needs no watching, unless the path has been traced since and seems to cross it
	// still. That trace may have carried the hop over or straddled the failure, and no other hop would show it.
	failed := func(q *inquiry) bool {
		measured, _ := pa.v.Routes.Times(pa.dest)
		return q.event.Origin == 0 && !r.At(ttl).Local() && q.leads[r.At(ttl)] && q.failed(r.At(ttl)) &&
			measured < q.event.Began && !q.traced(pa.v, pa.dest)
	}
	return !slices.ContainsFunc(p.inquiries.byLead[r.At(ttl)], failed) && p.mayAim(now, r.At(ttl))
}

// drawRound picks the next few seconds of the watch.
func (p *Planner) drawRound(v *vantage) []watchPick {
	total := float64(min(v.budget*roundSeconds, 2*v.tree.Paths()))
	if !p.uses(checkFirst) {
		return p.drawTurn(v, nil, v.budget)
	}
	var picks []watchPick
	if p.uses(watchLinks) {
		picks = p.drawLinks(v, float32(total*coverShare), float32(total*busyShare))
	} else {
		for range int(total * (coverShare + busyShare)) {
			picks = append(picks, watchPick{dest: v.tree.Dest(routeset.Pos(p.rng.IntN(v.tree.Paths())))})
		}
	}
	picks = p.drawTurn(v, picks, int(total*TurnShare)+1)
	for _, d := range p.some(v.Routes.Overlay(), int(total*recentShare)+1) {
		picks = append(picks, watchPick{dest: routeset.Dest(d)})
	}
	p.rng.Shuffle(len(picks), func(i, j int) { picks[i], picks[j] = picks[j], picks[i] })
	return picks
}

// drawLinks samples nodes systematically: cover picks in proportion to their duty, and busy to their busyness.
func (p *Planner) drawLinks(v *vantage, cover, busy float32) []watchPick {
	t := v.tree
	duties := slices.Grow(p.scratch.weights[:0], t.Nodes())[:t.Nodes()]
	p.scratch.weights = duties
	var dutySum, busySum float64
	for n := routeset.Node(1); int(n) < t.Nodes(); n++ {
		p.pauseAt(int(n), 1<<15)
		duties[n] = 0
		if id := t.HopID(n); id != 0 {
			lo, hi := t.Span(n)
			duties[n] = p.links.duty(id, uint32(hi-lo), p.cfg.Shards)
			dutySum += float64(duties[n])
			busySum += float64(busyness[bits.Len32(uint32(hi-lo))])
		}
	}
	p.work += uint64(t.Nodes())
	cover, busy = cover/float32(dutySum), busy/float32(busySum)
	var picks []watchPick
	credit := p.rng.Float32()
	for n := routeset.Node(1); int(n) < t.Nodes(); n++ {
		if p.pauseAt(int(n), 1<<16); duties[n] == 0 {
			continue
		}
		lo, hi := t.Span(n)
		for credit += duties[n]*cover + busyness[bits.Len32(uint32(hi-lo))]*busy; credit >= 1; credit-- {
			picks = append(picks, watchPick{t.Dest(lo + routeset.Pos(p.rng.IntN(int(hi-lo)))), uint8(t.Depth(n))})
		}
	}
	return picks
}

// drawTurn adds the next n paths in turn. A new leader starts at the one that has waited longest.
func (p *Planner) drawTurn(v *vantage, picks []watchPick, n int) []watchPick {
	tracked := v.Routes.Tracked()
	if tracked.IsEmpty() {
		return picks
	}
	if v.cursor < 0 {
		oldest, ties := route.Time(math.MaxInt64), 0
		tracked.Iterate(func(d uint32) bool {
			_, checked := v.Routes.Times(routeset.Dest(d))
			if checked < oldest {
				oldest, ties = checked, 0
			}
			if ties++; checked == oldest && p.rng.IntN(ties) == 0 {
				v.cursor = int(d)
			}
			return true
		})
	}
	it := tracked.Iterator()
	it.AdvanceIfNeeded(uint32(v.cursor))
	for range min(n, int(tracked.GetCardinality())) {
		if !it.HasNext() {
			it = tracked.Iterator()
		}
		d := it.Next()
		picks, v.cursor = append(picks, watchPick{dest: routeset.Dest(d)}), int(d)+1
	}
	return picks
}

// watched queues a trace if a check disagreed with the stored route, or a hop that answers kept silent.
func (p *Planner) watched(now route.Time, v *vantage, f *shard.Finding) {
	r := &f.Result
	switch {
	case f.Verdict == shard.Mismatch && p.foreseen(now, v, f):
	case f.Verdict == shard.Mismatch && !p.links.wasSeen(*v.aimOf(r.Order)) && *v.aimOf(r.Order) != 0 && len(v.mismatches) > 2:
		// A hop that has never answered is most likely a stale import's, and can wait for the chores.
	case f.Verdict == shard.Mismatch:
		v.suspect(mismatch{f.Dest, r.TTL})
	case r.Unanswered >= 2 && p.rng.Float32() < p.trust(*v.aimOf(r.Order))*1.5-0.3:
		if ttl := p.silentTTL(v, f); ttl != r.TTL {
			v.suspect(mismatch{f.Dest, ttl})
		}
	case f.Verdict == shard.Unknown && r.Hop.Answers():
		if stored, ok := v.Routes.Route(f.Dest, nil); ok && stored.Stop == route.Dark && int(r.TTL) > len(stored.Hops) {
			v.suspect(mismatch{f.Dest, 0})
		}
	}
}

// silentTTL returns where a check met silence, if the last hop then showed that the route goes on as before, or else zero.
func (p *Planner) silentTTL(v *vantage, f *shard.Finding) uint8 {
	stored, _ := v.Routes.Route(f.Dest, nil)
	aimed := func(h route.Addr) bool {
		id, _ := p.table.HopID(h)
		return h.Answers() && id == *v.aimOf(f.Result.Order)
	}
	if f.Verdict != shard.Confirmed {
		return 0
	}
	return uint8(slices.IndexFunc(stored.Hops, aimed) + 1)
}

// foreseen reports whether a large event's search is about to reach the path, and predicts this very reply.
func (p *Planner) foreseen(now route.Time, v *vantage, f *shard.Finding) bool {
	pos, planted := v.tree.Pos(f.Dest)
	stored, _ := v.Routes.Route(f.Dest, nil)
	for _, s := range v.searches {
		if s.closed || s.q.frail() || !planted || !s.all.Contains(uint32(pos)) || s.q.traced(v, f.Dest) || p.owner(v, f.Dest) != nil {
			continue
		}
		if s.likelihood(f.Dest) > 0.5 && s.q.admits(f.Dest) && s.q.guess(stored, int(f.Result.TTL), f.Result.Hop).Found {
			s.record(now, f.Dest, moved, look{at: f.Result.At, ttl: f.Result.TTL})
			return true
		}
	}
	return false
}
