package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// survey looks for the rest of an event among the origins that it has moved. What has moved at one vantage point has
// often moved at others, at some hop that is no site yet.
type survey struct {
	// moved holds a destination of each origin that has moved, and each one of an event that is about single destinations.
	moved []routeset.Dest
	has   map[routeset.Dest]bool
	// pass counts those that have begun, and asked this one's looks at each hop near the event.
	pass     int
	asked    map[route.Addr]uint8
	throttle pace.Throttle
}

// canvass is one vantage point's part in a survey.
type canvass struct {
	looks, strays []suspect
	// at counts the survey's entries that it has been through in its pass, and blind the looks at them that had no key to aim at.
	pass, at, blind int
	// turn is a TTL at which its traced paths differ from their old routes.
	turn int
}

const (
	// mostRoutes of an origin are read at each vantage point in a pass, and fewRoutes if the event has many origins.
	mostRoutes, fewRoutes = 96, 6
	// looksAtHop finds nine in ten of the hops that half the paths have left.
	looksAtHop = 3
)

// passes are the ages at which a pass begins: at once, and again as routers converge.
var passes = [...]time.Duration{0, 12 * time.Second, converging, 2 * converging}

// pass returns how many have begun. The later ones are for the news that spreads between ASes.
func (e *dossier) pass(now route.Time) int {
	n := 0
	for n < len(passes) && now.Sub(e.Began) >= passes[n] {
		n++
	}
	if e.Background || !e.betweenASes() && e.settledAtOnce() {
		return min(n, 2)
	}
	return n
}

func (e *dossier) betweenASes() bool {
	return slices.ContainsFunc(e.keys, func(k cause.Key) bool { return k.Mark.IsBorder() })
}

// aboutDests reports whether all the event's sites are those of single destinations.
func (e *dossier) aboutDests() bool {
	return !slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return !q.Cell.Dest.Answers() })
}

func (e *dossier) noteMoved(d routeset.Dest) {
	s, origin := &e.survey, e.p.atlas.Class(d).Origin
	if s.has[d] {
		return
	}
	if s.has == nil {
		s.has = map[routeset.Dest]bool{}
	}
	if s.has[d] = true; !e.origins[origin] || e.aboutDests() {
		e.origins[origin], s.moved = true, append(s.moved, d)
	}
}

// surveying reports whether the account has checks to send, or may have.
func (a *account) surveying(now route.Time) bool {
	s, c := &a.e.survey, &a.canvass
	if now.Sub(a.e.Began) > pursuit*2/3 {
		c.looks = nil
		return false
	}
	if pass := a.e.pass(now); pass > s.pass {
		s.pass, s.asked = pass, map[route.Addr]uint8{}
	}
	if c.pass < s.pass && len(c.looks) == 0 {
		c.pass, c.at, c.blind = s.pass, 0, 0
	}
	return len(c.looks) > 0 || c.at < len(s.moved)
}

// open reports whether nothing has a path, or is about to.
func (a *account) open(d routeset.Dest) bool {
	return !a.reported.Contains(uint32(d)) && !a.v.outdated(d) && !a.e.p.expected(a.v, d)
}

