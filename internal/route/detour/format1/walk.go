package format1

import (
	"iter"
	"math"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// A link's chance is raised this far towards 1 if it leads to the path's own old route, or to another to its destination.
	// The first pulls harder, since a balancer that the flow met before sends it the same way again.
	ownPull, otherPull = 0.8, 0.15
	// plain is the chance above which a way back to the old route is taken without reading other routes.
	plain = 0.2
	// These bound the work for one path: the traces weighed for each old hop, the other routes read and the steps taken.
	mostAlike, mostOthers, mostSteps = 8, 32, 48
)

// walk searches the graph for the likeliest way from a path's vantage point to a hop from which the rest is known.
// Routers forward by destination, so that is any hop of a route to the same one, beyond what the event changed.
type walk struct {
	*graph
	old route.Route
	// own holds the node of each old hop. Those after index cut are taken to be as they were.
	own []int32
	cut int
	// The route must have hop at ttl, unless that is 0.
	ttl int
	hop route.Addr

	others []route.Route
	hops   []route.Addr // backs others

	marks  []mark    // by node
	kin    []float32 // by link: the weight of the traces that took it and are like this path
	marked []int32   // the marks in use
	likely []int32   // the kin in use
	// least is the chance that a step must exceed to be worth queueing.
	least float32
	steps []step
	queue []queued // a heap
}

// mark is what a walk knows of a node.
type mark struct {
	// own is its TTL on the old route, or 0.
	own uint8
	// other is 0, or one more than the index of another route that crosses it, which has ahead hops to go from there.
	other, ahead uint8
	// reached has a bit for each TTL at which the walk has been here.
	reached uint64
}

// step is the end of a partial route.
type step struct {
	chance     float32
	prev, node int32
	// own is the hop's TTL on the old route, or 0.
	ttl, own uint8
}

// queued repeats a step's chance, so that ordering the queue reads nothing else.
type queued struct {
	chance float32
	step   int32
}

var walks = sync.Pool{New: func() any { return new(walk) }}

// assemble returns the likeliest new route of a path and its chance, which is 0 if there is none.
func (g *graph) assemble(old route.Route, ttl int, hop route.Addr, others iter.Seq[route.Route]) (route.Route, float32) {
	if len(g.traces) == 0 || len(old.Hops) > route.MaxHops {
		return route.Route{}, 0
	}
	w := walks.Get().(*walk)
	defer w.release()
	if !w.begin(g, old, ttl, hop) {
		return route.Route{}, 0
	}
	// Other routes take long to read, and most paths plainly rejoin their own.
	if others != nil {
		if r, chance := w.search(plain); chance > 0 {
			return r, chance
		}
		w.consult(others)
	}
	return w.search(0)
}

// begin finds the cut: the last abandoned hop, or else the one that the path most likely left. There may be none.
func (w *walk) begin(g *graph, old route.Route, ttl int, hop route.Addr) bool {
	w.graph, w.old, w.ttl, w.hop, w.cut = g, old, ttl, hop, none
	w.marks = slices.Grow(w.marks[:0], len(g.nodes))[:len(g.nodes)]
	w.kin = slices.Grow(w.kin[:0], len(g.links))[:len(g.links)]
	var most float32
	for i, h := range old.Hops {
		n := int32(none)
		if h.Answers() {
			n = g.find(h)
		}
		if w.own = append(w.own, n); n == none {
			continue
		}
		w.mark(n).own = uint8(i + 1)
		if leaving := g.nodes[n].leaving(); g.nodes[n].abandoned() {
			w.cut, most = i, 1
		} else if leaving > most {
			w.cut, most = i, leaving
		}
	}
	if w.cut == none {
		return false
	}
	for _, n := range w.own {
		if n != none {
			w.favour(g.nodes[n].traces)
		}
	}
	return true
}

// favour adds weight to the links of the latest traces that shared an old hop with the path. A rare hop says most.
func (w *walk) favour(traces []int32) {
	latest := traces[max(len(traces)-mostAlike, 0):]
	weight := float32(1 / math.Sqrt(float64(len(traces))))
	for _, t := range latest {
		for _, l := range w.traces[t] {
			if w.kin[l] == 0 {
				w.likely = append(w.likely, l)
			}
			w.kin[l] += weight
		}
	}
}

