package locate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
)

// theory is one happening at a spot.
type theory struct {
	*spot
	// on is the border that it lies on, if any.
	on atlas.Border
	// tunnel says that it is not the spot itself, but something inside a tunnel that ends or begins there.
	tunnel bool
	signs  signs
	chance float64
}

// seen reports whether it is of something that traces show, if only as a destination's answer.
func (t *theory) seen() bool {
	return !t.tunnel && t.deed != refused && (t.shape <= border || t.own.of(route.Silent) < t.weight/2)
}

// theories returns those of some spots, the likeliest first. What is missing to one is the chance that it is none of them.
func (s *survey) theories(spots []*spot) (all []*theory) {
	most := 0.0
	for _, at := range spots {
		most = max(most, at.weight)
	}
	for _, at := range spots {
		all = append(all, s.theoriesOf(at, most)...)
	}
	total := s.elsewhere(most).odds()
	for _, t := range all {
		t.chance = t.signs.odds()
		total += t.chance
	}
	for _, t := range all {
		t.chance /= total
	}
	slices.SortStableFunc(all, func(a, b *theory) int { return cmp.Compare(b.chance, a.chance) })
	return all
}

func (s *survey) elsewhere(most float64) signs {
	oneDest := !slices.ContainsFunc(s.Moves, func(m Move) bool { return m.Dest != s.Moves[0].Dest })
	return signs{isElsewhere: 1, unseenRest: 1 - most, oneDestination: one(oneDest)}
}

func (s *survey) theoriesOf(at *spot, most float64) (all []*theory) {
	miss := max(1-(at.weight+s.likewise(at))/most, 0)
	v := signs{misses: miss, missesAny: math.Sqrt(miss)}
	add := func(on atlas.Border, is sign) {
		t := &theory{spot: at, on: on, signs: v}
		t.signs[is], all = 1, append(all, t)
	}
	tunnel := func(end route.Addr) {
		if depth := s.depths[s.ASOf(end)]; end.Answers() && depth <= tunnelDepth {
			t := *all[0]
			t.tunnel, t.signs[inTunnel], t.signs[deepTunnel], t.signs[unseenRest] = true, 1, one(depth == tunnelDepth), 1-most
			all = append(all, &t)
		}
	}
	onBorders := func(is sign) {
		for _, b := range slices.SortedFunc(maps.Keys(at.borders), func(a, b atlas.Border) int { return slices.Compare(a[:], b[:]) }) {
			if v[offBorder] = max(1-at.borders[b]/at.weight, 0); v[offBorder] < 0.7 {
				add(b, is)
			}
		}
	}
	var inside atlas.Border
	if at.deed == joined {
		v[gainedLonger] = s.longer
		emptied := s.overlap(at, func(o *spot) bool { return o.shape == link && o.deed == left && !s.inUse(o.hop) })
		v[gainedSpare] = one(emptied > 0.98 && s.longer >= 0)
	}
	crosses := s.overlap(at, func(o *spot) bool { return o.shape == border && o.deed == at.deed })
	switch {
	case at.deed == refused:
		add(inside, isRefusal)
	case at.deed == discarded:
		add(inside, isNullRoute)
	case at.shape == link:
		inner, outer := s.linkSigns(at, &v)
		v[leavesAS], v[gainedShortcut] = crosses, max(-v[gainedLonger], 0)
		add(inside, inner)
		tunnel(at.hop)
		v[leavesAS], v[gainedShortcut] = 0, 0
		v[borderLinkInUse], v[borderCut] = v[linkInUse], s.cut
		onBorders(outer)
	case at.shape == border && at.deed == left:
		v[borderInUse], v[borderCut] = min(share(at.near, s.inUse), share(at.own, s.inUse)), s.cut
		v[borderBusy] = s.busy(at, at.own.hops())
		if at.near.of(route.Silent) < at.weight/2 {
			v[borderBusy] = min(v[borderBusy], s.busy(at, at.near.hops()))
		}
		add(at.border, isLostBorder)
	case at.shape == border:
		v[borderNovel] = 1 - min(share(at.near, s.known), share(at.own, s.known))
		add(at.border, isGainedBorder)
	case at.shape == router && at.deed == left:
		s.routerSigns(at, &v)
		v[routerLeavesAS] = crosses
		add(inside, isRouter)
	case at.shape == router:
		add(inside, isHole)
		next, _ := at.next.winner()
		tunnel(next)
	default:
		v[unseenRest] = 1 - most
		if at.deed == left {
			v[unseenManyIn] = one(s.manyRouters(at.near))
			v[unseenLeadsOn], v[unseenNearIdle] = share(at.next, s.inUse), 1-share(at.near, s.inUse)
		}
		add(inside, [...]sign{left: isUnseenLost, joined: isUnseenGained, vanished: isUnseenHole}[at.deed])
		onBorders([...]sign{left: isUnseenLost, joined: isUnseenGained, vanished: isUnseenHole}[at.deed])
	}
	return all
}

