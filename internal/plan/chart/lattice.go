package chart

import "slices"

// lattice is all the ways that a path may take through a guess's ASes, given its replies.
type lattice struct {
	guess
	// nodes are in order of TTL, from the vantage point's. arcs are in the order of the nodes that they leave.
	nodes []node
	arcs  []arc
	// best is the likeliest way: best[ttl-1] leads to that TTL.
	best []arc
}

type node struct {
	place
	hop hopID
	ttl int
	// before is the weight of the ways to it, and beyond of those from it. lacks is the chance that it has a way which the chart lacks.
	before, beyond, lacks float32
}

type arc struct {
	from, to int
	weight   float32
	// An uncharted arc is in no fan. It is a surprise if there was a fan.
	uncharted, surprise bool
}

const (
	// mostNodes is room for some twenty forks. Beyond it the ways count as unknown.
	mostNodes = 192
	// rejoins is about the chance that a way which the chart lacks leads to a hop that another way has.
	rejoins = 0.3
)

func (c *Chart) lay(l *lattice, w *Walk, g guess) {
	l.guess, l.nodes, l.arcs = g, append(l.nodes[:0], node{place: place{name: w.vp}, hop: silent, before: 1}), l.arcs[:0]
	for i := 0; i < len(l.nodes); i++ {
		if n := &l.nodes[i]; n.hop == arrival || n.hop == unknown && n.ttl > w.top || n.ttl == deepest {
			n.beyond = 1
		} else {
			c.branch(l, w, i)
		}
	}
	for _, a := range slices.Backward(l.arcs) {
		l.nodes[a.from].beyond += a.weight * l.nodes[a.to].beyond
	}
	l.best = l.best[:0]
	through := func(a arc) float32 { return a.weight * l.nodes[a.to].beyond }
	for _, a := range l.arcs {
		switch last := len(l.best) - 1; {
		case last < 0 || a.from == l.best[last].to:
			l.best = append(l.best, a)
		case a.from == l.best[last].from && through(a) > through(l.best[last]):
			l.best[last] = a
		}
	}
}

// branch adds the ways on from a node. If the replies allow none, it goes on by one that the chart lacks.
func (c *Chart) branch(l *lattice, w *Walk, from int) {
	var f fan
	n, before := l.nodes[from], len(l.arcs)
	if n.hop != unknown && len(l.nodes) < mostNodes {
		var g grounds
		f, g = c.onward(n.keys(l.ases(), w.dest))
		l.nodes[from].lacks = c.odds.ofNewWay(g)
	}
	for x := range c.ways(f.key) {
		if f.total > 0 && x.count > 0 && w.allows(n.ttl+1, x.to) {
			c.join(l, arc{from: from, weight: float32(x.count) / float32(f.total)}, x.to)
		}
	}
	if len(l.arcs) == before {
		a := arc{from: from, weight: 1, uncharted: true, surprise: f.total > 0}
		if a.surprise {
			a.weight = rejoins * l.nodes[from].lacks
		}
		c.join(l, a, w.at(n.ttl+1))
	}
}

func (c *Chart) join(l *lattice, a arc, to hopID) {
	from := l.nodes[a.from]
	next := node{place: c.after(from.place, to, l.ases()), hop: to, ttl: from.ttl + 1}
	if to == unknown || to == arrival {
		next.name = key(to)
	}
	for a.to = len(l.nodes) - 1; l.nodes[a.to].ttl == next.ttl && l.nodes[a.to].place != next.place; {
		a.to--
	}
	if l.nodes[a.to].ttl != next.ttl {
		a.to, l.nodes = len(l.nodes), append(l.nodes, next)
	}
	l.nodes[a.to].before += from.before * a.weight
	l.arcs = append(l.arcs, a)
}

// at returns the likeliest way's node at a TTL.
func (l *lattice) at(ttl int) *node { return &l.nodes[l.best[ttl-1].to] }

// chance returns that of the path crossing a node.
func (l *lattice) chance(n *node) float32 { return n.before * n.beyond / l.nodes[0].beyond }

// fit says how well it accounts for the replies, and whether it does so with no surprise.
func (l *lattice) fit() (fit float32, foreseen bool) {
	fit, foreseen = l.nodes[0].beyond, true
	for _, a := range l.best {
		if foreseen = foreseen && !a.surprise; a.uncharted {
			fit /= 8
		}
	}
	return fit, foreseen
}

// likeliest lays out the guess that best accounts for a walk's replies. The result holds until the next call.
func (c *Chart) likeliest(w *Walk) *lattice {
	const mostTried = 3
	var room [mostExamples]guess
	guesses := c.guesses(w, room[:0])
	guesses = guesses[:min(len(guesses), mostTried)]
	best, spare, bestFit := &c.lattices[0], &c.lattices[1], float32(-1)
	for i := range len(guesses) + 1 {
		if i < len(guesses) {
			c.lay(spare, w, guesses[i])
		} else {
			c.lay(spare, w, c.piece(w))
		}
		fit, foreseen := spare.fit()
		if i == 0 && spare.likeness > unlike {
			if fit *= 16; foreseen {
				return spare
			}
		}
		if fit > bestFit {
			best, spare, bestFit = spare, best, fit
		}
	}
	return best
}
