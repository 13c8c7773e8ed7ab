package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// model is the first stage of inference: it scores a path by its old route. The traits are the hops and AS borders that
// the route crosses, the branches of its vantage point's tree, and its origin AS. A failure comes to rest on one hop,
// an IGP change on branches, and a policy change on a border and some origins, without anyone saying which it is.
type model struct {
	weights                      weights
	base, hops, borders, origins traits
	// lessons holds the samples that it has learnt from, so that it can start again without the outdated ones.
	lessons []lesson
	// fitted is when it last did, and since the time from which stays then counted.
	fitted, since route.Time
}

type lesson struct {
	s       *search
	pos     routeset.Pos
	verdict verdict
	at      route.Time
}

// Only the ratios of these matter. A path with no lead starts at about one chance in fifty, and one with a lead at one in three.
var (
	basePrior    = gauss{-6, 1}
	hopPrior     = gauss{0, 0.15}
	leadPrior    = gauss{4, 4}
	borderPrior  = gauss{0, 0.5}
	branchPrior  = gauss{0, 0.35}
	vantagePrior = gauss{0, 1}
	originPrior  = gauss{0, 1.5}
	routeNoise   = gauss{0, 0.3}
)

const (
	// A sample whose outcome was this unlikely to go the other way teaches nothing.
	foregone   = 0.002
	maxLessons = 30_000
	refitEvery = 1500 * time.Millisecond
)

// layer keeps apart what is learnt of paths that an earlier event has taken off their stored routes.
type layer uint64

const (
	onRoute  layer = 0
	diverted layer = 1 << 63
)

func newModel() model {
	return model{base: traits{}, hops: traits{}, borders: traits{}, origins: traits{}}
}

// promote makes a lead of a trait.
func (m *model) promote(kind traits, key uint64, share float32) {
	if w := &m.weights[m.weights.of(kind, key, hopPrior)]; w.share == 0 {
		// The more is known, the less a further lead is likely to explain.
		w.prior = gauss{leadPrior.mean * (0.4 + 0.6*100/float32(100+len(m.lessons))), leadPrior.variance}
		w.mean, w.variance, w.share = w.mean+w.prior.mean, w.prior.variance, share
	}
}

func borderKey(a, b route.ASN) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

// score is the model's view of a route, or of its beginning.
type score struct {
	gauss
	// share is how much of a zone it crosses, and leads stands for the set of decisive leads.
	share float32
	leads uint32
	as    route.ASN
	site  site
	// untrodden says that no sample has come this way down the tree.
	untrodden bool
}

// reader scores the paths of one layer. Paths that come in tree order share most of the work.
type reader struct {
	s     *search
	m     *model
	layer layer
	// If learning, it makes the weights that are missing, and lists all that it used.
	learning bool
	used     []int32
	trail    [route.MaxHops + 1]struct {
		node routeset.Node
		score
	}
}

func (s *search) reader(l layer, learning bool) *reader {
	r := &reader{s: s, m: &s.q.model, layer: l, learning: learning}
	r.trail[0].gauss = routeNoise
	r.take(&r.trail[0].score, r.m.base, uint64(l), basePrior)
	return r
}

// take adds a trait to a score, and reports whether any sample has had it.
func (r *reader) take(x *score, kind traits, key uint64, prior gauss) bool {
	i, known := kind[key]
	if r.learning {
		i, known = r.m.weights.of(kind, key, prior), true
		if slices.Contains(r.used, i) {
			return true
		}
		r.used = append(r.used, i)
	}
	if !known {
		x.add(prior)
		return false
	}
	w := &r.m.weights[i]
	x.add(w.gauss)
	if x.share += w.share; w.site != offSite {
		x.leads, x.site = x.leads+mix(uint32(i)), max(x.site, w.site)
	}
	return true
}

func mix(x uint32) uint32 {
	x = (x + 1) * 0x9e3779b1
	return (x ^ x>>15) * 0x85ebca6b
}

