package network

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
)

// igp is the routing inside one AS. It knows routers by their offset from the AS's first.
type igp struct {
	// The arcs of router r are arcs[starts[r]:starts[r+1]], in the order in which it prefers them at equal cost.
	starts []int32
	arcs   []arc
	// trees holds the shortest paths towards each router, worked out on first use.
	trees []atomic.Pointer[tree]
}

// arc is one direction of a link.
type arc struct {
	to     routerID
	arrive iface
	weight uint16
	// delay is in units of delayUnit.
	delay uint16
}

// tree has a branch for each router. Weights are symmetric, so its distances also hold in the other direction.
type tree []branch

type branch struct {
	distance uint16
	// next packs the offset of the router's first arc on a shortest path above the number of such arcs.
	next uint16
}

const (
	farAway = math.MaxUint16
	tieBits = 5
	// maxTies is the most next hops that a router balances over.
	maxTies = 1<<tieBits - 1
)

func (b branch) first() int   { return int(b.next >> tieBits) }
func (b branch) ties() uint64 { return uint64(b.next & maxTies) }

func (t *topology) arcOf(l link, from routerID) arc {
	const unitsPerKm, floor = 0.65, 8 // light in fibre, which does not run straight
	to := l.other(from)
	return arc{to, l.into(to), l.weight, floor + uint16(unitsPerKm*t.km(t.routers[from].city, t.routers[to].city))}
}

func (t *topology) newIGP(s *system, links []link) *igp {
	p := &igp{starts: make([]int32, s.routers+1), arcs: make([]arc, 2*len(links)), trees: make([]atomic.Pointer[tree], s.routers)}
	slices.SortFunc(links, func(x, y link) int { return cmp.Compare(mix(uint64(x.id)), mix(uint64(y.id))) })
	for _, l := range links {
		p.starts[l.a-s.first+1]++
		p.starts[l.b-s.first+1]++
	}
	for r := range s.routers {
		p.starts[r+1] += p.starts[r]
	}
	next := slices.Clone(p.starts)
	for _, l := range links {
		for _, from := range [2]routerID{l.a, l.b} {
			a := t.arcOf(l, from)
			a.to -= s.first
			p.arcs[next[from-s.first]] = a
			next[from-s.first]++
		}
	}
	return p
}

func (p *igp) arcsOf(r routerID) []arc { return p.arcs[p.starts[r]:p.starts[r+1]] }

func (p *igp) towards(root routerID) tree {
	if t := p.trees[root].Load(); t != nil {
		return *t
	}
	return *lazy(&p.trees[root], func() *tree { return p.grow(root) })
}

// grow relaxes arcs from a queue until nothing improves.
func (p *igp) grow(root routerID) *tree {
	t := slices.Repeat(tree{{distance: farAway}}, len(p.trees))
	t[root].distance = 0
	queued := make([]bool, len(t))
	for queue := append(make([]routerID, 0, 2*len(t)), root); len(queue) > 0; queue = queue[1:] {
		r := queue[0]
		queued[r] = false
		for _, a := range p.arcsOf(r) {
			if d := int(t[r].distance) + int(a.weight); d < int(t[a.to].distance) {
				if t[a.to].distance = uint16(d); !queued[a.to] {
					queue, queued[a.to] = append(queue, a.to), true
				}
			}
		}
	}
	for r := range t {
		var ties uint16
		for i, a := range slices.Backward(p.arcsOf(routerID(r))) {
			if t.shortest(routerID(r), a) {
				ties = min(ties+1, maxTies)
				t[r].next = uint16(i)<<tieBits | ties
			}
		}
	}
	return &t
}

// shortest reports whether an arc of r lies on a shortest path to the root.
func (t tree) shortest(r routerID, a arc) bool {
	return int(t[a.to].distance)+int(a.weight) == int(t[r].distance)
}

// between reports whether r lies on a shortest path from one router to another.
func (p *igp) between(from, r, to routerID) bool {
	back, on := p.towards(from), p.towards(to)
	return int(back[r].distance)+int(on[r].distance) == int(on[from].distance)
}
