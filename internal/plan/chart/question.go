package chart

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Question is a probe that a walk wants.
type Question struct {
	TTL int
	// Likely holds who may answer, in no order. It is empty if the chart cannot say.
	Likely []Chance
	// tries unanswered probes show that the hop is silent.
	tries int
	drawn bool
	trial trial
}

// Chance is that of a hop, which may be route.Silent or the destination.
type Chance struct {
	Hop    route.Addr
	Chance float32
}

func (q *Question) expects(hop route.Addr) bool {
	return slices.ContainsFunc(q.Likely, func(c Chance) bool { return c.Hop == hop })
}

// A hop is asked if it is wrong with a chance of mostRisk, and else in proportion to that chance.
// So a fan that many paths use goes on being tested, and each such test leaves about mostRisk wrong hops.
const mostRisk = 0.02

// doubt is the reason to ask a TTL.
type doubt struct {
	// risk is the chance that the likeliest way is wrong there. ofAS is the part of it that is for the guess at the ASes.
	risk, ofAS float32
	tally      *tally
	// needed says that it must be asked whatever the risk.
	needed bool
	// quiet is the chance that nothing answers there.
	quiet float32
}

type doubts [deepest + gapLimit + 1]doubt

// provenEnds routes to a destination must have had their end probed, before others take it on trust.
const provenEnds = 2

func (c *Chart) doubts(w *Walk, l *lattice) (all doubts) {
	n := len(l.best)
	for ttl := 1; ttl <= n; ttl++ {
		all[ttl].risk = 1 + l.nodes[l.best[ttl-1].from].lacks
		// A new link must have both ends heard, or a wrong guess before it would be learnt as a way.
		all[ttl].needed = ttl < n && l.best[ttl].uncharted
	}
	for i := 1; i < len(l.nodes) && l.nodes[i].ttl <= n; i++ {
		x := &l.nodes[i]
		if x.hop == l.at(x.ttl).hop {
			all[x.ttl].risk -= l.chance(x)
		}
		if x.hop == silent || x.hop == arrival && !w.dest.answers {
			all[x.ttl].quiet += l.chance(x)
		}
	}
	if w.dest.ends < provenEnds && l.at(n).hop == arrival {
		for ttl := n - 1; ttl <= n+(gapLimit-1)*one(w.seen[n] == silent); ttl++ {
			all[ttl].needed = true
		}
	}
	c.doubtASes(w, l, &all)
	for ttl := range all {
		if w.seen[ttl] != unknown {
			all[ttl] = doubt{}
		}
	}
	return all
}

// doubtASes adds the risk that the path does not cross an AS at all, to the hops of each that has not answered.
func (c *Chart) doubtASes(w *Walk, l *lattice, all *doubts) {
	heard := uint(1) // by how many ASes have been entered
	for ttl := 1; ttl <= min(w.last, len(l.best)); ttl++ {
		heard |= uint(one(w.seen[ttl] >= firstHop)) << l.at(ttl).entered
	}
	for ttl := 1; ttl <= len(l.best); ttl++ {
		// Every path begins in the same AS, and ends in its origin.
		x := l.at(ttl)
		if beyond := heard >> x.entered; x.hop >= firstHop && x.entered > 1 && x.entered < int(l.n) && beyond&1 == 0 {
			later := one(beyond != 0) + one(beyond&^(1<<(int(l.n)-x.entered)) != 0) + one(beyond&2 != 0 && x.entered+1 < int(l.n))
			d := &all[ttl]
			d.tally = &c.odds.ases[l.likeness][2*later+one(x.entered == 2 && l.n > 3)]
			d.ofAS = d.tally.chance(0.25)
			d.risk += d.ofAS
		}
	}
}

