package chart

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Learn takes in a route that was found elsewhere. own says that this chart has other paths of its vantage point to find.
func (c *Chart) Learn(s Sketch, own bool) {
	d, vp := c.dest(s.Dest), keyOfVP(s.VP)
	if n := len(s.Route.Hops); n == 0 || n >= deepest || d.origin == 0 || s.Route.Stop > route.Reached {
		return
	}
	ids := make([]hopID, 0, deepest)
	for _, addr := range s.Route.Hops {
		ids = append(ids, c.id(vp, d, addr))
	}
	if s.Route.Stop == route.Gap {
		ids = append(ids, arrival)
	}
	c.learn(lesson{vp: vp, dest: d, hops: ids, reached: s.Route.Stop == route.Reached, own: own, probed: s.Probed})
}

// lesson is a route that ends in arrival.
type lesson struct {
	vp            key
	dest          *dest
	hops          []hopID
	reached, own  bool
	probed, drawn probe.TTLSet
}

func (c *Chart) learnWalk(w *Walk, ids []hopID, s Sketch) (news bool) {
	p := c.passageOf(ids, w.dest)
	for _, t := range w.trials {
		t.tally.add(t.surprised && t.guess != p.key())
	}
	return c.learn(lesson{w.vp, w.dest, ids, s.Route.Stop == route.Reached, true, s.Probed, w.drawn})
}

func (c *Chart) learn(l lesson) (news bool) {
	if cutShort := l.dest.answers && !l.reached; cutShort || c.full() {
		return false
	}
	p := c.passageOf(l.hops, l.dest)
	news = c.learnEnd(l)
	if news = c.learnPassage(l.vp, l.dest, &p) || news; l.own {
		c.keepExample(l.vp, l.dest, &p)
	}
	at := place{name: l.vp}
	for i, id := range l.hops {
		if l.probed.Has(i + 1) {
			near, far := at.keys(p.ases(), l.dest)
			f, g := c.onward(near, far)
			known := c.has(f, id)
			if news = news || at.entered > 1 && (!known || c.odds.ofNewWay(g) > mostRisk/4); l.drawn.Has(i+1) && f.total > 0 {
				c.odds.of(g).add(!known)
			}
			c.learnWay(near, far, id, c.crosses(at, l.hops[i:], p.ases()))
		}
		at = c.after(at, id, p.ases())
	}
	return news
}

// crosses reports whether the first of some hops to answer lies beyond a place's AS.
func (c *Chart) crosses(at place, hops []hopID, ases []route.ASN) bool {
	for _, id := range hops {
		if id != silent {
			return at.entered < len(ases) && (id == arrival || c.after(at, id, ases).entered > at.entered)
		}
	}
	return false
}

func (c *Chart) learnWay(near, far key, id hopID, border bool) {
	f := c.fanAt(near)
	if wide := f; border || wide.border {
		if f = c.fanAt(far); !c.has(f, id) {
			c.count(wide, id, true)
		}
	}
	switch h := &c.hops[id]; {
	case f.kinds == 1 && f.only == id:
		h.repeats += uint8(one(h.repeats < 255))
	case f.kinds > 0:
		h.forked, c.hops[f.only].forked = true, true
	}
	c.count(f, id, false)
}

// learnEnd finds the destination's router. Hops that come just before one destination are one router's.
// Where the destination or that router is silent, the last to answer may differ from path to path.
func (c *Chart) learnEnd(l lesson) (news bool) {
	n, d := len(l.hops), l.dest
	if n < 2 || !l.probed.Has(n-1) {
		return false
	}
	id, alone := l.hops[n-2], keyOf(d.addr)
	last := &c.hops[id]
	switch {
	case id < firstHop:
		d.home = alone
	case d.ends == 0 || l.reached && d.home == alone:
		if last.home == 0 {
			last.home = key(id) << 32 // clear of the ASes' numbers
		}
		d.home = last.home
	case !l.reached:
		if last.home != d.home {
			d.home = alone
		}
	case last.home == 0 || d.home < last.home:
		last.home = d.home
	default:
		d.home = last.home
	}
	news, d.answers = d.ends < provenEnds, l.reached
	d.ends += uint8(one(news && l.probed.Has(n)))
	return news
}
