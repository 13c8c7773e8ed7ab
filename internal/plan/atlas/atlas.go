// Package atlas is what a shard's stored routes say of the network, with no probe: how busy each link is, which
// addresses are one router, and which destinations are routed alike.
package atlas

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Atlas describes some route trees. Hops and destinations that came later are merely unknown to it.
type Atlas struct {
	table *routeset.Table
	asOf  func(route.Addr) route.ASN
	// sets are read as they are now. Keeping the trees would double the memory of those that have been rebuilt since.
	sets []*routeset.Set

	hops []hop // by HopID
	// routers is by HopID too. Every probe asks for its router, and following the links would wait for memory four times.
	routers []routeset.HopID
	// within lists each AS's hops.
	within  map[route.ASN][]routeset.HopID
	borders map[Border]int
	classes
}

// Border is two ASes that meet, lowest first.
type Border [2]route.ASN

// BorderOf returns the border between two ASes.
func BorderOf(a, b route.ASN) Border { return Border{min(a, b), max(a, b)} }

type hop struct {
	as    route.ASN
	paths uint32
	// vantages counts the trees that have it, and keeper is the index of the last.
	vantages, keeper uint16
	// before and after are the hops at the other end of its busiest link on either side.
	before, after link
	// unseen is the last answering hop before it, where the router between them is silent.
	unseen routeset.HopID
}

type link struct {
	to    routeset.HopID
	paths uint32
}

func (l *link) offer(to routeset.HopID, paths uint32) {
	if paths > l.paths {
		*l = link{to, paths}
	}
}

// nodesAtOnce is about a millisecond of work.
const nodesAtOnce = 1 << 12

// Blank returns an atlas of no routes.
func Blank(table *routeset.Table, asOf func(route.Addr) route.ASN) *Atlas {
	return &Atlas{table: table, asOf: asOf}
}

// Draw makes an atlas of the sets' trees. It calls pause between small pieces of work, during which the table may grow.
func Draw(table *routeset.Table, sets []*routeset.Set, asOf func(route.Addr) route.ASN, pause func()) *Atlas {
	a := &Atlas{table: table, asOf: asOf, sets: sets, hops: make([]hop, table.Hops()), borders: map[Border]int{}}
	trees := a.trees()
	for id := 1; id < len(a.hops); id++ {
		if a.hops[id].as = asOf(table.Hop(routeset.HopID(id))); id%nodesAtOnce == 0 {
			pause()
		}
	}
	a.count(trees, pause)
	a.within, a.routers = map[route.ASN][]routeset.HopID{}, make([]routeset.HopID, len(a.hops))
	for id, h := range a.hops {
		if id%nodesAtOnce == 0 {
			pause()
		}
		a.routers[id] = a.seekRouter(routeset.HopID(id))
		ases := []route.ASN{h.as, a.hops[cmp.Or(h.before.to, h.unseen)].as, a.hops[h.after.to].as}
		for i, as := range ases {
			if h.paths > 0 && as != 0 && !slices.Contains(ases[:i], as) {
				a.within[as] = append(a.within[as], routeset.HopID(id))
			}
		}
	}
	a.classify(trees, pause)
	return a
}

func (a *Atlas) trees() []*routeset.Tree {
	trees := make([]*routeset.Tree, len(a.sets))
	for i, set := range a.sets {
		trees[i] = set.Tree()
	}
	return trees
}

// inStep is how many nodes' hops are fetched before any is used, so that the waits for memory overlap.
const inStep = 256

// tally is what count keeps of a hop: the last tree that had it, and the paths from one AS that borders has yet to be told of.
type tally struct {
	tree  int32
	from  route.ASN
	paths int
}

