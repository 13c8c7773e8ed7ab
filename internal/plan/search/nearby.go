package search

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/term"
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

// SearchNearby lists the looks around the event's sites that are due.
func (e *Search) SearchNearby(now route.Time) {
	p, n := e.p, &e.nearby
	if now.Sub(e.Began) > term.Pursuit/2 {
		n.asked = nil
		return
	}
	if !e.Wide() && (e.Background || e.Status == event.Forming) || e.Ebbing(now) {
		return
	}
	// The whole AS is searched while its routers may be converging. After that only a new site's own surroundings are.
	pass := e.pass(now)
	far := pass > n.pass && pass <= 2 && e.Wide()
	if pass > n.pass {
		n.pass, n.began, n.asked = pass, max(now, e.Began.Add(time.Second)), map[routeset.HopID]bool{}
	} else if len(e.Sites()) == n.sites || now.Sub(n.listed) < 2*time.Second {
		return
	}
	n.sites, n.listed = len(e.Sites()), now
	budget := 0
	for _, v := range p.scene.Vantages() {
		budget += v.Budget()
	}
	for _, h := range e.surroundings(max(int(nearbySeconds*float64(budget)), leastLooks), far) {
		n.asked[h.id] = true
		for range h.looks {
			e.lookAtHop(h.id, h.ground)
		}
		p.Pause()
	}
}

// neighbour is a hop around an event, with how many of its paths are worth a look.
type neighbour struct {
	id     routeset.HopID
	worth  float64
	looks  int
	ground ground
}

// surroundings returns the hops on the routers and borders of the event's sites, and if far is set the others of their
// ASes. The likeliest come first, and they take at most n looks.
func (e *Search) surroundings(n int, far bool) (all []neighbour) {
	p, a := e.p, e.p.Atlas
	var borders []atlas.Border
	routers := map[routeset.HopID]bool{}
	for _, q := range e.Sites() {
		id := a.ID(q.Cell.Hop)
		routers[a.Router(id)], routers[a.Behind(id)], borders = true, true, append(borders, a.Crossing(id)...)
	}
	for _, k := range e.Keys() {
		if id := a.ID(k.Mark.Hop); k.Mark.IsBorder() {
			borders = append(borders, k.Mark.Border)
		} else {
			routers[a.Router(id)], routers[a.Behind(id)] = true, true
		}
	}
	delete(routers, 0)
	// A thousand hops that are slighter than this would still be under a fifth of the event.
	slight := e.Size() / 5000
	for _, as := range e.ASes() {
		for _, id := range a.Within(as) {
			if e.nearby.asked[id] {
				continue
			}
			// A hop that the other shards cross too is checked by a few of them.
			h := neighbour{id, math.Sqrt(float64(a.Paths(id))) * (0.75 + p.rng.Float64()/2) / float64(min(a.Vantages(id), 3)), 1, liesNearby}
			if routers[a.Router(id)] || routers[a.Behind(id)] || slices.ContainsFunc(a.Crossing(id), func(b atlas.Border) bool { return slices.Contains(borders, b) }) {
				h.worth, h.ground = 8*h.worth, liesBeside
			} else if !far || a.Paths(id) <= slight {
				continue
			}
			// Part of a large hop's paths would be a fair part of the event.
			if a.Vantages(id) <= 2 && 20*a.Paths(id) > e.Size() {
				h.looks = looksAtHop
			}
			if hop := p.Table.Hop(id); !e.HasWide(hop) && (h.looks > 1 || p.evidence.Heard(hop) < e.nearby.began) {
				all = append(all, h)
			}
		}
		p.Worked(uint64(4 * len(a.Within(as))))
		p.Pause()
	}
	slices.SortFunc(all, func(x, y neighbour) int { return cmp.Compare(y.worth, x.worth) })
	for i, h := range all {
		if n -= h.looks; n < 0 {
			return all[:i]
		}
	}
	return all
}

// lookAtHop has a hop checked on some path that nothing explains.
func (e *Search) lookAtHop(id routeset.HopID, g ground) {
	p, n := e.p, len(e.p.scene.Vantages())
	// Finding a hop in a tree is slow, so a few are tried at random if many have it, and then one that is known to.
	for tries := min(4*p.Atlas.Vantages(id)/n, 3); tries >= 0; tries-- {
		v := p.scene.Vantages()[p.Atlas.Keeper(id)%n]
		if tries > 0 {
			v = p.scene.Vantages()[p.rng.IntN(n)]
		}
		a, tree := e.canvassOf(e.Account(v)), v.Routes.Tree()
		nodes := tree.FindID(id)
		if len(nodes) == 0 || v.Offline() {
			continue
		}
		node := nodes[p.rng.IntN(len(nodes))]
		lo, hi := tree.Span(node)
		pos := lo + routeset.Pos(p.rng.IntN(int(hi-lo)))
		d, ttl := tree.Dest(pos), tree.Depth(node)
		if e.Dark {
			ttl = route.MaxHops // only the destination's silence counts
		}
		if a.Open(d) {
			a.enlist(a.plainRank(g), d, ttl)
			a.Rouse()
			return
		}
	}
}
