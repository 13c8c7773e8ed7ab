package model

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Board holds the switches and the suspects. Any number of goroutines may read it, while none applies news.
type Board struct {
	origins *asn.Table
	numbers route.Numbering
	hops    []atHop
	kins    map[Link]*kin
	// No fact is older than horizon, and no spell began before earliest.
	horizon, earliest route.Time
	// cutting counts the switches whose paths break off.
	cutting int
	// These remember what was worked out since the last news.
	near, asked sync.Map
}

type atHop struct {
	suspects []*Suspect
	switches []*wired
	// signs lists in order the switches of which the hop's replies say something.
	signs []Link
}

// wired is a switch on a board.
type wired struct {
	*Switch
	*whereTo
	kin *kin
}

// kin is a Kin on a board.
type kin struct {
	who      Who
	switches []*wired
	shelf
}

func (b *Board) kinNamed(name Link) *kin {
	if b.kins[name] == nil {
		b.kins[name] = &kin{}
	}
	return b.kins[name]
}

// cuts reports whether a route crosses a switch whose paths break off.
func (b *Board) cuts(r route.Route) bool {
	return b.cutting > 0 && slices.ContainsFunc(r.Hops, func(hop route.Addr) bool {
		return slices.ContainsFunc(b.hop(hop).switches, func(sw *wired) bool { return sw.ends != 0 })
	})
}

// Changes tells a shard which of its votes some news may have changed.
type Changes struct {
	// hops is true where even the replies that were expected mean something else now.
	hops map[route.Addr]bool
	// suspected is 1 for a new suspect, and -1 for one that is cleared.
	suspected map[Link]int32
	// cuts lists the hops beyond which every reply means something else now.
	cuts []route.Addr
	// ranked lists the links whose ranks may have changed.
	ranked []Link
}

func (c Changes) touch(hop route.Addr, all bool) { c.hops[hop] = c.hops[hop] || all }

// NewBoard returns a board with no switch.
func NewBoard(origins *asn.Table) *Board {
	return &Board{origins: origins, earliest: math.MaxInt64, kins: map[Link]*kin{}}
}

// Apply takes in news. Each of the board's shards must Follow before it is used again.
func (b *Board) Apply(n News) Changes {
	c := &Changes{hops: map[route.Addr]bool{}, suspected: map[Link]int32{}}
	n = b.expand(n)
	for _, l := range n.Ended {
		b.setSwitch(l, nil, c)
	}
	for _, sw := range n.Switches {
		if b.setSwitch(sw.Link, sw, c); len(sw.When) > 0 {
			b.earliest = min(b.earliest, sw.When[0].From)
		}
	}
	for _, k := range n.Kins {
		if b.kinNamed(k.Name).who = k.Who; len(b.kins[k.Name].switches) == 0 {
			delete(b.kins, k.Name)
		}
	}
	for _, l := range n.Cleared {
		b.setSuspect(l, nil, c)
	}
	for _, s := range n.Suspects {
		b.setSuspect(s.Link, s, c)
	}
	if n.Horizon > b.horizon {
		b.horizon = n.Horizon
		b.compact()
	}
	b.near.Clear()
	b.asked.Clear()
	return *c
}

func (b *Board) setSwitch(l Link, sw *Switch, c *Changes) {
	h, old := *b.hop(l.Hop), b.wiredAt(l)
	was, is := &whereTo{}, &whereTo{}
	if old != nil {
		was, h.switches = old.whereTo, slices.DeleteFunc(h.switches, func(o *wired) bool { return o == old })
		old.kin.switches = slices.DeleteFunc(old.kin.switches, func(o *wired) bool { return o == old })
	}
	if sw != nil {
		if is = was; old == nil || slices.CompareFunc(old.Moves, sw.Moves, compareMoves) != 0 {
			is = newWhereTo(sw)
		}
		w := &wired{sw, is, b.kinNamed(sw.Kin)}
		h.switches, w.kin.switches = append(h.switches, w), append(w.kin.switches, w)
		slices.SortFunc(h.switches, func(a, b *wired) int { return a.Compare(b.Link) })
	}
	if b.put(l.Hop, h); old == nil || sw == nil {
		c.touch(l.Hop, true)
	}
	if was == is {
		return
	}
	if was.ends != is.ends {
		b.cutting += one(is.ends != 0) - one(was.ends != 0)
		c.cuts = append(c.cuts, l.Hop)
		c.touch(l.Hop, false)
	}
	either := map[route.Addr]sign{}
	maps.Copy(either, was.signs)
	maps.Copy(either, is.signs)
	for hop := range either {
		if was.signs[hop] != is.signs[hop] {
			h := *b.hop(hop)
			if at, listed := slices.BinarySearchFunc(h.signs, l, Link.Compare); !listed {
				h.signs = slices.Insert(h.signs, at, l)
			} else if is.signs[hop] == 0 {
				h.signs = slices.Delete(h.signs, at, at+1)
			}
			b.put(hop, h)
			c.touch(hop, (was.signs[hop]^is.signs[hop])&displaced != 0)
		}
	}
}

func (b *Board) setSuspect(l Link, s *Suspect, c *Changes) {
	h, old := *b.hop(l.Hop), b.suspectAt(l)
	if h.suspects = slices.DeleteFunc(h.suspects, func(o *Suspect) bool { return o == old }); s != nil {
		h.suspects = append(h.suspects, s)
	}
	if b.put(l.Hop, h); (old == nil) != (s == nil) {
		c.suspected[l] = int32(one(s != nil) - one(old != nil))
	}
	c.touch(l.Hop, false)
	if (old != nil && old.Varies) != (s != nil && s.Varies) {
		c.cuts = append(c.cuts, l.Hop)
	}
	c.ranked = append(c.ranked, l)
}

var nothing atHop

// hop is for reading only.
func (b *Board) hop(a route.Addr) *atHop {
	if n, known := b.numbers.Find(a); known {
		return &b.hops[n]
	}
	return &nothing
}

func (b *Board) put(a route.Addr, h atHop) {
	n := b.numbers.Add(a)
	b.hops = grown(b.hops, n)
	b.hops[n] = h
}

func (b *Board) wiredAt(l Link) *wired {
	for _, sw := range b.hop(l.Hop).switches {
		if sw.Link == l {
			return sw
		}
	}
	return nil
}

func (b *Board) suspectAt(l Link) *Suspect {
	for _, s := range b.hop(l.Hop).suspects {
		if s.Link == l {
			return s
		}
	}
	return nil
}

// All returns the news that would make an empty board like this one, in the order of the links.
func (b *Board) All() News {
	n := News{Horizon: b.horizon}
	for _, h := range b.hops {
		n.Suspects = append(n.Suspects, h.suspects...)
		for _, sw := range h.switches {
			n.Switches = append(n.Switches, sw.Switch)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(b.kins), Link.Compare) {
		n.Kins = append(n.Kins, &Kin{Name: name, Who: b.kins[name].who})
	}
	slices.SortFunc(n.Suspects, func(a, b *Suspect) int { return a.Compare(b.Link) })
	slices.SortFunc(n.Switches, func(a, b *Switch) int { return a.Compare(b.Link) })
	return n
}

// along yields the switches that a route crosses, nearest first, each with its TTL.
func (b *Board) along(vp route.VP, r route.Route) iter.Seq2[int, *wired] {
	return func(yield func(int, *wired) bool) {
		for i, hop := range r.Hops {
			for _, sw := range b.hop(hop).switches {
				if sw.on(vp, r) == i+1 && !yield(i+1, sw) {
					return
				}
			}
		}
	}
}
