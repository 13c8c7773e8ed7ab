package routeset

import (
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// Reading a route follows a chain of a dozen links through gigabytes, and waits for memory at each.
// The functions here follow many chains in step, so that the waits overlap.

// inStep is more chains than a core can wait for at once, and few enough to stay in its cache.
const inStep = 32

// Want is a path that is about to be read: its hop at a TTL, or all of it if that is zero.
type Want struct {
	Set  *Set
	Dest Dest
	TTL  int
}

// chain is a tree's path on its way from its leaf to the root. Its tree is nil if the path has no route there.
type chain struct {
	tree *Tree
	pos  Pos
	at   Node
	// depth is that of at. The hops from there up to TTL ttl are still to be read, into their places after base.
	depth, ttl, base int32
}

// batch holds some paths' routes.
type batch struct {
	chains [inStep]chain
	hops   []route.Addr
	// These are never read. Writing them keeps the compiler from dropping the reads.
	stamps [inStep]stamp
	marks  [inStep]uint64
	last   byte
	buf    [route.MaxHops + 1]route.Addr
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// Warm brings into the processor's cache what reading the paths and their times will need.
func Warm(wants []Want) {
	b := batches.Get().(*batch)
	defer b.release()
	for ; len(wants) > 0; wants = wants[min(len(wants), inStep):] {
		some := wants[:min(len(wants), inStep)]
		for i, w := range some {
			b.stamps[i] = w.Set.stamps.get(w.Dest)
			if w.TTL == 0 && int(w.Dest) < w.Set.table.Dests() {
				b.last ^= w.Set.table.Addr(w.Dest)[0]
			}
			b.marks[i] = w.Set.saved.restamped.words.get(w.Dest/64) | w.Set.overlay.held.words.get(w.Dest/64)
		}
		b.read(some)
		b.warmOverlaid(some)
	}
}

// warmOverlaid follows the paths that read has left, because they are in an overlay.
func (b *batch) warmOverlaid(wants []Want) {
	type link struct {
		set *Set
		at  uint32
	}
	links := make([]link, 0, inStep)
	for i, w := range wants {
		if b.chains[i].tree == nil && w.Set.overlay.held.Has(w.Dest) {
			links = append(links, link{w.Set, w.Set.overlay.index(w.Dest)})
		}
	}
	for i, l := range links {
		links[i].at = uint32(l.set.overlay.paths[l.at].leaf)
	}
	for more := len(links) > 0; more; {
		more = false
		for i, l := range links {
			e := l.set.overlay.nodes[l.at].edge
			b.last ^= l.set.table.Hop(e.hop)[0]
			links[i].at, more = uint32(e.parent), more || e.parent != 0
		}
	}
}

// Routes visits the current routes of those paths that have one, until visit returns false. Each is good until the next.
func Routes(wants []Want, visit func(route.Route) bool) {
	b := batches.Get().(*batch)
	defer b.release()
	for i, w := range wants {
		if i%inStep == 0 {
			b.read(wants[i:min(len(wants), i+inStep)])
		}
		if r, ok := b.route(i%inStep, w, b.buf[:0]); ok && !visit(r) {
			return
		}
	}
}

func (b *batch) release() {
	clear(b.chains[:]) // or they would keep trees alive
	batches.Put(b)
}

func (b *batch) read(wants []Want) {
	chains := b.chains[:len(wants)]
	for i, w := range wants {
		p, _ := w.Set.tree.Pos(w.Dest)
		chains[i] = chain{pos: p, ttl: int32(w.TTL)}
	}
	for i, w := range wants {
		if chains[i].pos+1 != 0 && !w.Set.overlay.held.Has(w.Dest) {
			chains[i].tree = w.Set.tree
		}
	}
	for i := range chains {
		if c := &chains[i]; c.tree != nil {
			c.at = c.tree.Leaf(c.pos)
		}
	}
	var used, longest int32
	for i := range chains {
		if c := &chains[i]; c.tree != nil {
			c.depth, c.base = int32(c.tree.Depth(c.at)), used
			if used, longest = used+c.depth, max(longest, c.depth-c.ttl+1); c.ttl > c.depth {
				b.last ^= c.tree.table.Addr(wants[i].Dest)[0]
			}
		}
	}
	b.hops = slices.Grow(b.hops[:0], int(used))[:used]
	for range longest {
		b.climb(chains)
	}
}

// climb takes each chain one hop up.
func (b *batch) climb(chains []chain) {
	for i := range chains {
		c := &chains[i]
		if c.depth == 0 || c.depth < c.ttl {
			continue
		}
		if c.ttl == 0 || c.depth == c.ttl {
			b.hops[c.base+c.depth-1] = c.tree.Hop(c.at)
		}
		c.at, c.depth = c.tree.Parent(c.at), c.depth-1
	}
}

// route builds in buf the route of a path that has been read.
func (b *batch) route(i int, w Want, buf []route.Addr) (route.Route, bool) {
	c := &b.chains[i]
	if c.tree == nil || w.TTL != 0 {
		return w.Set.Route(w.Dest, buf)
	}
	hops := b.hops[c.base:][:c.tree.Depth(c.tree.Leaf(c.pos))]
	return c.tree.endingOf(c.pos).Join(append(buf, hops...), w.Set.table.Addr(w.Dest)), true
}
