// Package routepack is Changewatch's compact format for loading routes in bulk.
//
// A pack holds routes of one vantage point as a trie, so a shared hop is written and looked up once.
// A file is any number of packs one after another. Each is small enough to be one entry of a shard's log.
package routepack

import (
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Pack is a decoded pack.
type Pack struct {
	VP route.VP
	// OwnFlow is as in route.Record.
	OwnFlow bool
	// Nodes come after their parents. Nodes[0] is the vantage point.
	Nodes []Node
	Paths []Path
}

// Node is a hop that follows the hops up to Parent.
type Node struct {
	Parent uint32
	Hop    route.Addr
}

// Path is a route to Dest: the hops up to Leaf, and then Dest itself if AtDest is set.
type Path struct {
	Dest   route.Addr
	At     route.Time
	Leaf   uint32
	Stop   route.Stop
	Code   uint8
	AtDest bool
}

// Record spells out one of the pack's paths.
func (p *Pack) Record(path Path) route.Record {
	var hops []route.Addr
	if path.AtDest {
		hops = append(hops, path.Dest)
	}
	for n := path.Leaf; n != 0; n = p.Nodes[n].Parent {
		hops = append(hops, p.Nodes[n].Hop)
	}
	slices.Reverse(hops)
	trace := route.Trace{Route: route.Route{Hops: hops, Stop: path.Stop, Code: path.Code}, At: path.At}
	return route.Record{VP: p.VP, Dest: path.Dest, Trace: trace, OwnFlow: p.OwnFlow}
}

// Encoder turns one vantage point's routes into packs.
type Encoder struct {
	pack Pack
	// first holds each node's first few children, which is all that most have. The rest are in index.
	first [][3]uint32
	index map[Node]uint32
	size  int
	done  [][]byte

	lastHops  []route.Addr
	lastNodes []uint32
}

// NewEncoder returns an encoder with no routes.
func NewEncoder(vp route.VP, ownFlow bool) *Encoder {
	return &Encoder{pack: Pack{VP: vp, OwnFlow: ownFlow, Nodes: make([]Node, 1)}, first: make([][3]uint32, 1), index: map[Node]uint32{}}
}

// Add adds a route that was measured at a time. It does not keep r.
func (e *Encoder) Add(dest route.Addr, r route.Route, at route.Time) {
	path, hops := Path{Dest: dest, At: at, Stop: r.Stop, Code: r.Code}, route.Trim(r.Hops)
	if n := len(hops); r.Stop == route.Reached && n > 0 && hops[n-1] == dest {
		path.AtDest, hops = true, hops[:n-1]
	}
	path.Leaf = e.leaf(hops)
	e.pack.Paths = push(e.pack.Paths, path)
	if e.size += itemSize(dest); e.size >= cutAt {
		e.cut()
	}
}

// leaf looks up only the hops after those shared with the route before.
func (e *Encoder) leaf(hops []route.Addr) uint32 {
	shared, n := 0, uint32(0)
	for ; shared < min(len(hops), len(e.lastHops)) && hops[shared] == e.lastHops[shared]; shared++ {
		n = e.lastNodes[shared]
	}
	e.lastHops, e.lastNodes = append(e.lastHops[:0], hops...), e.lastNodes[:shared]
	for _, hop := range hops[shared:] {
		n = e.number(Node{n, hop})
		e.lastNodes = append(e.lastNodes, n)
	}
	return n
}

// number finds or adds a node.
func (e *Encoder) number(node Node) uint32 {
	next, first := uint32(len(e.pack.Nodes)), &e.first[node.Parent]
	switch i := slices.IndexFunc(first[:], func(n uint32) bool { return n == 0 || e.pack.Nodes[n].Hop == node.Hop }); {
	case i >= 0 && first[i] != 0:
		return first[i]
	case i >= 0:
		first[i] = next
	default:
		if n, known := e.index[node]; known {
			return n
		}
		e.index[node] = next
	}
	e.pack.Nodes, e.first = push(e.pack.Nodes, node), push(e.first, [3]uint32{})
	e.size += itemSize(node.Hop)
	return next
}

// push doubles a full slice. Append grows a long one by a quarter, and so copies it five times over.
func push[T any](s []T, v T) []T {
	if len(s) == cap(s) {
		s = slices.Grow(s, len(s))
	}
	return append(s, v)
}

// itemSize is about what a node or path takes once compressed.
func itemSize(a route.Addr) int {
	if a.IP().Is4() {
		return 7
	}
	return 16
}

func (e *Encoder) cut() {
	e.done, e.size = append(e.done, e.pack.Encode()), 0
	e.pack.Nodes, e.pack.Paths, e.first, e.lastHops = e.pack.Nodes[:1], e.pack.Paths[:0], append(e.first[:0], [3]uint32{}), nil
	clear(e.index)
}

// Packs returns the encoded packs of the routes added since it was last called.
func (e *Encoder) Packs() [][]byte {
	if len(e.pack.Paths) > 0 {
		e.cut()
	}
	done := e.done
	e.done = nil
	return done
}

// check finds routes that route.Route does not allow.
func (p *Pack) check() error {
	depth := make([]uint8, len(p.Nodes))
	for i := 1; i < len(depth); i++ {
		depth[i] = min(depth[p.Nodes[i].Parent], route.MaxHops) + 1
	}
	for i, path := range p.Paths {
		hops, last := int(depth[path.Leaf]), p.Nodes[path.Leaf].Hop
		if path.AtDest {
			hops, last = hops+1, path.Dest
		}
		var fault string
		switch {
		case !path.Dest.Answers():
			fault = "has no destination"
		case hops > route.MaxHops:
			fault = fmt.Sprintf("has over %d hops", route.MaxHops)
		case hops > 0 && !last.Answers():
			fault = "ends in a silent hop"
		case path.Stop > route.TooLong, path.AtDest != (path.Stop == route.Reached && last == path.Dest):
			fault = "has an impossible ending"
		default:
			continue
		}
		return fmt.Errorf("route %d %s", i+1, fault)
	}
	return nil
}
