package routeset

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// overlay is a mutable trie. Its lists are linked by index, with zero for none, so that the collector
// has nothing to follow when an event puts millions of paths here.
type overlay struct {
	nodes  []overlayNode
	paths  []overlayPath
	byDest Map[uint32]
	byHop  map[HopID]Node // the head of each hop's sameHop list
	free   uint32         // the head of the list of unused paths
	held   Marks          // the keys of byDest
	used   int            // how many of the nodes some path crosses
}

type overlayNode struct {
	edge
	child, sibling, sameHop Node
	path                    uint32 // the head of the list of paths that end here
	crossing                int32
}

type overlayPath struct {
	draftPath
	prev, next uint32
}

func (o *overlay) get(d Dest) (draftPath, bool) {
	if !o.held.Has(d) {
		return draftPath{}, false
	}
	return o.paths[o.index(d)].draftPath, true
}

func (o *overlay) index(d Dest) uint32 {
	i, _ := o.byDest.Get(d)
	return i
}

// add stores a path that the overlay does not hold.
func (o *overlay) add(d Dest, hops []HopID, ending Ending) {
	if o.nodes == nil {
		*o = overlay{nodes: make([]overlayNode, 1), paths: make([]overlayPath, 1), byHop: map[HopID]Node{}}
	}
	n := Node(0)
	for depth, hop := range hops {
		n = o.child(n, hop, hops[:depth])
		if o.nodes[n].crossing++; o.nodes[n].crossing == 1 {
			o.used++
		}
	}
	i := o.free
	if i == 0 {
		i, o.paths = uint32(len(o.paths)), append(o.paths, overlayPath{})
	}
	head := o.nodes[n].path
	o.free = o.paths[i].next
	o.paths[i] = overlayPath{draftPath: draftPath{d, n, ending}, next: head}
	o.paths[head].prev, o.nodes[n].path = i, i
	o.byDest.Set(d, i)
	o.held.Set(d, true)
}

func (o *overlay) child(parent Node, hop HopID, before []HopID) Node {
	for n := o.nodes[parent].child; n != 0; n = o.nodes[n].sibling {
		if o.nodes[n].hop == hop {
			return n
		}
	}
	n, node := Node(len(o.nodes)), overlayNode{edge: edge{parent, hop}, sibling: o.nodes[parent].child}
	if hop != 0 && !slices.Contains(before, hop) {
		node.sameHop, o.byHop[hop] = o.byHop[hop], n
	}
	o.nodes = append(o.nodes, node)
	o.nodes[parent].child = n
	return n
}

// remove leaves the path's nodes in place, for a route that flaps, until a third of all nodes are unused.
func (o *overlay) remove(d Dest) {
	if !o.held.Has(d) {
		return
	}
	i := o.index(d)
	o.held.Set(d, false)
	if o.byDest.Delete(d); o.byDest.Len() == 0 {
		*o = overlay{}
		return
	}
	p := o.paths[i]
	for n := p.leaf; n != 0; n = o.nodes[n].parent {
		if o.nodes[n].crossing--; o.nodes[n].crossing == 0 {
			o.used--
		}
	}
	if o.paths[p.next].prev = p.prev; p.prev == 0 {
		o.nodes[p.leaf].path = p.next
	} else {
		o.paths[p.prev].next = p.next
	}
	o.paths[i], o.free = overlayPath{next: o.free}, i
	if len(o.nodes) > o.used+o.used/2+unusedKept {
		o.compact()
	}
}

const unusedKept = 256

// compact copies the paths into a new overlay. Routes that leave and come back would otherwise add nodes for ever.
func (o *overlay) compact() {
	next := overlay{
		nodes: make([]overlayNode, 1, o.used+o.used/8+1), paths: make([]overlayPath, 1, o.byDest.Len()+1),
		byHop: map[HopID]Node{},
	}
	o.walk(0, make([]HopID, 0, route.MaxHops), func(hops []HopID, p draftPath) { next.add(p.dest, hops, p.ending) })
	*o = next
}

// walk visits the paths below n, which hops lead to, with alike routes side by side.
func (o *overlay) walk(n Node, hops []HopID, visit func([]HopID, draftPath)) {
	for i := o.nodes[n].path; i != 0; i = o.paths[i].next {
		visit(hops, o.paths[i].draftPath)
	}
	for c := o.nodes[n].child; c != 0; c = o.nodes[c].sibling {
		if o.nodes[c].crossing > 0 {
			o.walk(c, append(hops, o.nodes[c].hop), visit)
		}
	}
}

func (o *overlay) route(p draftPath, table *Table, buf []route.Addr) route.Route {
	ids := make([]HopID, 0, route.MaxHops)
	for n := p.leaf; n != 0; n = o.nodes[n].parent {
		ids = append(ids, o.nodes[n].hop)
	}
	buf = slices.Grow(buf[:0], len(ids)+1)
	for _, id := range slices.Backward(ids) {
		buf = append(buf, table.Hop(id))
	}
	return p.ending.Join(buf, table.Addr(p.dest))
}

func (o *overlay) count(hop HopID) int {
	count := 0
	for n := o.byHop[hop]; n != 0; n = o.nodes[n].sameHop {
		count += int(o.nodes[n].crossing)
	}
	return count
}

// through appends the paths that cross hop, in no particular order.
func (o *overlay) through(hop HopID, dests []Dest) []Dest {
	for n := o.byHop[hop]; n != 0; n = o.nodes[n].sameHop {
		dests = o.below(n, dests)
	}
	return dests
}

func (o *overlay) below(n Node, dests []Dest) []Dest {
	if o.nodes[n].crossing == 0 {
		return dests
	}
	for i := o.nodes[n].path; i != 0; i = o.paths[i].next {
		dests = append(dests, o.paths[i].dest)
	}
	for c := o.nodes[n].child; c != 0; c = o.nodes[c].sibling {
		dests = o.below(c, dests)
	}
	return dests
}
