package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// When a detour fails, its paths belong to two events. Once the first is undone they go home, and never come back to
// the second's sites, whatever becomes of those.

func (a *account) home(d routeset.Dest) (r route.Route, ok bool) {
	return a.e.p.state.Home(a.e.ledger(), a.v.VantagePoint, d)
}

// deserted reports whether nine in ten of the event's paths have a home to go to. Otherwise the rest decide when it is over.
func (e *dossier) deserted(now route.Time) bool {
	const sample = 64
	if now.Sub(e.panel.polled) >= 2*time.Second {
		staying := 0
		for range sample {
			a, d := e.somePath()
			if _, ok := a.home(d); !ok {
				staying++
			}
		}
		e.panel.polled, e.panel.deserted = now, 10*staying <= sample
	}
	return e.panel.deserted
}

// lookHome asks a path whether it has gone home. It reports whether the path has one, and whether it could be asked.
// That takes a trace, since the same cause may keep it off its home at a hop that is no site.
func (a *account) lookHome(now route.Time, d routeset.Dest) (has, asked bool) {
	e := a.e
	home, has := a.home(d)
	if !has || !e.deserted(now) || !e.p.mayProbe(a.v, d) || !a.affords(now) {
		return has, false
	}
	a.lookByTrace(d, func(now route.Time, r route.Route) { e.looked(now, len(e.p.zones(now, a.v, home, r)) == 0) })
	return true, true
}

// relapses reports whether a change that looks like a return from an event is the failure, once more, of the link whose detour it had hit.
func (p *Planner) relapses(c *change, from *dossier) bool {
	joined := func(hop route.Addr) bool { return from.joined[hop] > 0 }
	return slices.ContainsFunc(slices.Concat(p.ended, p.dossiers), func(o *dossier) bool {
		return cause.During(o.Event, from.Event) && slices.ContainsFunc(o.inquiries, func(q *inquiry) bool {
			return q.Cell.FailsAgain(c.old, c.new, from.Event, joined)
		})
	})
}
