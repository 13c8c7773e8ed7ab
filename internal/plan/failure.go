package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// This file keeps the count of samples at each lead, and tells from it which leads decide a path's fate.

// countAtLeads adds a verdict to the leads that the path crossed.
func (s *search) countAtLeads(pos routeset.Pos, v verdict) {
	if s.layerOf(pos) != onRoute {
		return
	}
	var buf [route.MaxHops]route.Addr
	hops := s.offTree(pos, buf[:0])
	if hops == nil {
		hops = s.tree.Route(pos, buf[:0]).Hops
	}
	for _, hop := range hops {
		if w := s.q.leadWeight(hop); w != nil && v == moved {
			w.moved++
		} else if w != nil {
			w.stayed++
		}
	}
}

// leadWeight returns the weight of a hop, or nil if it is no lead.
func (q *inquiry) leadWeight(hop route.Addr) *weight {
	if _, lead := q.leads[hop]; lead {
		id, _ := q.p.table.HopID(hop)
		if i, ok := q.model.hops[uint64(id)]; ok {
			return &q.model.weights[i]
		}
	}
	return nil
}

// markDecisive picks the leads that the event's cause points to. The others are often just a balancer's choices.
func (q *inquiry) markDecisive() {
	m, sharp := &q.model, q.sharp()
	for _, lead := range q.event.Leads[:q.followed] {
		if w := q.leadWeight(lead.Hop); w != nil {
			pointed := slices.ContainsFunc(sharp, func(m event.Mark) bool { return m.Hop == lead.Hop })
			was := w.site
			switch w.site = offSite; {
			case q.empty(lead.Hop):
				w.site = atEmpty
			case pointed && !q.present(lead.Hop) && w.moved >= 2*enough && w.stayed*100 <= w.moved && float32(q.p.load(lead.Hop)) <= speaksFor(float32(w.moved)):
				w.site = atFailure
			case pointed || lead.Hole || q.failed(lead.Hop):
				w.site = atCause
			}
			if w.site >= atFailure && w.site > was {
				q.thaw()
			}
		}
	}
	for _, mark := range q.crossed {
		m.weights[m.borders[borderKey(mark.Border[0], mark.Border[1])]].site = atCause
	}
}

// thaw has every search look again at the paths that it had set aside.
func (q *inquiry) thaw() {
	for _, s := range q.searches {
		if s != nil && !s.cold.IsEmpty() {
			s.thawAt, s.dirty = 0, true
		}
	}
}

// failed reports whether a hop is a lead that hardly any sampled path has kept.
func (q *inquiry) failed(hop route.Addr) bool {
	w := q.leadWeight(hop)
	return w != nil && (w.moved >= 3 && w.stayed*20 <= w.moved || w.site == atEmpty)
}

// dead returns the first few failed leads.
func (q *inquiry) dead() (hops []route.Addr) {
	for _, lead := range q.event.Leads {
		if len(hops) < 8 && q.failed(lead.Hop) {
			hops = append(hops, lead.Hop)
		}
	}
	return hops
}