// count adds up the trees' hops, links and borders.
func (a *Atlas) count(trees []*routeset.Tree, pause func()) {
	tallies := make([]tally, len(a.hops))
	tell := func(id routeset.HopID) {
		if c := &tallies[id]; c.paths > 0 {
			a.borders[BorderOf(c.from, a.hops[id].as)] += c.paths
			c.paths = 0
		}
	}
	var ids [inStep]routeset.HopID
	var seen [inStep]struct {
		as   route.ASN
		tree int32
	}
	for i, t := range trees {
		for first := 0; first < t.Nodes(); first += inStep {
			if first > 0 && first%nodesAtOnce == 0 {
				pause()
			}
			block := ids[:min(inStep, t.Nodes()-first)]
			for k := range block {
				block[k] = t.HopID(routeset.Node(first + k))
			}
			for k, id := range block {
				seen[k].as, seen[k].tree = a.hops[id].as, tallies[id].tree
			}
			for k, id := range block {
				if id == 0 {
					continue
				}
				n, h, c := routeset.Node(first+k), &a.hops[id], &tallies[id]
				if seen[k].tree != int32(i+1) && c.tree != int32(i+1) {
					c.tree, h.vantages, h.keeper = int32(i+1), h.vantages+1, uint16(i)
				}
				if from := a.hops[a.link(t, n, id)].as; from != seen[k].as {
					if from != c.from {
						tell(id)
					}
					c.from, c.paths = from, c.paths+t.Size(n)
				}
			}
		}
	}
	for id := range routeset.HopID(len(tallies)) {
		if tell(id); id%nodesAtOnce == 0 {
			pause()
		}
	}
}

// link counts a node's paths at its hop, and returns the last answering one before that.
func (a *Atlas) link(t *routeset.Tree, n routeset.Node, id routeset.HopID) (before routeset.HopID) {
	h, up, paths := &a.hops[id], t.Parent(n), uint32(t.Size(n))
	h.paths += paths
	if before = t.HopID(up); before != 0 {
		h.before.offer(before, paths)
		a.hops[before].after.offer(id, paths)
	}
	for ; before == 0 && up != 0; up = t.Parent(up) {
		before = t.HopID(up)
		h.unseen = before
	}
	return before
}

func (a *Atlas) hop(id routeset.HopID) hop {
	if int(id) < len(a.hops) {
		return a.hops[id]
	}
	return hop{}
}

// ID returns a hop's number, or zero if no stored route has ever had it.
func (a *Atlas) ID(addr route.Addr) routeset.HopID {
	id, _ := a.table.HopID(addr)
	return id
}

// Hops returns how many have a number by now.
func (a *Atlas) Hops() int { return a.table.Hops() }

// Paths returns how many of the trees' paths cross a hop.
func (a *Atlas) Paths(id routeset.HopID) int { return int(a.hop(id).paths) }

// Vantages returns how many of the trees have a hop.
func (a *Atlas) Vantages(id routeset.HopID) int { return int(a.hop(id).vantages) }

// AS returns the AS that owns an address, or zero.
func (a *Atlas) AS(addr route.Addr) route.ASN {
	if id := a.ID(addr); id != 0 && int(id) < len(a.hops) {
		return a.hops[id].as
	}
	return a.asOf(addr)
}

// Router returns a number that most addresses of a hop's router share. An address is the far end of one link,
// so all the hops that come before it are the router at the near end.
func (a *Atlas) Router(id routeset.HopID) routeset.HopID {
	if int(id) < len(a.routers) {
		return a.routers[id]
	}
	return id
}

func (a *Atlas) seekRouter(id routeset.HopID) routeset.HopID {
	for range 2 {
		if next := a.hop(id).after.to; next != 0 {
			id = a.hop(next).before.to
		}
	}
	return id
}

// Before returns the hop that most often comes before a hop, or route.Silent.
func (a *Atlas) Before(id routeset.HopID) route.Addr { return a.table.Hop(a.hop(id).before.to) }

// Behind returns the router that most often sends packets to a hop, or if that is silent the one before it.
func (a *Atlas) Behind(id routeset.HopID) routeset.HopID {
	return a.Router(cmp.Or(a.hop(id).before.to, a.hop(id).unseen))
}

// Crossed reports whether any route crosses a border.
func (a *Atlas) Crossed(b Border) bool { return a.borders[b] > 0 }

// Carried returns how many of the trees' paths cross a border, either way.
func (a *Atlas) Carried(b Border) int { return a.borders[b] }

// Within returns the hops that an AS owns, or that lead into it or out of it.
func (a *Atlas) Within(as route.ASN) []routeset.HopID { return a.within[as] }

// Keeper returns the index of one of the trees that have a hop.
func (a *Atlas) Keeper(id routeset.HopID) int { return int(a.hop(id).keeper) }

// Crossing returns the borders that a hop's link may be. A link is numbered from either side's space.
func (a *Atlas) Crossing(id routeset.HopID) (borders []Border) {
	h := a.hop(id)
	for _, other := range []route.ASN{a.hop(cmp.Or(h.before.to, h.unseen)).as, a.hop(h.after.to).as} {
		if other != 0 && h.as != 0 && other != h.as {
			borders = append(borders, BorderOf(h.as, other))
		}
	}
	return borders
}
