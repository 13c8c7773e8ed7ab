package plan

import (
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// Offer has an event take a path that triage has placed before, as having left old for its stored route.
// It reports whether the event then holds the path to have moved.
func (p *Planner) Offer(now route.Time, id event.ID, vp *shard.VantagePoint, d routeset.Dest, old route.Route) bool {
	q, ch := p.inquiries.byID[id], p.changeFrom(now, vp, d, old)
	ch.placed = true
	q.member(now, ch)
	return q.search(ch.v).has(d, moved)
}

// PassOn reports whether a later event takes a path that this one predicted to be elsewhere than on its stored route.
func (p *Planner) PassOn(now route.Time, id event.ID, vp *shard.VantagePoint, d routeset.Dest, old, predicted route.Route) bool {
	return p.inquiries.byID[id].passOn(now, deviation{p.changeFrom(now, vp, d, old), p.changeFrom(now, vp, d, predicted)})
}

func (p *Planner) changeFrom(now route.Time, vp *shard.VantagePoint, d routeset.Dest, old route.Route) *change {
	stored, _ := vp.Routes.Route(d, nil)
	return p.newChange(p.vantage(vp), shard.ChangeKey{VP: vp.Name, Dest: d, At: now}, old, stored)
}
