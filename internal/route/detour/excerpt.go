package detour

import (
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// Excerpt predicts from some of the detours that a book had when it was taken.
type Excerpt struct{ model *model }

// Without leaves out the traces that moved onto any of some hops, unless they also moved onto another.
// It shares the book's map, and so takes a small part of the time that a book of the rest would.
func (b *Book) Without(hops []route.Addr, unless route.Addr) *Excerpt {
	m := b.model()
	out := make(crowd, m.size/64+1)
	for _, hop := range hops {
		m.eachOnto(hop, func(t traceID) { out[t/64] |= 1 << (t % 64) })
	}
	m.eachOnto(unless, func(t traceID) { out[t/64] &^= 1 << (t % 64) })
	if slices.Max(out) == 0 {
		return &Excerpt{m.model}
	}
	return &Excerpt{m.excerpts.of(m.model, out)}
}

// excerpts holds the last few of a model, the latest first. The paths that one event moved on mostly leave out the same traces.
type excerpts struct {
	mu     sync.Mutex
	recent []excerpt
}

type excerpt struct {
	out   crowd
	model *model
}

const excerptsKept = 4

func (x *excerpts) of(whole *model, out crowd) *model {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.IndexFunc(x.recent, func(e excerpt) bool { return slices.Equal(e.out, out) })
	if i < 0 {
		i = min(len(x.recent), excerptsKept-1)
		x.recent = append(x.recent[:i], excerpt{out, whole.without(out)})
	}
	found := x.recent[i]
	copy(x.recent[1:], x.recent[:i])
	x.recent[0] = found
	return found.model
}

func (x *excerpts) clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recent = nil
}

// Predict is like Book.Predict.
func (e *Excerpt) Predict(p Path) (Prediction, bool) {
	c := e.model.composer(p)
	defer c.release()
	return c.predict()
}

// eachOnto visits the traces whose new route has a hop that their old one did not.
func (m *model) eachOnto(hop route.Addr, visit func(traceID)) {
	for id := m.find(hop); id > 0; id = m.links[id].copy {
		for _, v := range m.visits.of(m.links[id].from) {
			if v.link == id && v.joined {
				visit(v.trace)
			}
		}
	}
}

// without returns a model in which some traces lead nowhere.
func (m *model) without(out crowd) *model {
	n := *m
	n.links, n.routers = slices.Clone(m.links), slices.Clone(m.routers)
	n.visits = lists[visit]{make([]int32, 1, len(m.visits.starts)), make([]visit, 0, len(m.visits.items))}
	for r := range routerID(len(m.routers)) {
		for _, v := range m.visits.of(r) {
			if !out.has(v.trace) {
				n.visits.items = append(n.visits.items, v)
			} else if n.links[v.link].taken--; v.turned {
				n.routers[r].turned--
			}
		}
		n.visits.starts = append(n.visits.starts, int32(len(n.visits.items)))
	}
	return &n
}