func (r *reader) cross(x *score, hop routeset.HopID) {
	if hop == 0 {
		return
	}
	p := r.s.q.p
	if r.take(x, r.m.hops, uint64(hop), hopPrior); r.layer != onRoute {
		r.take(x, r.m.hops, uint64(hop)|uint64(r.layer), branchPrior)
	}
	if as := p.owners.of(p, hop); as != 0 && as != x.as {
		if x.as != 0 {
			r.take(x, r.m.borders, borderKey(x.as, as), borderPrior)
		}
		x.as = as
	}
}

func (r *reader) node(n routeset.Node) score {
	t := r.s.tree
	step := &r.trail[t.Depth(n)]
	if step.node == n {
		return step.score
	}
	parent := t.Parent(n)
	x := r.node(parent)
	r.cross(&x, t.HopID(n))
	switch {
	case t.Size(n) == t.Size(parent) || !r.s.q.p.uses(neighbours):
	case x.untrodden:
		x.add(branchPrior)
	default:
		x.untrodden = !r.take(&x, r.s.branches, uint64(n)|uint64(r.layer), branchPrior)
	}
	step.node, step.score = n, x
	return x
}

// path scores a path by its route in the tree or, if that is not nil, by another.
func (r *reader) path(pos routeset.Pos, other []route.Addr) score {
	s, p := r.s, r.s.q.p
	x := r.trail[0].score
	if other == nil {
		x = r.node(s.tree.Leaf(pos))
	}
	for _, hop := range other {
		id, _ := p.table.HopID(hop)
		r.cross(&x, id)
	}
	if r.take(&x, s.branches, uint64(r.layer), vantagePrior); r.layer == diverted {
		x.site = min(x.site, atCause) // it may no longer cross the failed link
	}
	if p.uses(origins) {
		r.take(&x, r.m.origins, uint64(s.origin(pos)), originPrior)
	}
	return x
}

// score scores one path, and if it is learning returns the weights that went into that.
func (s *search) score(pos routeset.Pos, learning bool) (score, []int32) {
	r := s.reader(s.layerOf(pos), learning)
	var buf [route.MaxHops]route.Addr
	x := r.path(pos, s.offTree(pos, buf[:0]))
	return x, r.used
}

// teach has the model learn from a verdict on a path that it gave a chance, and reports whether that was news to it.
func (s *search) teach(pos routeset.Pos, v verdict, at route.Time, chance float32) bool {
	m, l := &s.q.model, lesson{s, pos, v, at}
	if v.against(chance) < foregone {
		return false
	}
	l.apply()
	if len(m.lessons) < maxLessons {
		m.lessons = append(m.lessons, l)
	} else {
		m.lessons[s.q.p.rng.IntN(maxLessons)] = l
	}
	return true
}

func (l lesson) apply() {
	x, used := l.s.score(l.pos, true)
	l.s.q.model.weights.learn(used, x.gauss, l.verdict)
	l.s.q.p.work += 100
}

// refit starts the model again once stays that it has learnt from turn out to date from before routing had settled.
func (q *inquiry) refit(now route.Time) {
	m, since := &q.model, q.settling.unsettled
	if since <= m.since || now.Sub(m.fitted) < refitEvery {
		return
	}
	m.fitted, m.since = now, since
	m.lessons = slices.DeleteFunc(m.lessons, func(l lesson) bool {
		return l.s.closed || !l.s.seen[l.verdict].Contains(uint32(l.pos))
	})
	for i, w := range m.weights {
		m.weights[i].gauss, m.weights[i].stayed = w.prior, w.stayed/2
	}
	q.p.rng.Shuffle(len(m.lessons), func(i, j int) { m.lessons[i], m.lessons[j] = m.lessons[j], m.lessons[i] })
	replay := func(early bool) {
		for i, l := range m.lessons {
			if l.verdict == moved || l.at <= since == early {
				l.apply()
			}
			if i%1024 == 0 {
				q.p.pause()
			}
		}
	}
	// Most of the early stays still hold, so they give a first guess, which the rest can easily overturn.
	replay(true)
	for i, w := range m.weights {
		m.weights[i].gauss = gauss{(w.mean + w.prior.mean) / 2, w.prior.variance}
	}
	replay(false)
	q.touch(now)
}
