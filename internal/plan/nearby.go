package plan

import (
	"changewatch.dev/changewatch/internal/plan/atlas"
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// nearby looks for the rest of an event around its sites: the link's other direction and address family, the router's
// other links, the border's other crossings. Their paths share no destination with the ones found so far.
type nearby struct {
	pass, sites   int
	began, listed route.Time
	// asked holds the hops that this pass has looked at.
	asked map[routeset.HopID]bool
}

// nearbySeconds of the shard's budget go on one event's surroundings in each pass, or leastLooks if that is more.
// A vantage point has about that many links of any size in a large AS.
const (
	nearbySeconds = 1.5
	leastLooks    = 200
)

func (e *dossier) searchNearby(now route.Time) {
	p, n := e.p, &e.nearby
	if now.Sub(e.Began) > pursuit/2 {
		n.asked = nil
		return
	}
	if !e.wide && (e.Background || e.Status == event.Forming) || e.ebbing(now) {
		return
	}
	// The whole AS is searched while its routers may be converging. After that only a new site's own surroundings are.
	pass := e.pass(now)
	far := pass > n.pass && pass <= 2 && e.wide
	if pass > n.pass {
		n.pass, n.began, n.asked = pass, max(now, e.Began.Add(time.Second)), map[routeset.HopID]bool{}
	} else if len(e.inquiries) == n.sites || now.Sub(n.listed) < 2*time.Second {
		return
	}
	n.sites, n.listed = len(e.inquiries), now
	budget := 0
	for _, v := range p.vantages {
		budget += v.budget
	}
	for _, h := range e.surroundings(max(int(nearbySeconds*float64(budget)), leastLooks), far) {
		n.asked[h.id] = true
		for range h.looks {
			e.lookAtHop(h.id)
		}
		p.pause()
	}
}

// homeASes returns those of the event's largest sites, of the routers that failed links hang on, and of its keys.
func (e *dossier) homeASes() (ases []route.ASN) {
	const most = 6
	a := e.p.atlas
	add := func(as route.ASN) {
		if as != 0 && len(ases) < most && !slices.Contains(ases, as) {
			ases = append(ases, as)
		}
	}
	for _, k := range e.keys {
		if k.Origin == 0 {
			add(k.Mark.Border[0])
			add(k.Mark.Border[1])
			add(a.AS(k.Mark.Hop))
		}
	}
	for _, q := range slices.SortedStableFunc(slices.Values(e.inquiries), func(x, y *inquiry) int { return y.Moved - x.Moved }) {
		if add(q.Cell.Origin.AS()); q.Cell.Wide() || !e.wide && 4*q.Moved > e.size() {
			add(a.AS(q.Cell.Hop))
		}
		if q.Cell.Wide() && q.Empty() {
			add(a.AS(e.p.table.Hop(a.Behind(a.ID(q.Cell.Hop)))))
		}
	}
	return ases
}

// neighbour is a hop around an event, with how many of its paths are worth a look.
type neighbour struct {
	id    routeset.HopID
	worth float64
	looks int
}

// surroundings returns the hops on the routers and borders of the event's sites, and if far is set the others of their
// ASes. The likeliest come first, and they take at most n looks.
func (e *dossier) surroundings(n int, far bool) (all []neighbour) {
	p, a := e.p, e.p.atlas
	var borders []atlas.Border
	routers := map[routeset.HopID]bool{}
	for _, q := range e.inquiries {
		id := a.ID(q.Cell.Hop)
		routers[a.Router(id)], routers[a.Behind(id)], borders = true, true, append(borders, a.Crossing(id)...)
	}
	for _, k := range e.keys {
		if id := a.ID(k.Mark.Hop); k.Mark.IsBorder() {
			borders = append(borders, k.Mark.Border)
		} else {
			routers[a.Router(id)], routers[a.Behind(id)] = true, true
		}
	}
	delete(routers, 0)
	// A thousand hops that are slighter than this would still be under a fifth of the event.
	slight := e.size() / 5000
	for _, as := range e.ases {
		for _, id := range a.Within(as) {
			// A hop that the other shards cross too is checked by a few of them.
			h := neighbour{id, math.Sqrt(float64(a.Paths(id))) * (0.75 + p.rng.Float64()/2) / float64(min(a.Vantages(id), 3)), 1}
			if routers[a.Router(id)] || routers[a.Behind(id)] || slices.ContainsFunc(a.Crossing(id), func(b atlas.Border) bool { return slices.Contains(borders, b) }) {
				h.worth *= 8
			} else if !far || a.Paths(id) <= slight {
				continue
			}
			// Part of a large hop's paths would be a fair part of the event.
			if a.Vantages(id) <= 2 && 20*a.Paths(id) > e.size() {
				h.looks = looksAtHop
			}
			if hop := p.table.Hop(id); !e.nearby.asked[id] && !e.hasWide(hop) && (h.looks > 1 || p.heard(hop) < e.nearby.began) {
				all = append(all, h)
			}
		}
		p.work += uint64(4 * len(a.Within(as)))
		p.pause()
	}
	slices.SortFunc(all, func(x, y neighbour) int { return cmp.Compare(y.worth, x.worth) })
	for i, h := range all {
		if n -= h.looks; n < 0 {
			return all[:i]
		}
	}
	return all
}

// hasWide reports whether one of the event's sites has all of a hop's paths.
func (e *dossier) hasWide(hop route.Addr) bool {
	return slices.ContainsFunc(e.p.sitesAt[hop], func(q *inquiry) bool { return q.e == e && q.Cell.Wide() })
}

// lookAtHop has a hop checked on some path that nothing explains.
func (e *dossier) lookAtHop(id routeset.HopID) {
	p, n := e.p, len(e.p.vantages)
	// Finding a hop in a tree is slow, so a few are tried at random if many have it, and then one that is known to.
	for tries := min(4*p.atlas.Vantages(id)/n, 3); tries >= 0; tries-- {
		v := p.vantages[p.atlas.Keeper(id)%n]
		if tries > 0 {
			v = p.vantages[p.rng.IntN(n)]
		}
		a, tree := e.account(v), v.Routes.Tree()
		nodes := tree.FindID(id)
		if len(nodes) == 0 || v.offline {
			continue
		}
		node := nodes[p.rng.IntN(len(nodes))]
		lo, hi := tree.Span(node)
		pos := lo + routeset.Pos(p.rng.IntN(int(hi-lo)))
		look := suspect{dest: tree.Dest(pos), ttl: tree.Depth(node)}
		if e.Dark {
			look.ttl = route.MaxHops // only the destination's silence counts
		}
		if a.open(look.dest) {
			a.canvass.looks = append(a.canvass.looks, look)
			a.rouse()
			return
		}
	}
}