// comb lists the looks at one origin: one for each class that has a key, two for each that has none, and a few at each
// hop near the event.
func (a *account) comb(entry routeset.Dest) {
	e, p, c := a.e, a.e.p, &a.canvass
	type stratum struct {
		alike routeset.Dest
		hop   route.Addr
	}
	var buf [route.MaxHops + 1]route.Addr
	var seen []stratum
	first := func(s stratum) bool {
		n := len(seen)
		if !slices.Contains(seen, s) {
			seen = append(seen, s)
		}
		return len(seen) > n
	}
	dests, single := p.atlas.Dests(p.atlas.Class(entry).Origin), e.aboutDests()
	n := min(len(dests), max(mostRoutes/max(len(e.origins), 1), fewRoutes))
	for i, from := -1, p.rng.IntN(len(dests)+1); i < n; i++ {
		d := entry
		if i >= 0 {
			d = dests[(from+i*len(dests)/n)%len(dests)]
		}
		// The siblings of a single destination are looked at from one vantage point in each shard.
		if sibling := single && i >= 0; !a.open(d) || sibling && int(mix(uint32(d), uint32(c.pass))>>8)%len(p.vantages) != a.v.Index {
			continue
		}
		r, _ := a.v.Routes.Route(d, buf[:0])
		alike, last := p.atlas.Class(d).Alike, len(r.Hops)
		if single {
			alike = d
		}
		if ttl := e.keyTTL(d, r); ttl > 0 {
			if !e.hasWide(r.At(ttl)) && first(stratum{alike, r.At(ttl)}) {
				c.looks = append(c.looks, suspect{dest: d, ttl: ttl})
			}
		} else if last > 0 && c.blind < e.blindLooks(a.v) && first(stratum{alike: alike}) {
			// A change between ASes takes in the middle of a route, and most change its length.
			c.looks, c.blind = append(c.looks, suspect{dest: d, ttl: last}), c.blind+1
			if mid := answering(r, min(max(c.turn, last/2), last)); !e.Dark && mid < last && (!single || i < 0) {
				c.looks, c.blind = append(c.looks, suspect{dest: d, ttl: mid}), c.blind+1
			}
		}
		for i, hop := range r.Hops {
			if !e.wide && hop.Answers() && e.survey.asked[hop] < looksAtHop && hop != p.table.Addr(d) && e.near(hop) {
				e.survey.asked[hop]++
				c.looks = append(c.looks, suspect{dest: d, ttl: i + 1})
			}
		}
	}
	p.work += uint64(10 * n)
}

// blindLooks returns how many of a pass's looks may go on routes that have none of the event's keys. Those of a new link
// or a black hole never have one. The paths that a lost link moves hardly ever lack it.
func (e *dossier) blindLooks(v *vantage) int {
	switch {
	case e.Dark || !e.wide || slices.ContainsFunc(e.keys, func(k cause.Key) bool { return k.Mark.Joined && k.Sure }):
		return 2 * v.budget
	case e.betweenASes():
		return v.budget / 2
	}
	return v.budget / 8
}

// near reports whether a hop is in an AS that the event's paths have been seen to leave a hop of, close to its sites.
func (e *dossier) near(hop route.Addr) bool {
	as := e.p.atlas.AS(hop)
	return e.left[hop] > 0 || as != 0 && slices.Contains(e.ases, as)
}

// keyTTL returns a TTL at which a route would show that it has left one of the event's keys, or zero.
func (e *dossier) keyTTL(d routeset.Dest, r route.Route) int {
	p := e.p
	for _, k := range slices.Backward(e.keys) {
		if !k.Mark.Joined && k.Admits(p.table.Addr(d), p.atlas.Class(d).Origin) {
			if ttl := k.Mark.Crossing(r, p.atlas.AS); ttl > 0 {
				return ttl
			}
		}
	}
	return 0
}

// followUp looks at the paths that are like one which has moved at no site. They are often too few for a roll call to see.
func (a *account) followUp(c *change) {
	p, z := a.e.p, c.zones[0]
	if c := &a.canvass; len(z.Old) > 0 && (c.turn <= z.OldAt || c.turn > z.OldAt+len(z.Old)) {
		c.turn = z.OldAt + min(len(z.Old), 3)
	}
	ttl := answering(c.old, z.OldAt+1)
	if ttl == 0 || c.imported && c.stale || slices.ContainsFunc(a.parts, func(t *part) bool { return t.moved.Contains(uint32(c.dest)) }) {
		return
	}
	hop, queue := c.old.At(ttl), func(o *account, d routeset.Dest, ttl int) {
		if look := (suspect{dest: d, ttl: ttl}); o.open(d) && len(o.canvass.looks) < 2*o.v.budget && !slices.Contains(o.canvass.looks, look) {
			o.canvass.looks = append(o.canvass.looks, look)
			o.rouse()
		}
	}
	if siblings := p.atlas.Dests(p.atlas.Class(c.dest).Origin); !a.e.aboutDests() {
		for i, from := 0, p.rng.IntN(len(siblings)+1); i < min(len(siblings), 4*mostRoutes); i++ {
			if d := siblings[(from+i)%len(siblings)]; d != c.dest && a.v.Routes.Has(d, ttl, hop) {
				queue(a, d, ttl)
			}
		}
	}
	var buf [route.MaxHops + 1]route.Addr
	for _, o := range a.e.accounts {
		if r, _ := o.v.Routes.Route(c.dest, buf[:0]); o != a && r.Crosses(hop) {
			queue(o, c.dest, slices.Index(r.Hops, hop)+1)
		}
	}
}

