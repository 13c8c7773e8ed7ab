package search

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// survey looks for the rest of an event among the origins that it has moved. What has moved at one vantage point has
// often moved at others, at some hop that is no site yet.
type survey struct {
	// pass counts those that have begun, and asked this one's looks at each hop near the event.
	pass     int
	asked    map[route.Addr]uint8
	throttle pace.Throttle
}

const (
	// mostRoutes of an origin are read at each vantage point in a pass, and fewRoutes if the event has many origins.
	mostRoutes, fewRoutes = 96, 6
	// looksAtHop finds nine in ten of the hops that half the paths have left.
	looksAtHop = 3
)

// passes are the ages at which a pass begins: at once, and again as routers converge.
var passes = [...]time.Duration{0, 12 * time.Second, term.Converging, 2 * term.Converging}

// pass returns how many have begun. The later ones are for the news that spreads between ASes.
func (e *Search) pass(now route.Time) int {
	n := 0
	for n < len(passes) && now.Sub(e.Began) >= passes[n] {
		n++
	}
	if e.Background || !e.BetweenASes() && e.SettledAtOnce() {
		return min(n, 2)
	}
	return n
}

// surveying reports whether the account has checks to send, or may have.
func (a *canvass) surveying(now route.Time) bool {
	s := &a.e.survey
	if now.Sub(a.e.Began) > term.Pursuit*2/3 {
		a.looks = nil
		return false
	}
	if pass := a.e.pass(now); pass > s.pass {
		s.pass, s.asked = pass, map[route.Addr]uint8{}
	}
	if a.pass < s.pass && len(a.looks) == 0 {
		a.pass, a.at, a.blind = s.pass, 0, 0
	}
	return len(a.looks) > 0 || a.at < len(a.e.MovedDests())
}

// comb lists the looks at one origin: one for each class that has a key, two for each that has none, and a few at each
// hop near the event.
func (a *canvass) comb(entry routeset.Dest) {
	e, p := a.e, a.e.p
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
	dests, single := p.Atlas.Dests(p.Atlas.Class(entry).Origin), e.AboutDests()
	n := min(len(dests), max(mostRoutes/max(e.CountOrigins(), 1), fewRoutes))
	for i, from := -1, p.rng.IntN(len(dests)+1); i < n; i++ {
		d := entry
		if i >= 0 {
			d = dests[(from+i*len(dests)/n)%len(dests)]
		}
		// The siblings of a single destination are looked at from one vantage point in each shard.
		if sibling := single && i >= 0; !a.Open(d) || sibling && int(term.Mix(uint32(d), uint32(a.pass))>>8)%len(p.scene.Vantages()) != a.v.Index {
			continue
		}
		r, _ := a.v.Routes.Route(d, buf[:0])
		alike, last := p.Atlas.Class(d).Alike, len(r.Hops)
		if single {
			alike = d
		}
		if ttl := e.keyTTL(d, r); ttl > 0 {
			if !e.HasWide(r.At(ttl)) && first(stratum{alike, r.At(ttl)}) {
				a.looks = append(a.looks, spend.Suspect{Dest: d, TTL: ttl})
			}
		} else if last > 0 && a.blind < e.blindLooks(a.v) && first(stratum{alike: alike}) {
			// A change between ASes takes in the middle of a route, and most change its length.
			a.looks, a.blind = append(a.looks, spend.Suspect{Dest: d, TTL: last}), a.blind+1
			if mid := term.Answering(r, min(max(a.turn, last/2), last)); !e.Dark && mid < last && (!single || i < 0) {
				a.looks, a.blind = append(a.looks, spend.Suspect{Dest: d, TTL: mid}), a.blind+1
			}
		}
		for i, hop := range r.Hops {
			if !e.Wide() && hop.Answers() && e.survey.asked[hop] < looksAtHop && hop != p.Table.Addr(d) && e.Near(hop) {
				e.survey.asked[hop]++
				a.looks = append(a.looks, spend.Suspect{Dest: d, TTL: i + 1})
			}
		}
	}
	p.Worked(uint64(10 * n))
}

// blindLooks returns how many of a pass's looks may go on routes that have none of the event's keys. Those of a new link
// or a black hole never have one. The paths that a lost link moves hardly ever lack it.
func (e *Search) blindLooks(v *scene.Vantage) int {
	switch {
	case e.Dark || !e.Wide() || slices.ContainsFunc(e.Keys(), func(k cause.Key) bool { return k.Mark.Joined && k.Sure }):
		return 2 * v.Budget()
	case e.BetweenASes():
		return v.Budget() / 2
	}
	return v.Budget() / 8
}

// keyTTL returns a TTL at which a route would show that it has left one of the event's keys, or zero.
func (e *Search) keyTTL(d routeset.Dest, r route.Route) int {
	p := e.p
	for _, k := range slices.Backward(e.Keys()) {
		if !k.Mark.Joined && k.Admits(p.Table.Addr(d), p.Atlas.Class(d).Origin) {
			if ttl := k.Mark.Crossing(r, p.Atlas.AS); ttl > 0 {
				return ttl
			}
		}
	}
	return 0
}

