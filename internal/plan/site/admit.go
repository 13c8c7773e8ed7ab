package site

import (
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Admit has the events whose sites a path has been traced through account for it.
func (p *Sampler) Admit(v *scene.Vantage, d routeset.Dest, r route.Route) {
	for _, hop := range r.Hops {
		for q := range p.InquiriesAt(hop) {
			if q.Cell.Wide() && v.Index < len(q.parts) && q.Cell.Admits(v.Name, p.Table.Addr(d), 0) {
				q.e.Account(v).Admit(d, hop)
			}
		}
	}
}

// Refer has a path that differs sampled by a site that has not ruled it out, if there is one. That takes one probe, and triage a dozen.
func (p *Sampler) Refer(now route.Time, o scene.Path, r route.Route) bool {
	for _, hop := range r.Hops {
		for q := range p.InquiriesAt(hop) {
			t := q.part(o.V)
			if t == nil || q.Age(now) > term.Pursuit {
				continue
			}
			if i, ok := t.find(o.Dest); ok && t.marks[i] == unasked && t.chance(i) >= doubtAt/4 {
				t.referred = append(t.referred, i)
				t.stir()
				return true
			}
		}
	}
	return false
}