func (a *account) nextLook(now route.Time) (task, bool) {
	e, p, v, c := a.e, a.e.p, a.v, &a.canvass
	var buf [route.MaxHops + 1]route.Addr
	for refused, combed := 0, 0; refused < refusals; {
		for ; len(c.looks) <= refused && c.at < len(e.survey.moved) && combed < 16; c.at, combed = c.at+1, combed+1 {
			a.comb(e.survey.moved[c.at])
		}
		if len(c.looks) <= refused {
			break
		}
		if !e.survey.throttle.Admit(now, p.evenRate()) {
			break
		}
		look := pop(&c.looks)
		r, _ := v.Routes.Route(look.dest, buf[:0])
		if look.ttl = min(look.ttl, len(r.Hops)); !r.At(look.ttl).Answers() || !a.open(look.dest) || p.forks.At(v.Name).Varies(r, look.ttl) || !p.wanted(v, look.dest) {
			continue
		}
		if v.busy[look.dest] > 0 || !p.book(now, pace.Idle, p.evenRate()/2, r.At(look.ttl)) {
			c.looks, refused = append(c.looks, look), refused+1
			continue
		}
		was := r.Clone()
		return checkTask(look.dest, onward(r, look.ttl), probe.Reach, func(now route.Time, f *shard.Finding) {
			if f != nil && !e.over {
				a.readLook(now, f, was, look.ttl)
			}
		}), true
	}
	return task{}, false
}

func (a *account) readLook(now route.Time, f *shard.Finding, r route.Route, aimed int) {
	e, p, ttl, reply := a.e, a.e.p, min(int(f.Result.TTL), len(r.Hops)), f.Result.Hop
	if f.Result.Unanswered > 0 && reply.Answers() {
		p.pacer.Silent(now, p.router(r.At(aimed)))
	}
	if reply != r.At(aimed) && reply != f.Result.Dest && (reply.Answers() || p.rng.IntN(4) == 0) {
		e.survey.throttle.Surprised(p.router(reply))
	}
	switch {
	case !p.differs(r, f) || a.v.outdated(f.Dest) || p.refer(now, path{a.v, f.Dest}, r):
	case e.left[r.At(ttl)]+e.joined[reply] > 0 || e.origins[p.atlas.Class(f.Dest).Origin] && (reply.Answers() || r.Stop == route.Reached) && !p.excused(path{a.v, f.Dest}, r, r.At(ttl), reply):
		// Where one look has found something, more will.
		a.canvass.blind -= a.v.budget / 4
		a.stray(suspect{dest: f.Dest, ttl: ttl})
	default:
		p.watched(now, a.v, f)
	}
}

func (a *account) stray(s suspect) {
	a.canvass.strays = append(a.canvass.strays, s)
	a.rouse()
}

// nextStray traces a path that the survey found to differ.
func (a *account) nextStray(now route.Time) (task, bool) {
	c, p := &a.canvass, a.e.p
	for refused := 0; refused < min(len(c.strays), refusals); {
		s := pop(&c.strays)
		if !a.open(s.dest) {
			continue
		}
		r, _ := a.v.Routes.Route(s.dest, nil)
		if a.v.busy[s.dest] > 0 || !p.book(now, pace.Pressing, p.evenRate(), around(r, s.ttl)...) {
			c.strays, refused = append(c.strays, s), refused+1
			continue
		}
		t := traceTask(s.dest, s.ttl, probe.Reach)
		t.spreads = true
		return t, true
	}
	return task{}, false
}
