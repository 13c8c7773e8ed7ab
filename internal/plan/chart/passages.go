package chart

import (
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// passages is what the chart knows of the ASes that paths cross.
type passages struct {
	// scouts are the first vantage points to have reached each origin. Destinations that they reach alike are a class.
	scouts map[route.ASN]*[len(marks{})]key
	// newest begins a vantage point's list of examples for an origin.
	newest   map[key]int32
	examples []example
	// links has the AS before each, as seen from a vantage point, and the one after each on the way to an origin.
	links map[key]route.ASN
}

func newPassages() passages {
	return passages{map[route.ASN]*[len(marks{})]key{}, map[key]int32{}, make([]example, 1), map[key]route.ASN{}}
}

// marks has a hash of the ASes that each scout crossed to a destination, or zero.
type marks [8]uint8

// likeness says what a guess at a path's ASes rests on. From unlike on, it is an example with ever more marks in common.
type likeness uint8

const (
	pieced likeness = iota
	unlike
	likenesses = unlike + 6
)

func (m marks) likeness(o marks) likeness {
	agree := uint(0)
	for i := range m {
		if m[i] != 0 && o[i] != 0 {
			if agree++; m[i] != o[i] {
				return unlike
			}
		}
	}
	return unlike + 1 + likeness(bits.Len(agree))
}

// mostASes is more than nearly any path crosses.
const mostASes = 10

// passage is the ASes that own a route's hops, in order. The origin is the last.
type passage struct {
	all [mostASes]route.ASN
	n   uint8
}

func (p *passage) ases() []route.ASN { return p.all[:p.n] }

// add passes over an AS that it has, or has no room for.
func (p *passage) add(ases ...route.ASN) {
	for _, as := range ases {
		if as != 0 && p.n < mostASes && !slices.Contains(p.ases(), as) {
			p.all[p.n] = as
			p.n++
		}
	}
}

// includes reports whether it crosses another's ASes, in their order.
func (p *passage) includes(o *passage) bool {
	rest := o.ases()
	for _, as := range p.ases() {
		if len(rest) > 0 && rest[0] == as {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

func (p *passage) key() (k key) {
	for _, as := range p.ases() {
		k = k.with(key(as))
	}
	return k
}

func (c *Chart) passageOf(hops []hopID, d *dest) (p passage) {
	for _, id := range hops {
		p.add(c.hops[id].as)
	}
	p.add(d.origin)
	return p
}

// example is the passage of one of a vantage point's paths, which stands for its class.
type example struct {
	passage
	earlier int32
	dest    *dest
}

const mostExamples = 12

// guess is a passage that a path may have.
type guess struct {
	passage
	likeness likeness
}

// guesses returns the passages that fit a walk's replies, the likeliest first.
func (c *Chart) guesses(w *Walk, all []guess) []guess {
	heard := c.passageOf(w.seen[:w.top+1], w.dest)
	for i := c.newest[w.vp.with(key(w.dest.origin))]; i != 0; i = c.examples[i].earlier {
		e := &c.examples[i]
		if !e.includes(&heard) {
			continue
		}
		like := w.dest.marks.likeness(e.dest.marks)
		if at := slices.IndexFunc(all, func(g guess) bool { return g.passage == e.passage }); at >= 0 {
			all[at].likeness = max(all[at].likeness, like)
		} else {
			all = append(all, guess{e.passage, like})
		}
	}
	slices.Reverse(all) // the largest class is mostly met first
	slices.SortStableFunc(all, func(a, b guess) int { return int(b.likeness) - int(a.likeness) })
	return all
}

// piece joins the ASes that have answered a walk by the links that other paths took.
func (c *Chart) piece(w *Walk) (g guess) {
	heard, from := c.passageOf(w.seen[:w.top+1], w.dest), route.ASN(0)
	for _, to := range heard.ases() {
		if !c.adjoins(w, to) {
			between := c.between(w, from, to)
			g.add(between.ases()...)
		}
		g.add(to)
		from = to
	}
	return g
}

// adjoins reports whether every TTL has been probed between a walk's first reply from an AS and the reply before.
func (c *Chart) adjoins(w *Walk, as route.ASN) bool {
	ttl := slices.IndexFunc(w.seen[:], func(id hopID) bool { return id == arrival || c.hops[id].as == as }) - 1
	for ttl > 0 && w.seen[ttl] == silent {
		ttl--
	}
	return ttl == 0 || ttl > 0 && w.seen[ttl] != unknown
}

func (c *Chart) between(w *Walk, from, to route.ASN) passage {
	var ahead, back passage
	for as, n := from, 0; as != 0 && n < mostASes; n++ {
		class, origin := linksOn(as, w.dest)
		if as = c.links[class]; as == 0 {
			as = c.links[origin]
		}
		if as == to {
			return ahead
		}
		ahead.add(as)
	}
	for as, n := to, 0; as != 0 && n < mostASes; n++ {
		if as = c.links[w.vp.with(key(as))]; as == from {
			slices.Reverse(back.ases())
			return back
		}
		back.add(as)
	}
	return passage{}
}

// linksOn names the link from an AS towards the destinations that d's first scout reached alike, and towards all of its origin.
func linksOn(as route.ASN, d *dest) (class, origin key) {
	origin = key(as).with(key(d.origin))
	return origin.with(key(d.marks[0])), origin
}

// learnPassage takes in any vantage point's, and reports whether it was news.
func (c *Chart) learnPassage(vp key, d *dest, p *passage) (news bool) {
	scouts := c.scouts[d.origin]
	if scouts == nil {
		scouts = new([len(marks{})]key)
		c.scouts[d.origin] = scouts
	}
	if i := slices.IndexFunc(scouts[:], func(s key) bool { return s == vp || s == 0 }); i >= 0 {
		scouts[i], d.marks[i], news = vp, uint8(p.key()%255)+1, true
	}
	for i := 1; i < int(p.n); i++ {
		if class, origin := linksOn(p.all[i-1], d); i > 1 || p.n == 2 {
			c.links[class], c.links[origin] = p.all[i], p.all[i]
		}
	}
	return news
}

// keepExample takes in the passage of a vantage point whose other paths are to be found.
func (c *Chart) keepExample(vp key, d *dest, p *passage) {
	list, n := vp.with(key(d.origin)), 0
	for i := c.newest[list]; i != 0; i = c.examples[i].earlier {
		if n++; n == mostExamples || c.examples[i].passage == *p && d.marks.likeness(c.examples[i].dest.marks) > unlike {
			return
		}
	}
	c.examples = append(c.examples, example{*p, c.newest[list], d})
	c.newest[list] = int32(len(c.examples) - 1)
	before := route.ASN(0)
	for _, as := range p.ases() {
		c.links[vp.with(key(as))], before = before, as
	}
}