func (w *walk) mark(n int32) *mark {
	if w.marks[n] == (mark{}) {
		w.marked = append(w.marked, n)
	}
	return &w.marks[n]
}

func (w *walk) release() {
	for _, n := range w.marked {
		w.marks[n] = mark{}
	}
	for _, l := range w.likely {
		w.kin[l] = 0
	}
	w.graph, w.old = nil, route.Route{}
	w.own, w.others, w.hops, w.marked, w.likely = w.own[:0], w.others[:0], w.hops[:0], w.marked[:0], w.likely[:0]
	walks.Put(w)
}

// consult marks the nodes from which another route leads to the destination.
func (w *walk) consult(others iter.Seq[route.Route]) {
	asked := 0
	for r := range others {
		first, complete := none, r.Stop == route.Reached || r.Stop == route.Gap && w.old.Stop != route.Reached
		for i := len(r.Hops) - 1 - w.known(r); i >= 0 && complete; i-- {
			n := w.find(r.Hops[i])
			if n == none || w.nodes[n].local {
				continue
			}
			if w.closed(n) {
				break
			}
			if m := w.mark(n); m.other == 0 {
				m.other, m.ahead, first = uint8(len(w.others)+1), uint8(len(r.Hops)-1-i), i
			}
		}
		if first != none {
			w.hops = append(w.hops, r.Hops[first:]...)
			r.Hops = w.hops[len(w.hops)-len(r.Hops)+first:]
			w.others = append(w.others, r)
		}
		if asked++; asked == mostOthers {
			break
		}
	}
}

// known returns how many hops at the end of r need no marks, since they end the old route or a marked one too.
func (w *walk) known(r route.Route) int {
	most := sharedEnd(r.Hops, w.old.Hops[w.cut+1:])
	for _, other := range w.others {
		most = max(most, sharedEnd(r.Hops, other.Hops))
	}
	return most
}

func sharedEnd(a, b []route.Addr) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// search returns the likeliest route, if its chance is above least.
func (w *walk) search(least float32) (route.Route, float32) {
	for _, n := range w.marked {
		w.marks[n].reached = 0
	}
	w.steps, w.queue = append(w.steps[:0], step{chance: 1, prev: none, node: w.find(route.Silent)}), append(w.queue[:0], queued{1, 0})
	w.least = least
	for taken := 0; len(w.queue) > 0 && taken < mostSteps; {
		i := w.pop()
		s := w.steps[i]
		var m mark
		if s.node != none && s.ttl > 0 {
			if m = *w.mark(s.node); m.reached&(1<<(s.ttl-1)) != 0 {
				continue
			}
			w.marks[s.node].reached |= 1 << (s.ttl - 1)
		}
		taken++
		if int(s.own) > w.cut+1 || m.other > 0 && s.own == 0 {
			if r := w.finish(i); len(r.Hops) <= route.MaxHops && (w.ttl == 0 || r.Expect(w.ttl) == w.hop) {
				return r, s.chance
			}
			if int(s.own) > w.cut+1 {
				continue
			}
		}
		w.branch(i)
	}
	return route.Route{}, 0
}

// branch queues the ways on from a step.
func (w *walk) branch(i int32) {
	s, stay := w.steps[i], int32(none)
	if s.own > 0 || s.ttl == 0 {
		// Ahead of the cut the path stays on its old route, unless traces turned off there.
		next := int(s.own) + slices.IndexFunc(w.old.Hops[s.own:], route.Addr.Answers)
		if stay = w.own[next]; next < w.cut {
			staying := float32(1)
			if stay != none {
				n := &w.nodes[stay]
				staying = (float32(max(n.kept, 0)) + 0.5) / (float32(max(n.kept, 0)+max(n.turned, 0)) + 0.5)
			}
			w.push(step{s.chance * staying, i, stay, s.ttl + uint8(next+1) - s.own, uint8(next + 1)})
			s.chance *= 1 - staying
		}
	}
	if s.node == none || s.chance <= w.least {
		return
	}
	var seen, kin float32
	out := w.nodes[s.node].out
	for _, l := range out {
		if link := w.links[l]; link.seen > 0 && link.to != stay {
			seen, kin = seen+float32(link.seen), kin+w.kin[l]
		}
	}
	for _, l := range out {
		link := w.links[l]
		if link.seen <= 0 || link.to == stay || w.closed(link.to) {
			continue
		}
		if s.ttl == 0 && (w.kin[l] == 0 || w.nodes[link.to].joined <= 0) {
			continue // it is another vantage point's first hop
		}
		share, m := (w.kin[l]+float32(link.seen)/seen)/(kin+1), w.marks[link.to]
		switch {
		case m.own > 0:
			share += (1 - share) * ownPull
		case m.other > 0:
			share += (1 - share) * otherPull
		}
		w.push(step{s.chance * share, i, link.to, s.ttl + link.gap + 1, m.own})
	}
}

