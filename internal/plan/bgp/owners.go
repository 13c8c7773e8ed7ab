package bgp

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
)

// An event must have taken leastTaken of a happening's traces in the shard to own it by those.
const leastTaken = 3

// taker counts the traced paths of a happening that an event has taken.
type taker struct {
	e *scene.Footprint
	n int
}

func (h *happening) countTaker(e *scene.Footprint) {
	if i := slices.IndexFunc(h.takers, func(t taker) bool { return t.e == e }); i >= 0 {
		h.takers[i].n++
	} else if !e.Over() {
		h.takers = append(h.takers, taker{e, 1})
	}
}

// findOwners gives each happening the event that it is, if there is one yet. The events' keys decide where they can,
// since they rest on all shards' traces, and so all shards agree.
func (p *Listener) findOwners(all []*happening) {
	if len(all) == 0 {
		return
	}
	keys := map[*scene.Footprint][]cause.Mark{}
	var keyed []*scene.Footprint
	for _, e := range p.scene.Live() {
		if keys[e] = mainKeys(e); len(keys[e]) > 0 {
			keyed = append(keyed, e)
		}
	}
	for _, h := range all {
		most := 0
		for _, e := range keyed {
			// Paths lose other links on the way to the one that has moved them.
			fit := e.Size()
			if slices.Contains(keys[e], h.root.Mark) {
				fit <<= 32
			} else if 5*h.countWith(keys[e]) < 4*h.words {
				continue
			}
			if fit > most {
				h.event, h.keyed, most = e, true, fit
			}
		}
	}
	for _, h := range all {
		if h.event == nil {
			h.event = h.mainTaker(all, keys)
		}
	}
}

// mainKeys returns the marks that explain most of an event's paths, for any origin.
func mainKeys(e *scene.Footprint) (marks []cause.Mark) {
	for _, k := range e.Keys() {
		with, all := 0, 0
		for i := 0; k.Origin == 0 && i < len(e.Sites()); i++ {
			q := e.Sites()[i]
			if all += q.Moved; slices.Contains(q.Keys, k) {
				with += q.Moved
			}
		}
		if 2*with > all {
			marks = append(marks, k.Mark)
		}
	}
	return marks
}

// countWith returns how many of its words have any of some marks.
func (h *happening) countWith(marks []cause.Mark) (words int) {
	for _, k := range h.root.kinds {
		if k.root == h.root && slices.ContainsFunc(k.marks, func(m cause.Mark) bool { return slices.Contains(marks, m) }) {
			words += k.words
		}
	}
	return words
}

// mainTaker returns the event that has taken most of the happening's traces, unless it may have moved those paths elsewhere as well.
func (h *happening) mainTaker(all []*happening, keys map[*scene.Footprint][]cause.Mark) *scene.Footprint {
	for _, t := range h.takers {
		if t.n < leastTaken || 2*t.n <= h.traced || !t.e.BetweenASes() {
			continue
		}
		// One with a root of its own can have another only as a ripple: where a route has grown longer, others choose again.
		if len(keys[t.e]) == 0 || h.ripplesFrom(t.e, all) {
			return t.e
		}
	}
	return nil
}

// ripplesFrom reports whether most of the happening's paths lead to origins that an event's own root has moved.
func (h *happening) ripplesFrom(e *scene.Footprint, all []*happening) bool {
	shared := 0
	for origin, n := range h.origins {
		if slices.ContainsFunc(all, func(o *happening) bool { return o.keyed && o.event == e && o.origins[origin] > 0 }) {
			shared += n
		}
	}
	return 5*shared >= 4*h.words
}
