package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// When a detour fails, its paths belong to two events. Once the first is undone they go home, and never come back to
// the second's sites, whatever becomes of those.

func (a *account) home(d routeset.Dest) (r route.Route, ttl int) {
	return a.e.p.state.Home(a.e.ledger(), a.v.VantagePoint, d)
}

// deserted reports whether nine in ten of the event's paths have a home to go to. Otherwise the rest decide when it is over.
func (e *dossier) deserted(now route.Time) bool {
	const sample = 64
	if now.Sub(e.panel.polled) >= 2*time.Second {
		staying := 0
		for range sample {
			a, d := e.somePath()
			if _, ttl := a.home(d); ttl == 0 {
				staying++
			}
		}
		e.panel.polled, e.panel.deserted = now, 10*staying <= sample
	}
	return e.panel.deserted
}

// lookHome asks a path whether it has gone home. It reports whether the path has one, and whether it could be asked.
func (a *account) lookHome(now route.Time, d routeset.Dest) (has, asked bool) {
	e := a.e
	home, ttl := a.home(d)
	if ttl == 0 || !e.deserted(now) || !e.p.mayProbe(a.v, d) || !a.affordsLook(now) {
		return ttl > 0, false
	}
	a.v.urgent = append(a.v.urgent, checkTask(d, ttls{uint8(ttl), uint8(ttl)}, probe.Reach, func(now route.Time, f *shard.Finding) {
		if f != nil && !e.over && f.Result.Hop.Answers() {
			e.looked(now, f.Result.Hop == home.At(ttl))
		}
	}))
	return true, true
}

// relapses reports whether a change that looks like a return from an event is the failure, once more, of the link whose detour it had hit.
func (p *Planner) relapses(c *change, from *dossier) bool {
	joined := func(hop route.Addr) bool { return from.joined[hop] > 0 }
	return slices.ContainsFunc(slices.Concat(p.ended, p.dossiers), func(o *dossier) bool {
		return cause.During(o.Event, from.Event) && slices.ContainsFunc(o.inquiries, func(q *inquiry) bool {
			return q.FailsAgain(c.old, c.new, from.Event, joined)
		})
	})
}