// likewise returns the weight of the moves that a link would explain without having its hop: those of its other direction,
// and those that go on from its near end to silence, since a router that paths have just come to soon runs out of replies.
func (s *survey) likewise(at *spot) (weight float64) {
	if at.shape != link {
		return 0
	}
	near, _ := at.near.winner()
	for _, o := range s.spots {
		if o.shape != link || o.deed != at.deed || o.weight <= weight || s.shared(at, o) > 0 {
			continue
		}
		// Often only one of the two routers is known by both its addresses.
		if back, _ := o.near.winner(); s.routers.same(near, o.hop) || s.routers.same(back, at.hop) {
			weight = o.weight
		}
	}
	if o := s.byPlace[place{shape: after, deed: joined, hop: s.routers.of(near)[0]}]; o != nil && at.deed == joined {
		weight += o.weight - s.shared(at, o)
	}
	return weight
}

// linkSigns also returns what the link is, inside an AS and between two.
func (s *survey) linkSigns(at *spot, v *signs) (inner, outer sign) {
	if at.deed == joined {
		v[gainedNovel] = one(!s.known(at.hop))
		v[gainedAlone] = min(at.first, at.last) / at.weight
		v[nearNovel] = 1 - share(at.near, s.known)
		return isGainedLink, isGainedBorderLink
	}
	v[linkInUse], v[linkBusy] = one(s.inUse(at.hop)), s.busy(at, at.own.hops())
	v[linkLast] = (1 - s.cut) * at.last / at.weight
	v[nearIdle], v[brokeHere] = 1-share(at.near, s.inUse), s.brokeAt(at)
	v[lingers] = s.lingered(at)
	v[farPassed] = one(s.passed(at.hop))
	return isLostLink, isLostBorderLink
}

func (s *survey) routerSigns(at *spot, v *signs) {
	v[routerPassed] = one(s.passed(at.hop))
	v[lingers] = s.lingered(at)
	v[routerInUse] = share(at.own, s.inUse)
	v[routerLeadsOn] = max(share(at.next, s.inUse)*(1-at.next.of(route.Silent)/at.weight), (1-s.cut)*at.last/at.weight)
	v[nearIdle], v[brokeHere] = 1-share(at.near, s.inUse), s.brokeAt(at)
	_, in := at.own.winner()
	_, out := at.next.winner()
	v[routerManyIn], v[routerManyOut] = one(in < 0.95), one(out < 0.95)
}

// brokeAt is one if packets vanished just before a spot, until routers found a way around it.
func (s *survey) brokeAt(at *spot) float64 {
	return one(s.cut < 0.5 && slices.ContainsFunc(at.moves, func(i int) bool {
		m := &s.Moves[i]
		return m.vanishes() && at.own.of(m.Old.At(m.Zone.OldAt+1)) > 0
	}))
}

// busy returns the log of how many more paths some hops had than a spot has moved.
func (s *survey) busy(at *spot, hops []route.Addr) float64 {
	paths := 0
	for _, hop := range hops {
		paths += s.Hops[hop].Paths
	}
	return min(math.Log(max(float64(paths)/(s.paths*at.weight), 1)), 3)
}

func (s *survey) manyRouters(hops votes) bool {
	var byRouter votes
	for _, o := range hops {
		byRouter.add(s.routers.of(o.hop)[0], o.weight)
	}
	_, most := byRouter.winner()
	return most < 0.9
}

// lingered returns the share of a spot's hops that answered well after the first path was seen to have left it.
func (s *survey) lingered(at *spot) float64 {
	first := s.Moves[at.moves[0]].At
	for _, i := range at.moves {
		first = min(first, s.Moves[i].At)
	}
	return share(at.own, func(hop route.Addr) bool { return s.Hops[hop].Heard.Sub(first) > time.Second/2 })
}

// overlap returns the largest share of a spot's moves that one of some others explains too.
func (s *survey) overlap(at *spot, picked func(*spot) bool) (most float64) {
	for _, o := range s.spots {
		if o.weight > most && picked(o) {
			most = max(most, s.shared(at, o))
		}
	}
	return most / at.weight
}

// inUse reports whether some path still crosses the link into a hop.
func (s *survey) inUse(hop route.Addr) bool { return s.Hops[hop].Heard > s.settled }

// passed reports whether some path still crosses a hop's router.
func (s *survey) passed(hop route.Addr) bool { return slices.ContainsFunc(s.routers.of(hop), s.inUse) }

// known reports whether any route had a hop before, or may have.
func (s *survey) known(hop route.Addr) bool {
	h, answered := s.Hops[hop]
	return h.Paths > 0 || !answered
}

// share returns that of some answering hops' weight for which something holds. It is one if none answers.
func share(hops votes, holds func(route.Addr) bool) float64 {
	part, all := 0.0, 0.0
	for _, o := range hops {
		if o.hop.Answers() {
			part, all = part+o.weight*one(holds(o.hop)), all+o.weight
		}
	}
	if all == 0 {
		return 1
	}
	return part / all
}