// followUp looks at the paths that are like one which has moved at no site. They are often too few for a roll call to see.
func (a *canvass) followUp(c *scene.Change) {
	p, z := a.e.p, c.Zones[0]
	if len(z.Old) > 0 && (a.turn <= z.OldAt || a.turn > z.OldAt+len(z.Old)) {
		a.turn = z.OldAt + min(len(z.Old), 3)
	}
	ttl := term.Answering(c.Old, z.OldAt+1)
	if ttl == 0 || c.Imported && c.Stale || a.BelievesMoved(c.Dest) {
		return
	}
	hop, queue := c.Old.At(ttl), func(o *canvass, d routeset.Dest, ttl int) {
		if look := (spend.Suspect{Dest: d, TTL: ttl}); o.Open(d) && len(o.looks) < 2*o.v.Budget() && !slices.Contains(o.looks, look) {
			o.looks = append(o.looks, look)
			o.Rouse()
		}
	}
	if siblings := p.Atlas.Dests(p.Atlas.Class(c.Dest).Origin); !a.e.AboutDests() {
		for i, from := 0, p.rng.IntN(len(siblings)+1); i < min(len(siblings), 4*mostRoutes); i++ {
			if d := siblings[(from+i)%len(siblings)]; d != c.Dest && a.v.Routes.Has(d, ttl, hop) {
				queue(a, d, ttl)
			}
		}
	}
	var buf [route.MaxHops + 1]route.Addr
	for _, o := range a.e.Accounts() {
		if r, _ := o.Vantage().Routes.Route(c.Dest, buf[:0]); o != a.Account && r.Crosses(hop) {
			queue(a.e.canvassOf(o), c.Dest, slices.Index(r.Hops, hop)+1)
		}
	}
}

func (a *canvass) nextLook(now route.Time) (spend.Task, bool) {
	e, p, v := a.e, a.e.p, a.v
	var buf [route.MaxHops + 1]route.Addr
	for refused, combed := 0, 0; refused < spend.Refusals; {
		for ; len(a.looks) <= refused && a.at < len(e.MovedDests()) && combed < 16; a.at, combed = a.at+1, combed+1 {
			a.comb(e.MovedDests()[a.at])
		}
		if len(a.looks) <= refused {
			break
		}
		if !e.survey.throttle.Admit(now, p.spend.EvenRate()) {
			break
		}
		look := term.Pop(&a.looks)
		r, _ := v.Routes.Route(look.Dest, buf[:0])
		if look.TTL = min(look.TTL, len(r.Hops)); !r.At(look.TTL).Answers() || !a.Open(look.Dest) || v.Forks().Varies(r, look.TTL) || !v.Wanted(look.Dest) {
			continue
		}
		if v.IsBusy(look.Dest) || !p.spend.Book(now, pace.Idle, p.spend.EvenRate()/2, r.At(look.TTL)) {
			a.looks, refused = append(a.looks, look), refused+1
			continue
		}
		was := r.Clone()
		return spend.CheckTask(look.Dest, spend.Onward(r, look.TTL), probe.Reach, func(now route.Time, f *shard.Finding) {
			if f != nil && !e.Over() {
				a.readLook(now, f, was, look.TTL)
			}
		}), true
	}
	return spend.Task{}, false
}

func (a *canvass) readLook(now route.Time, f *shard.Finding, r route.Route, aimed int) {
	e, p, ttl, reply := a.e, a.e.p, min(int(f.Result.TTL), len(r.Hops)), f.Result.Hop
	if f.Result.Unanswered > 0 && reply.Answers() {
		p.spend.Pacer.Silent(now, p.Router(r.At(aimed)))
	}
	if reply != r.At(aimed) && reply != f.Result.Dest && (reply.Answers() || p.rng.IntN(4) == 0) {
		e.survey.throttle.Surprised(p.Router(reply))
	}
	switch {
	case !p.evidence.Differs(r, f) || a.v.Outdated(f.Dest) || p.links.Refer(now, scene.Path{V: a.v, Dest: f.Dest}, r):
	case e.TimesLeft(r.At(ttl))+e.TimesJoined(reply) > 0 || e.MovedOrigin(f.Dest) && (reply.Answers() || r.Stop == route.Reached) && !a.v.Excused(f.Dest, r, r.At(ttl), reply):
		// Where one look has found something, more will.
		a.blind -= a.v.Budget() / 4
		a.stray(spend.Suspect{Dest: f.Dest, TTL: ttl})
	default:
		p.links.Watched(now, a.v, f)
	}
}

func (a *canvass) stray(s spend.Suspect) {
	a.strays = append(a.strays, s)
	a.Rouse()
}

// nextStray traces a path that the survey found to differ.
func (a *canvass) nextStray(now route.Time) (spend.Task, bool) {
	p := a.e.p
	for refused := 0; refused < min(len(a.strays), spend.Refusals); {
		s := term.Pop(&a.strays)
		if !a.Open(s.Dest) {
			continue
		}
		r, _ := a.v.Routes.Route(s.Dest, nil)
		if a.v.IsBusy(s.Dest) || !p.spend.Book(now, pace.Pressing, p.spend.EvenRate(), spend.Around(r, s.TTL)...) {
			a.strays, refused = append(a.strays, s), refused+1
			continue
		}
		t := spend.TraceTask(s.Dest, s.TTL, probe.Reach)
		t.Spreads = true
		return t, true
	}
	return spend.Task{}, false
}
