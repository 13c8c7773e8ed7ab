// Package bgp finds the paths that a routing change has moved from what routers say of their best routes.
//
// An update names paths at once. Those that lost or gained the same link are put down to one cause, and a few of each are
// traced. Triage treats those traces like any others, so only probes open an event. Once it has taken them, the cause's
// other paths are inferred to have moved with it.
package bgp

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// rosterEvery is how often a server is asked which routers it has.
const rosterEvery = 5 * time.Second

// Listener holds what routers have lately said of the shard's paths.
type Listener struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	rng      *rand.Rand
	refer    Refer

	servers map[string]*server
	// words are in the order in which they came.
	words []*word
	kinds map[string]*kind
	// owners has the event of each root, as of the last review.
	owners   map[cause.Mark]*scene.Footprint
	roots    []*root
	desks    map[*scene.Vantage]*desk
	disputes map[*report.Account]*dispute
	// reviewed is when they were last gone through, and regroup says that their causes may have changed since.
	reviewed route.Time
	regroup  bool
	// calm says that they had none. A change is then worth an event however few paths it has, and cannot be some other's remnant.
	calm bool
	// news counts the words that have come since then, or that were waiting for samples.
	news int
}

// Refer has a path sampled by a site that it is a member of, and reports whether it will be.
type Refer func(route.Time, scene.Path, route.Route) bool

// New returns one that has heard nothing.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, rng *rand.Rand, refer Refer) *Listener {
	return &Listener{
		Term: t, spend: s, evidence: e, scene: sc, books: b, rng: rng, refer: refer,
		servers: map[string]*server{}, kinds: map[string]*kind{}, desks: map[*scene.Vantage]*desk{},
	}
}

// server is one that routers may be connected to.
type server struct {
	listed route.Time
	// feeds are those of its routers that forward any of the shard's paths.
	feeds []*feed
}

type feed struct {
	cursor bestpath.Cursor
	ties   []*tie
}

// tie joins a router's feed to a vantage point whose packets it forwards.
type tie struct {
	v  *scene.Vantage
	as route.ASN
	// chosen says that it tells of its best routes alone.
	chosen bool
	// hops are the router's on the vantage point's routes. There are none for its first router, which has all its paths.
	hops []route.Addr
	// latest holds each path's last word.
	latest map[routeset.Dest]*word
}

// Ask returns what to ask a server now, or nil.
func (p *Listener) Ask(now route.Time, name string) *bestpath.Question {
	s := p.servers[name]
	if s == nil {
		s = &server{}
		p.servers[name] = s
	}
	q := &bestpath.Question{Routers: now.Sub(s.listed) >= rosterEvery}
	if q.Routers {
		s.listed = now
	}
	for _, t := range s.feeds {
		q.Since = append(q.Since, t.cursor)
	}
	if !q.Routers && len(q.Since) == 0 {
		return nil
	}
	return q
}

// Hear takes its answer, which must be to the last question. firstRouter returns what a vantage point's label says, if anything.
func (p *Listener) Hear(now route.Time, name string, a *bestpath.Answer, firstRouter func(route.VP) route.Addr) {
	s := p.servers[name]
	if s == nil {
		return
	}
	for _, news := range a.News {
		if t := s.feed(news.Cursor.Feed); t != nil {
			t.cursor = news.Cursor
			p.read(now, t, news.Moves)
		}
	}
	for _, t := range s.feeds {
		for _, k := range t.ties {
			if len(k.hops) == 0 && k.chosen {
				p.deskOf(k.v).fed = now
			}
		}
	}
	if a.Listed {
		p.tieUp(s, a.Routers, firstRouter)
	}
}

// hasOwnFeed reports whether a vantage point's first router can be heard.
func (p *Listener) hasOwnFeed(v *scene.Vantage) bool {
	k := p.desks[v]
	return k != nil && p.reviewed.Sub(k.fed) < rosterEvery
}

func (s *server) feed(id bestpath.ID) *feed {
	if i := slices.IndexFunc(s.feeds, func(t *feed) bool { return t.cursor.Feed == id }); i >= 0 {
		return s.feeds[i]
	}
	return nil
}

// tieUp finds the vantage points of each router: those whose label names it, and those whose routes show it.
func (p *Listener) tieUp(s *server, routers []bestpath.Router, firstRouter func(route.VP) route.Addr) {
	var feeds []*feed
	labels := make([]route.Addr, len(p.scene.Vantages()))
	for i := 0; len(routers) > 0 && i < len(labels); i++ {
		labels[i] = firstRouter(p.scene.Vantages()[i].Name)
	}
	for _, r := range routers {
		t := s.feed(r.ID)
		if t == nil {
			t = &feed{cursor: bestpath.Cursor{Feed: r.ID}}
		}
		earlier, crossed := t.ties, p.crossed(r.Addrs)
		t.ties = nil
		for i, v := range p.scene.Vantages() {
			hops := slices.DeleteFunc(slices.Clone(crossed), func(hop route.Addr) bool { return len(v.Routes.Tree().Find(hop)) == 0 })
			if labels[i].Answers() && slices.Contains(r.Addrs, labels[i]) {
				hops = nil
			} else if len(hops) == 0 {
				continue
			} else if slices.ContainsFunc(hops, func(hop route.Addr) bool { return isFirst(v, hop) }) {
				hops = nil
			}
			k := &tie{v: v, latest: map[routeset.Dest]*word{}}
			if at := slices.IndexFunc(earlier, func(o *tie) bool { return o.v == v }); at >= 0 {
				k = earlier[at]
			}
			k.as, k.chosen, k.hops, t.ties = r.AS, r.Chosen, hops, append(t.ties, k)
		}
		if len(t.ties) > 0 {
			feeds = append(feeds, t)
		}
		p.Worked(uint64(len(r.Addrs) + len(labels)))
	}
	s.feeds = feeds
}

// isFirst reports whether most of a vantage point's routes begin with a hop. The others are then of another family, or missed it.
func isFirst(v *scene.Vantage, hop route.Addr) bool {
	tree := v.Routes.Tree()
	return slices.ContainsFunc(tree.Find(hop), func(n routeset.Node) bool {
		from, to := tree.Span(n)
		return tree.Depth(n) == 1 && 2*int(to-from) > tree.Paths()
	})
}

// crossed returns those of some addresses that the shard's routes have. A private one may be any router's.
func (p *Listener) crossed(addrs []route.Addr) (hops []route.Addr) {
	for _, a := range addrs {
		if a.Answers() && !a.Local() && p.Atlas.Paths(p.Atlas.ID(a)) > 0 {
			hops = append(hops, a)
		}
	}
	return hops
}

func (p *Listener) read(now route.Time, t *feed, moves []bestpath.Move) {
	for i := range moves {
		m := &moves[i]
		for _, prefix := range m.Prefixes {
			dests := p.Atlas.In(prefix)
			for _, k := range t.ties {
				var of *lot
				if len(dests) >= leastLot {
					of = &lot{}
				}
				for _, d := range dests {
					if p.routedBy(d, prefix) {
						p.note(now.Add(-m.Age), k, d, m, of)
					}
				}
			}
			p.Worked(uint64(4 * len(t.ties) * len(dests)))
		}
		if i%64 == 63 {
			p.Pause()
		}
	}
}

// routedBy reports whether no more specific prefix is known to have a destination.
func (p *Listener) routedBy(d routeset.Dest, prefix netip.Prefix) bool {
	own, listed := p.Origins.PrefixOf(p.Table.Addr(d))
	return !listed || own.Bits() <= prefix.Bits()
}
