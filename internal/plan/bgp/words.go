package bgp

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// exploring is how long a router may try other paths on the way to its last.
	exploring = 6 * time.Second
	// mostWords bounds a shard's to some 200 MB, and mostOfOne those of one router at one vantage point.
	mostWords, mostOfOne = 1 << 20, 1 << 18
)

// word is what a router has said of one path: that it has gone from one way to another.
type word struct {
	tie      *tie
	dest     routeset.Dest
	from, to *bestpath.Way
	// first is when it began to speak of this change, and at when it last did.
	first, at route.Time
	// earlier is the word that brought the path onto the first of them, if that is remembered.
	earlier *word
	kind    *kind
	// of is its happening as of the last review, if it has any.
	of *happening
	// credible says that the path's stored route went the way that the router says it did.
	// Packets need not follow BGP's best path, and then its changes may be none of theirs.
	credible bool
	// void says that it has been taken back or forgotten.
	void bool

	found finding
	// lot is set if its prefix has several destinations.
	lot *lot
	// checked says that it has had a check, and no trace.
	checked bool
	// stayedAt is when it was last found on its old way.
	stayedAt route.Time
	// read is the time of the last trace by other work that has been held against it.
	read route.Time
	// tries counts its traces, and due is when it may have another.
	tries uint8
	due   route.Time
	// in is the account that reports the path on its strength.
	in *report.Account
}

// lot is the words of one prefix. A static route overrules BGP for a whole prefix, so each lot gets a check, which speaks for the rest.
type lot struct {
	// found is the latest, and due is when it may be given a check if it has none.
	found finding
	due   route.Time
}

// leastLot destinations make a lot.
const leastLot = 4

// disproved reports whether a probe has found the word's path on its old way, or failing that another of its prefix.
func (w *word) disproved() bool {
	return w.found == stayed || w.found == untraced && w.lot != nil && w.lot.found == stayed
}

// find takes in what the path's own probe has shown.
func (w *word) find(f finding) {
	if w.found = f; w.lot != nil {
		w.lot.found = f
	}
}

// finding is what the path's own trace has shown.
type finding uint8

const (
	untraced finding = iota
	moved
	stayed
)

// note takes in a move of one path.
func (p *Listener) note(at route.Time, k *tie, d routeset.Dest, m *bestpath.Move, of *lot) {
	p.news++
	last := k.latest[d]
	for w := last; w != nil; w = w.earlier {
		if w.from.Equal(&m.To) {
			p.takeBack(at, last, w)
			return
		}
	}
	goesOn := last != nil && last.to.Equal(&m.From)
	if goesOn && at.Sub(last.at) < exploring {
		last.to, last.at = &m.To, at
		p.classify(last)
		return
	}
	var buf [route.MaxHops + 1]route.Addr
	r, routed := k.v.Routes.Route(d, buf[:0])
	if last == nil && (!routed || len(k.hops) > 0 && !slices.ContainsFunc(k.hops, r.Crosses)) || len(p.words) >= mostWords || len(k.latest) >= mostOfOne {
		return
	}
	if last != nil && !goesOn {
		// It is of another neighbour's route. The one that the path was on has the say.
		if last.credible || !p.follows(k, r, &m.From) {
			return
		}
		p.forget(last)
		last = nil
	}
	w := &word{tie: k, dest: d, from: &m.From, to: &m.To, first: at, at: at, earlier: last, lot: of}
	w.credible = last != nil && last.credible || p.follows(k, r, w.from) || p.follows(k, r, w.to)
	k.latest[d], p.words = w, append(p.words, w)
	p.classify(w)
}

// takeBack voids a path's words from its last down to one whose old way it has again.
func (p *Listener) takeBack(at route.Time, last, down *word) {
	for w := last; w != down.earlier; w = w.earlier {
		w.vouchIn(nil)
		p.forget(w)
	}
	if down.earlier != nil {
		last.tie.latest[last.dest] = down.earlier
	}
	// The stored route of a path that was traced meanwhile is out of date, and if no event has the path nothing else knows.
	if measured, _ := last.tie.v.Routes.Times(last.dest); down.found == moved && !down.checked && measured < at && last.tie.v.LiveDetours(last.dest) == 0 {
		p.deskOf(last.tie.v).addReturn(last.dest)
	}
}

// forget lets go of a word. Its report stands.
func (p *Listener) forget(w *word) {
	if w.void {
		return
	}
	if w.void, p.regroup = true, true; w.tie.latest[w.dest] == w {
		delete(w.tie.latest, w.dest)
	}
	w.kind.words--
}

// vouchIn has an account, or none, report the word's path in place of the last.
func (w *word) vouchIn(a *report.Account) {
	if w.in != nil && w.in != a {
		w.in.Disavow(w.dest)
	}
	if w.in = a; a != nil {
		a.Vouch(w.dest)
	}
}

// beyond returns the hops of a route from the router on, and the TTL of the first.
func (k *tie) beyond(r route.Route) (hops []route.Addr, ttl int) {
	i := max(slices.IndexFunc(r.Hops, func(hop route.Addr) bool { return slices.Contains(k.hops, hop) }), 0)
	return r.Hops[min(i+1, len(r.Hops)):], i + 2
}

// follows reports whether a route shows no AS but those of a way. A route that leads nowhere follows a withdrawal.
func (p *Listener) follows(k *tie, r route.Route, way *bestpath.Way) bool {
	if way.Withdrawn {
		return r.Stop.Broken()
	}
	hops, _ := k.beyond(r)
	return !slices.ContainsFunc(hops, func(hop route.Addr) bool {
		as := p.Atlas.AS(hop)
		return as != 0 && as != k.as && !slices.Contains(way.Path, as)
	})
}

// tells returns the first TTL at which a route has a hop that only one of two ways has, or zero.
func (p *Listener) tells(k *tie, r route.Route, only, not *bestpath.Way) int {
	hops, ttl := k.beyond(r)
	for i, hop := range hops {
		if p.liesOn(hop, only, not) {
			return ttl + i
		}
	}
	return 0
}

// liesOn reports whether a hop belongs to one of two ways alone.
func (p *Listener) liesOn(hop route.Addr, only, not *bestpath.Way) bool {
	as := p.Atlas.AS(hop)
	return hop.Answers() && hop == only.Next && hop != not.Next || as != 0 && slices.Contains(only.Path, as) && !slices.Contains(not.Path, as)
}

// foretells reports whether a word explains a change. An import may have been out of date anywhere, so of one it must explain every zone.
func (p *Listener) foretells(w *word, c *shard.Change) bool {
	explains := func(z route.Zone) bool {
		return slices.ContainsFunc(z.Left(), func(hop route.Addr) bool { return p.liesOn(hop, w.from, w.to) }) ||
			slices.ContainsFunc(z.Joined(), func(hop route.Addr) bool { return p.liesOn(hop, w.to, w.from) })
	}
	if w.to.Withdrawn && !p.arrived(w, c.New) { // every hop was that way's alone
		return false
	}
	return !c.OldImported || !slices.ContainsFunc(c.Zones, func(z route.Zone) bool { return !explains(z) })
}

// arrived reports whether the stored route of a word's path shows its new way, and nothing of the old.
func (p *Listener) arrived(w *word, r route.Route) bool {
	if w.to.Withdrawn {
		return r.Stop.Broken() || w.credible && !p.follows(w.tie, r, w.from)
	}
	return p.tells(w.tie, r, w.from, w.to) == 0 && p.tells(w.tie, r, w.to, w.from) > 0
}