// closed reports whether the new route cannot cross a node.
func (w *walk) closed(n int32) bool { return n == w.own[w.cut] || w.nodes[n].abandoned() }

func (w *walk) hopOf(s step) route.Addr {
	if s.own > 0 {
		return w.old.Hops[s.own-1]
	}
	return w.nodes[s.node].hop
}

// finish returns the route that takes a step and then the known way on.
func (w *walk) finish(last int32) route.Route {
	s := w.steps[last]
	hops := make([]route.Addr, s.ttl, int(s.ttl)+len(w.old.Hops))
	for at := s; at.prev != none; at = w.steps[at.prev] {
		hops[at.ttl-1] = w.hopOf(at)
	}
	own, prev := int(s.own), w.steps[s.prev]
	if gap := int(s.ttl-prev.ttl) - 1; own-2 > w.cut && gap > 0 && w.own[own-2] != none && w.between(prev.node, w.own[own-2], gap-1) != none {
		// The traces that took this link missed the hop before it, which others heard.
		hops[s.ttl-2] = w.old.Hops[own-2]
	}
	if own == 0 {
		m := w.marks[s.node]
		other := w.others[m.other-1]
		// Only its own route knows which way balancers send this flow.
		for i := len(other.Hops) - int(m.ahead); own == 0; i++ {
			if own = w.rejoins(hops[len(hops)-1]); own == 0 {
				if i == len(other.Hops) {
					return route.Route{Hops: hops, Stop: other.Stop}
				}
				hops = append(hops, other.Hops[i])
			}
		}
	}
	return route.Route{Hops: append(hops, w.old.Hops[own:]...), Stop: w.old.Stop, Code: w.old.Code}
}

// rejoins returns the index of the old hop that comes after hop, or 0 if the path is not back on its old route there.
func (w *walk) rejoins(hop route.Addr) int {
	if !hop.Answers() {
		return 0
	}
	if i := slices.Index(w.old.Hops[w.cut+1:], hop); i >= 0 {
		return w.cut + i + 2
	}
	if n := w.find(hop); n != none {
		for _, l := range w.nodes[n].out {
			if link := w.links[l]; link.gap == 0 && link.seen > 0 && int(w.marks[link.to].own) > w.cut+1 {
				return int(w.marks[link.to].own) - 1
			}
		}
	}
	return 0
}

func (w *walk) push(s step) {
	if s.chance <= w.least || s.ttl > route.MaxHops || int(s.ttl) == w.ttl && w.hopOf(s) != w.hop {
		return
	}
	i := len(w.queue)
	w.queue, w.steps = append(w.queue, queued{s.chance, int32(len(w.steps))}), append(w.steps, s)
	for ; i > 0 && w.ahead(i, (i-1)/2); i = (i - 1) / 2 {
		w.queue[i], w.queue[(i-1)/2] = w.queue[(i-1)/2], w.queue[i]
	}
}

func (w *walk) ahead(i, j int) bool { return w.queue[i].chance > w.queue[j].chance }

func (w *walk) pop() int32 {
	first, n := w.queue[0].step, len(w.queue)-1
	w.queue[0], w.queue = w.queue[n], w.queue[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && w.ahead(child+1, child) {
			child++
		}
		if !w.ahead(child, i) {
			break
		}
		w.queue[i], w.queue[child] = w.queue[child], w.queue[i]
	}
	return first
}