// Ask returns the most telling question that fits, of those that a walk has. done says that it has none.
func (c *Chart) Ask(w *Walk, fits func(*Question) bool) (q *Question, done bool) {
	l := c.likeliest(w)
	c.laid, c.laidFor = l, w
	doubts := c.doubts(w, l)
	ttls := make([]int, 0, len(doubts))
	if ttl := w.explore(l); ttl > 0 {
		ttls, doubts[ttl] = append(ttls, ttl), doubt{needed: true}
	} else {
		ttls = w.inDoubt(l, &doubts, ttls)
	}
	for _, ttl := range ttls {
		// A lesser doubt may be settled by the answer to a greater one.
		if d := doubts[ttl]; d.needed || d.risk > 0.7*doubts[ttls[0]].risk {
			if q := c.question(w, l, ttl, d); fits(q) {
				return q, false
			}
		}
	}
	return nil, len(ttls) == 0
}

// inDoubt lists the TTLs to ask, the most telling first. Every path has one reply at least.
func (w *Walk) inDoubt(l *lattice, all *doubts, ttls []int) []int {
	for ttl := 1; ttl < len(all); ttl++ {
		if d := &all[ttl]; d.needed || d.risk > 0 && (d.risk-d.ofAS > mostRisk*w.lot(key(ttl)) || d.risk > mostRisk || d.ofAS > mostRisk*w.lot(0)) {
			ttls = append(ttls, ttl)
		}
	}
	for ttl := len(l.best); ttl > 0 && len(ttls) == 0 && w.last == 0; ttl-- {
		if l.at(ttl).hop >= firstHop {
			ttls = append(ttls, ttl)
		}
	}
	// Silence takes several probes. Of equals the farthest is best, since it also shows that the way there is as long as was thought.
	worth := func(ttl int) float32 {
		return (all[ttl].risk + float32(2*one(all[ttl].needed))) * (1 - all[ttl].quiet/2) * (1 + float32(ttl)/128)
	}
	slices.SortFunc(ttls, func(a, b int) int { return cmp.Compare(worth(b), worth(a)) })
	return ttls
}

// lot is a random number up to 1 that stays the same throughout the walk.
func (w *Walk) lot(k key) float32 { return float32(w.dice.with(k)>>40+1) / (1 << 24) }

// explore returns a TTL in the last stretch of the likeliest way that the chart knows nothing of, or zero.
// It leaps where it can, since a reply names an AS and so may fill in much of the rest.
func (w *Walk) explore(l *lattice) int {
	const opening = 8
	hi := len(l.best)
	open := l.at(hi).hop == unknown
	for ttl := hi; ttl > w.last+1; ttl-- {
		if w.misses[ttl] > 0 && w.seen[ttl-1] == unknown {
			hi, open = ttl-1, false // the route may have ended before that silence
		}
	}
	for hi > 0 && l.at(hi).hop != unknown {
		hi--
	}
	lo := hi
	for lo > 1 && l.at(lo-1).hop == unknown {
		lo--
	}
	switch {
	case hi == 0:
		return 0
	case l.at(lo).entered == int(l.n) || lo > w.last+1 && w.seen[lo-1] == silent:
		return lo
	case !open:
		return (lo + hi + 1) / 2
	}
	ttl := min(max(lo+1, opening*one(w.last == 0)), deepest)
	for ttl > lo && w.misses[ttl] > 0 {
		ttl--
	}
	return ttl
}

func (c *Chart) question(w *Walk, l *lattice, ttl int, d doubt) *Question {
	q := &Question{TTL: ttl, tries: 3, drawn: !d.needed}
	if q.drawn {
		q.trial = trial{tally: d.tally, guess: l.key()}
	}
	switch {
	case d.quiet > 1-mostRisk, ttl > w.last+2 && w.seen[ttl-1] == silent && w.seen[ttl-2] == silent:
		q.tries = 1
	case d.quiet > 0.1:
		q.tries = 2
	}
	for i := range l.nodes {
		if x := &l.nodes[i]; x.ttl == ttl && x.hop != unknown && l.chance(x) > mostRisk {
			hop := c.hops[x.hop].addr
			if x.hop == arrival && w.dest.answers {
				hop = w.dest.addr
			}
			q.Likely = append(q.Likely, Chance{hop, l.chance(x)})
		}
	}
	return q
}
